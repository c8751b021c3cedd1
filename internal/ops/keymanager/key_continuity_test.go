package keymanager

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// importSignedElsewhere replaces the child zone by one with a high serial that another signer has signed with keys.
func (d *delegation) importSignedElsewhere(keys ...zonekeys.SigningKey) error {
	other := querytest.NewCluster(d.t, strings.Replace(childZone, " 1 ", " 9000 ", 1))
	signing := &zoneio.Signing{Chain: dnssec.NSEC.NewChain(), Keys: d.getChild().Signing.Clone()}
	signing.Keys.Keys = keys
	_, err := other.Transfer.Rebuild(d.t.Context(), []byte(childApex), zoneio.Options{ChooseSigning: func(*catalog.Zone) (*zoneio.Signing, error) { return signing, nil }})
	require.NoError(d.t, err)
	var text strings.Builder
	require.NoError(d.t, other.Transfer.ExportText(d.t.Context(), []byte(childApex), &text))
	_, err = d.Zones.Import(d.t.Context(), zoneio.FromReader(strings.NewReader(text.String())), zoneio.Options{
		Replace: true, AcceptRisk: func(risk error) error { return risk }, ChooseSigning: func(*catalog.Zone) (*zoneio.Signing, error) { return nil, nil },
	})
	return err
}

func TestReplacementContinuesTheServedKeys(t *testing.T) {
	runWithDelegation(t, func(t *testing.T, d *delegation) {
		require.NoError(t, d.Zones.ForceDeleteZone(t.Context(), "\x07example\x00"))
		ksk, zsk := d.getChild().Signing.Keys[0], d.getChild().Signing.Keys[1]
		require.ErrorContains(t, d.importSignedElsewhere(d.GenerateKey(true), zsk), "not signed by the served KSK")
		err := d.importSignedElsewhere(ksk, d.GenerateKey(false))
		require.ErrorIs(t, err, zoneio.ErrKeysReplaced)
		require.ErrorContains(t, err, "lack the ZSK of the input")
		require.NoError(t, d.importSignedElsewhere(ksk, zsk))
	})
}
