package backup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
)

type rrsetName struct {
	owner      string
	recordType uint16
}

type exportedZone struct {
	rrsets     map[rrsetName][]dns.RR
	signatures []*dns.RRSIG
}

func (c *testCluster) parseExport() exportedZone {
	exported, parser := exportedZone{rrsets: map[rrsetName][]dns.RR{}}, dns.NewZoneParser(strings.NewReader(c.exportZone(apex)), "", "")
	for record, hasRecord := parser.Next(); hasRecord; record, hasRecord = parser.Next() {
		if signature, isSignature := record.(*dns.RRSIG); isSignature {
			exported.signatures = append(exported.signatures, signature)
		} else {
			name := rrsetName{record.Header().Name, record.Header().Rrtype}
			exported.rrsets[name] = append(exported.rrsets[name], record)
		}
	}
	require.NoError(c.t, parser.Err())
	return exported
}

func (z exportedZone) isSignedBy(name rrsetName, key dns.RR) bool {
	return slices.ContainsFunc(z.signatures, func(signature *dns.RRSIG) bool {
		return signature.Hdr.Name == name.owner && signature.ValidityPeriod(time.Now()) && signature.Verify(key.(*dns.DNSKEY), z.rrsets[name]) == nil
	})
}

// requireValid checks that the KSK with splitPointTag signs the keys, and that each of their algorithms signs every RRset (RFC 4035, section 2.2).
func (z exportedZone) requireValid(t *testing.T, splitPointTag uint16) {
	keysName := rrsetName{"test.", dns.TypeDNSKEY}
	keys := z.rrsets[keysName]
	isSplitPoint := func(key dns.RR) bool {
		return key.(*dns.DNSKEY).KeyTag() == splitPointTag && z.isSignedBy(keysName, key)
	}
	require.True(t, slices.ContainsFunc(keys, isSplitPoint), "KSK %d does not sign the DNSKEY RRset", splitPointTag)
	for name := range z.rrsets {
		for _, published := range keys {
			algorithm := published.(*dns.DNSKEY).Algorithm
			isSigner := func(key dns.RR) bool { return key.(*dns.DNSKEY).Algorithm == algorithm && z.isSignedBy(name, key) }
			require.True(t, slices.ContainsFunc(keys, isSigner), "%v has no valid signature of algorithm %d", name, algorithm)
		}
	}
}

// TestWhateverIsAcceptedRestores of test/dnssec checks this on real processes, with more kinds of update. This test also reaches the
// steps that follow the change of the parent's DS record.
func TestBackupAtEachStepOfARolloverValidatesInANewCluster(t *testing.T) {
	const seedCount, backupCount = 10, 15
	seenStates := map[string]bool{}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, first *testCluster) {
				random := rand.New(rand.NewPCG(seed, 1))
				source := &modelCluster{first, random, map[keyChange]bool{}}
				source.Sign("test.", []dnssec.Denial{dnssec.NSEC, dnssec.NSEC3}[seed%2])
				for range backupCount {
					source.runMaintainer()
					source.changeKeys()
					name := fmt.Sprintf("host%d.site%d", random.IntN(2), random.IntN(2))
					source.Update("test.", []string{"delete " + name, fmt.Sprintf("add %s 60 A 192.0.2.%d", name, random.IntN(3))}[min(random.IntN(3), 1)])
					archive, target := source.writeArchive(), newTestCluster(t)
					require.NoError(t, target.restoreBackup(archive.path, RestoreOptions{}))
					saved, restored := source.parseExport(), target.parseExport()
					for _, exported := range []exportedZone{saved, restored} {
						for name := range exported.rrsets {
							if name.recordType == dns.TypeA {
								require.ElementsMatch(t, saved.rrsets[name], restored.rrsets[name])
							}
						}
					}
					// The parent may have the DS record of any of these, or a cache may.
					for _, key := range archive.signing.Keys {
						if key.IsKSK && slices.Contains([]zonekeys.KeyState{zonekeys.KeyReady, zonekeys.KeyActive, zonekeys.KeyRetired}, key.State) {
							restored.requireValid(t, dnssec.GetKeyTag(key.Data))
						}
					}
					for _, state := range getKeyStates(archive.signing) {
						seenStates[state] = true
					}
				}
			})
		})
	}
	for _, state := range []string{"KSK published", "KSK ready", "KSK retired", "KSK standby", "ZSK published", "ZSK retired", "ZSK introduced", "ZSK withdrawn"} {
		require.True(t, seenStates[state], "no backup had a key in the state %q", state)
	}
}
