package keymanager

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

const (
	parentZone = smallZone + "co.example. 300 NS ns.invalid.\n"
	childZone  = "co.example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 300\nco.example. 300 NS ns.invalid.\n"
	childApex  = catalog.Name("\x02co\x07example\x00")
)

// delegation is a cluster that serves a parent zone with the DS record of its signed child.
type delegation struct {
	*querytest.Process
	*Manager
	t *testing.T
}

// runWithDelegation uses virtual time, because a replacement waits for a serial, and no sequencer runs.
func runWithDelegation(t *testing.T, test func(*testing.T, *delegation)) {
	synctest.Test(t, func(t *testing.T) {
		process := querytest.NewCluster(t, parentZone, childZone)
		process.Sign("co.example.", dnssec.NSEC)
		d := &delegation{process, &Manager{Zones: process.Transfer, Signers: generatingSigners{&offsetSigners{signer: process.Transfer.Signer}}}, t}
		d.setDS(d.getKSK())
		test(t, d)
	})
}

func (d *delegation) getChild() *catalog.Zone { return d.Catalog.GetState().FindZone(childApex) }

func (d *delegation) getKSK() []byte { return d.getChild().Signing.Keys[0].Data }

func formatDS(key []byte, digestType uint8) string {
	record, _ := dns.NewRR("co.example. 300 DNSKEY " + string(rdata.AppendText(nil, dns.TypeDNSKEY, key)))
	return record.(*dns.DNSKEY).ToDS(digestType).String() + "\n"
}

func (d *delegation) setDS(key []byte) { d.Import(parentZone + formatDS(key, dns.SHA384)) }

func (d *delegation) addKSK(state zonekeys.KeyState) []byte {
	key, signing := d.GenerateKey(true), d.getChild().Signing.Clone()
	key.State = state
	signing.Keys, signing.KeysStoredAfter = append(signing.Keys, key), d.Catalog.GetState().Version
	require.NoError(d.t, d.Catalog.SetSigningByCommand(d.t.Context(), d.getChild().ID, signing))
	return key.Data
}

func (d *delegation) importGuarded(text string) error {
	options := zoneio.Options{Replace: true, AcceptRisk: func(risk error) error { return risk }}
	_, err := d.Zones.Import(d.t.Context(), zoneio.FromReader(strings.NewReader(text)), options)
	return err
}

func TestUnsignIsRefusedBelowAServedDS(t *testing.T) {
	runWithDelegation(t, func(t *testing.T, d *delegation) {
		err := d.UnsignZone(t.Context(), childApex, nil)
		require.ErrorIs(t, err, zoneio.ErrUnmatchedDS)
		require.ErrorContains(t, err, strings.ToLower(strings.Fields(formatDS(d.getKSK(), dns.SHA384))[7]))
		require.NotNil(t, d.getChild().Signing)
		d.Import(parentZone)
		require.NoError(t, d.UnsignZone(t.Context(), childApex, nil))
	})
}

func TestConfirmationIsRefusedWithoutTheServedDS(t *testing.T) {
	runWithDelegation(t, func(t *testing.T, d *delegation) {
		next := d.addKSK(zonekeys.KeyReady)
		require.ErrorIs(t, d.ConfirmDS(t.Context(), childApex, dnssec.GetKeyTag(next), time.Hour), zoneio.ErrUnmatchedDS)
		// The tag and the algorithm match, but not the digest.
		wrong := querytest.ParseRecord(t, formatDS(next, dns.SHA256)).(*dns.DS)
		wrong.Digest = strings.Repeat("00", 32)
		d.Import(parentZone + wrong.String())
		require.ErrorIs(t, d.ConfirmDS(t.Context(), childApex, dnssec.GetKeyTag(next), time.Hour), zoneio.ErrUnmatchedDS)
		d.Import(parentZone + formatDS(d.getKSK(), dns.SHA256) + formatDS(next, dns.SHA1))
		require.NoError(t, d.ConfirmDS(t.Context(), childApex, dnssec.GetKeyTag(next), time.Hour))
	})
}

func TestOnlyKSKWithAServedDSIsNotRemoved(t *testing.T) {
	runWithDelegation(t, func(t *testing.T, d *delegation) {
		standby := d.addKSK(zonekeys.KeyStandby)
		d.setDS(standby)
		require.ErrorIs(t, d.RemoveKey(t.Context(), childApex, dnssec.GetKeyTag(standby), false), zoneio.ErrUnmatchedDS)
		require.ErrorIs(t, d.RollKSK(t.Context(), childApex, RollOptions{NeedsNewKey: true}), zoneio.ErrUnmatchedDS)
		d.setDS(d.getKSK())
		require.NoError(t, d.RemoveKey(t.Context(), childApex, dnssec.GetKeyTag(standby), false))
	})
}

func TestReplacementOfTheParentKeepsAMatchingDS(t *testing.T) {
	runWithDelegation(t, func(t *testing.T, d *delegation) {
		require.ErrorIs(t, d.importGuarded(parentZone+formatDS(d.GenerateKey(true).Data, dns.SHA256)), zoneio.ErrUnmatchedDS)
		require.NoError(t, d.importGuarded(parentZone+formatDS(d.getKSK(), dns.SHA256)))
		require.NoError(t, d.importGuarded(parentZone))
	})
}

func TestImportedChildMatchesTheServedDS(t *testing.T) {
	runWithDelegation(t, func(t *testing.T, d *delegation) {
		exportChild := func(process *querytest.Process) string {
			var text strings.Builder
			require.NoError(t, process.Transfer.ExportText(t.Context(), []byte(childApex), &text))
			return text.String()
		}
		matching, other := exportChild(d.Process), querytest.NewCluster(t, strings.Replace(childZone, " 1 ", " 9000 ", 1))
		other.Sign("co.example.", dnssec.NSEC)
		d.Sign("example.", dnssec.NSEC)
		require.NoError(t, d.Zones.ForceDeleteZone(t.Context(), childApex))
		require.ErrorIs(t, d.importGuarded(childZone), zoneio.ErrUnmatchedDS)
		require.NoError(t, d.importGuarded(matching))
		require.ErrorIs(t, d.importGuarded(exportChild(other)), zoneio.ErrUnmatchedDS)
	})
}
