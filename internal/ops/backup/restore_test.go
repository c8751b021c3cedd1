package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zip"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

const expireTime = 1000 * time.Second

var testPrimary = &catalog.Primary{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.53:53")}}

func formatZone(origin, address string) string {
	return fmt.Sprintf("$ORIGIN %s\n@ 60 SOA ns. admin. 1 60 60 %.0f 60\n@ 60 NS ns.\nwww 60 A %s\n", origin, expireTime.Seconds(), address)
}

// keyStore stands for the signers. It holds only the names of keys, because every querytest.Process signs with every key.
type keyStore struct {
	keymanager.Signers
	// err, unless nil, is the result of each request for a key.
	err error
}

func (s *keyStore) FetchKey(_ context.Context, name signer.KeyName) (signer.SealedKey, error) {
	return signer.SealedKey{KeyName: name}, s.err
}

func (s *keyStore) StoreKey(context.Context, signer.SealedKey) error { return nil }

func (s *keyStore) CopyKeys(context.Context, []kv.ServerID, []signer.KeyName) error { return s.err }

type testCluster struct {
	*querytest.Process
	t       *testing.T
	signers keyStore
}

// runWithCluster uses virtual time, because a replacement waits for a serial, and no sequencer runs.
func runWithCluster(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, newTestCluster(t, formatZone("test.", "192.0.2.1"))) })
}

func newTestCluster(t *testing.T, zoneTexts ...string) *testCluster {
	return &testCluster{Process: querytest.NewCluster(t, zoneTexts...), t: t}
}

func (c *testCluster) getKeys() *keymanager.Manager {
	return &keymanager.Manager{Zones: c.Transfer, Signers: &c.signers}
}

func (c *testCluster) getZone() *catalog.Zone { return c.Catalog.GetState().FindZone(apex) }

func (c *testCluster) writeBackup() (string, Summary) {
	time.Sleep(time.Second)
	file, err := os.Create(filepath.Join(c.t.TempDir(), "backup.zip"))
	require.NoError(c.t, err)
	summary, err := Write(c.t.Context(), c.Transfer, c.getKeys(), nil, Gaps{}, file)
	require.NoError(c.t, errors.Join(err, file.Close(), c.Catalog.RecordKeyBackups(c.t.Context(), summary.KeyBackups)))
	return file.Name(), summary
}

func (c *testCluster) restoreBackup(path string, options RestoreOptions) error {
	options.Keys, options.WithoutCredentials = c.getKeys(), true
	_, err := Restore(c.t.Context(), c.Transfer, path, options)
	return err
}

func (c *testCluster) exportZone(name string) string {
	var text strings.Builder
	require.NoError(c.t, c.Transfer.ExportText(c.t.Context(), []byte(name), &text))
	return text.String()
}

func (c *testCluster) followPrimary() {
	source := zoneio.FromReader(strings.NewReader(formatZone("test.", "192.0.2.1")))
	_, err := c.Transfer.Import(c.t.Context(), source, zoneio.Options{Replace: true, Primary: testPrimary})
	require.NoError(c.t, err)
}

func (c *testCluster) setUnsignedTransfer(networks ...netip.Prefix) {
	require.NoError(c.t, c.Catalog.ChangeAddressLists(c.t.Context(), c.getZone().ID, catalog.AddressListChange{UnsignedTransfer: &networks}))
}

func (c *testCluster) deleteZone() {
	require.NoError(c.t, c.Catalog.ForceDeleteZone(c.t.Context(), apex))
}

// writeOldArchive returns an archive of test. whose manifest has only the fields of storage format 2.
func writeOldArchive(t *testing.T, text string, finishedAt time.Time) string {
	encoded, err := json.Marshal(manifest{Format: 1, CreatedAt: time.Now(), FinishedAt: finishedAt, Zones: []zoneEntry{{Name: "test.", File: "1"}}})
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.zip"))
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(fstest.MapFS{manifestName: {Data: encoded}, "1": {Data: []byte(text)}}), archive.Close(), file.Close()))
	return file.Name()
}

func TestUnexportableZoneDoesNotBlockTheBackup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Import(formatZone("bad.", "192.0.2.1"))
		key := c.GetKey("www.bad.")
		item := kv.Item{Key: key, Value: []byte{byte(kv.TagStripe), 63}}
		write := kv.Write{Kind: kv.WriteLoad, Shard: key.Shard(c.Catalog.GetState().ShardCount), Items: []kv.Item{item}}
		require.NoError(t, c.Store.Write(t.Context(), write)[0].Err)
		path, summary := c.writeBackup()
		require.Len(t, summary.Omissions, 1)
		require.Contains(t, summary.Omissions[0], "zone bad. is not saved")

		target := newTestCluster(t)
		require.ErrorIs(t, target.restoreBackup(path, RestoreOptions{}), ErrIncomplete)
		require.NoError(t, target.restoreBackup(path, RestoreOptions{AcceptsIncomplete: true}))
		require.Contains(t, target.exportZone(apex), "192.0.2.1")
	})
}

func TestBackupWithoutSignersHasTheRecords(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Sign("test.", dnssec.NSEC)
		c.signers.err = context.DeadlineExceeded
		path, summary := c.writeBackup()
		require.Len(t, summary.Omissions, 1)
		require.True(t, c.getZone().LacksKeyBackup())

		for _, signerError := range []error{nil, os.ErrNotExist} {
			target := newTestCluster(t)
			target.signers.err = signerError
			require.NoError(t, target.restoreBackup(path, RestoreOptions{AcceptsIncomplete: true}))
			require.Contains(t, target.exportZone(apex), "192.0.2.1")
			require.NotNil(t, target.getZone().Layout.Chain)
			require.Equal(t, signerError == nil, target.getZone().Signing != nil)
			require.Nil(t, target.getZone().KeyBackup)
		}
	})
}

func TestBackupHasTheSettingsAndKeysOfItsRecords(t *testing.T) {
	for name, test := range map[string]struct {
		prepare, change func(*testCluster)
		isSigned        bool
	}{
		"a secondary becomes a signed primary": {(*testCluster).followPrimary, func(c *testCluster) {
			staged, err := c.Catalog.StageZone(c.t.Context(), apex, true)
			require.NoError(c.t, err)
			require.NoError(c.t, staged.Promote(c.t.Context(), c.getZone().ID))
			c.Sign("test.", dnssec.NSEC)
		}, true},
		"a signed zone becomes unsigned": {func(c *testCluster) { c.Sign("test.", dnssec.NSEC) }, func(c *testCluster) {
			require.NoError(c.t, c.getKeys().UnsignZone(c.t.Context(), apex, nil))
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				test.prepare(c)
				// The change follows the export's last check that its zone is served, which is its first read after a scan.
				exporter := &testCluster{Process: c.NewProcess(), t: t}
				var isScanned, isChanged atomic.Bool
				exporter.Transfer.Scanner = hookedScanner{exporter.Store, func() { isScanned.Store(true) }}
				exporter.Store.ReadHook = func(key kv.Key) error {
					if key.Zone() == kv.CatalogZone && isScanned.Load() && !isChanged.Swap(true) {
						test.change(c)
					}
					return nil
				}
				path, _ := exporter.writeBackup()
				require.True(t, isChanged.Load())

				target := newTestCluster(t)
				require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
				require.False(t, target.getZone().IsSecondary())
				require.Equal(t, test.isSigned, target.getZone().Signing != nil)
				require.Equal(t, test.isSigned, strings.Contains(target.exportZone(apex), "RRSIG"))
			})
		})
	}
}

func TestConflictingZoneChangesNoOther(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Import(formatZone("other.", "192.0.2.1"))
		path, _ := c.writeBackup()
		c.followPrimary()
		c.Import(formatZone("other.", "192.0.2.2"))
		require.ErrorContains(t, c.restoreBackup(path, RestoreOptions{Replace: true}), "zone promote")
		require.Contains(t, c.exportZone("\x05other\x00"), "192.0.2.2")
	})
}

func TestRestoreDoesNotLowerASignedSerial(t *testing.T) {
	runWithCluster(t, func(t *testing.T, external *testCluster) {
		external.Sign("test.", dnssec.NSEC)
		c := newTestCluster(t, external.exportZone(apex))
		path, _ := c.writeBackup()
		external.Sign("test.", dnssec.NSEC)
		c.Import(external.exportZone(apex))
		servedID := c.getZone().ID
		require.ErrorIs(t, c.restoreBackup(path, RestoreOptions{Replace: true}), zoneio.ErrLowerSerial)
		require.Equal(t, servedID, c.getZone().ID)
		require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true, WithKeys: true}))
		require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}), "an equal serial")
	})
}

func TestOldArchiveRestoresAZoneAsItWasServed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, external *testCluster) {
		external.Sign("test.", dnssec.NSEC)
		signed := external.exportZone(apex)
		soa, err := external.Transfer.ReadSOA(t.Context(), external.getZone())
		require.NoError(t, err)
		raised := strings.Replace(signed, fmt.Sprintf("admin. %d ", soa.GetSerial(0)), "admin. 500 ", 1)
		lookalike := formatZone("test.", "192.0.2.1") + "@ 60 RRSIG SOA 13 1 60 20400101000000 20200101000000 1 test. AAAA\n"
		for name, test := range map[string]struct {
			path     string
			isSigned bool
		}{
			"signed elsewhere":               {writeOldArchive(t, signed, time.Now()), true},
			"first release":                  {writeOldArchive(t, signed, time.Time{}), false},
			"serial raised by the cluster":   {writeOldArchive(t, raised, time.Now()), false},
			"signature without a chain":      {writeOldArchive(t, lookalike, time.Now()), false},
			"signature and chain of updates": {writeOldArchive(t, lookalike+"@ 60 NSEC @ NS SOA\n", time.Now()), false},
		} {
			target := newTestCluster(t)
			require.NoError(t, target.restoreBackup(test.path, RestoreOptions{}), name)
			require.Equal(t, test.isSigned, target.getZone().Layout.Chain != nil, name)
		}
	})
}

func TestRestoreIsNoRefreshOfASecondaryZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.followPrimary()
		refreshedAt := time.Now()
		_, err := secondary.KeepRefreshTime(c.Transfer, refreshedAt)(t.Context(), c.getZone().ID, c.getZone().SOA)
		require.NoError(t, err)
		time.Sleep(expireTime / 2)
		path, _ := c.writeBackup()
		for _, isExpired := range []bool{false, true} {
			c.deleteZone()
			require.NoError(t, c.restoreBackup(path, RestoreOptions{}))
			require.Equal(t, isExpired, c.getZone().IsExpired)
			status, err := secondary.ReadStatus(t.Context(), c.Transfer, c.getZone())
			require.NoError(t, err)
			require.WithinDuration(t, refreshedAt, status.RefreshedAt, time.Second)
			time.Sleep(expireTime / 2)
		}
	})
}

func TestRestoreKeepsWhatADeletedZoneHad(t *testing.T) {
	createPlaceholder := func(c *testCluster) { c.Import(formatZone("test.", "192.0.2.9")) }
	signZone := func(c *testCluster) { c.Sign("test.", dnssec.NSEC) }
	for name, test := range map[string]struct{ changeRole, afterDeletion func(*testCluster) }{
		"served placeholder":  {signZone, createPlaceholder},
		"deleted placeholder": {signZone, func(c *testCluster) { createPlaceholder(c); c.deleteZone() }},
		"deleted placeholder with settings": {signZone, func(c *testCluster) {
			createPlaceholder(c)
			c.setUnsignedTransfer(netip.MustParsePrefix("198.51.100.0/24"))
			c.deleteZone()
		}},
		"secondary": {(*testCluster).followPrimary, func(*testCluster) {}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				test.changeRole(c)
				c.setUnsignedTransfer(netip.MustParsePrefix("192.0.2.0/24"))
				path, _ := c.writeBackup()
				test.changeRole(c)
				c.setUnsignedTransfer(netip.MustParsePrefix("198.51.100.0/24"))
				expected := c.getZone()
				c.deleteZone()
				test.afterDeletion(c)
				require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
				require.Equal(t, expected.Settings, c.getZone().Settings)
				if expected.Signing != nil {
					require.Equal(t, expected.Signing.ListKeyDigests(), c.getZone().Signing.ListKeyDigests())
				}
			})
		})
	}
}

func TestRestoreIgnoresAZoneThatWasDeletedBeforeTheSavedOne(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Sign("test.", dnssec.NSEC)
		c.setUnsignedTransfer(netip.MustParsePrefix("192.0.2.0/24"))
		c.deleteZone()
		c.Import(formatZone("test.", "192.0.2.9"))
		path, _ := c.writeBackup()
		c.deleteZone()
		require.NoError(t, c.restoreBackup(path, RestoreOptions{}))
		require.Nil(t, c.getZone().Settings)
		require.Nil(t, c.getZone().Signing)

		// A deletion with settings replaces those of the entry, but its keys still precede the backup.
		for _, network := range []string{"198.51.100.0/24", "203.0.113.0/24"} {
			path, _ = c.writeBackup()
			c.setUnsignedTransfer(netip.MustParsePrefix(network))
			expected := c.getZone().Settings
			c.deleteZone()
			require.NoError(t, c.restoreBackup(path, RestoreOptions{}))
			require.Equal(t, expected, c.getZone().Settings)
			require.Nil(t, c.getZone().Signing)
		}
	})
}

func TestLaterArchiveReplacesOnlyTheKeysOfItsOwnCluster(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		target := newTestCluster(t)
		copyZone := func() []zonekeys.KeyDigest {
			target.writeBackup()
			source.Sign("test.", dnssec.NSEC)
			path, _ := source.writeBackup()
			require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
			return target.getZone().Signing.ListKeyDigests()
		}
		for range 2 {
			actual := copyZone()
			require.Equal(t, source.getZone().Signing.ListKeyDigests(), actual)
		}
		target.Sign("test.", dnssec.NSEC)
		expected := target.getZone().Signing.ListKeyDigests()
		require.Equal(t, expected, copyZone())
		require.False(t, target.getZone().LacksKeyBackup())
	})
}

// The stripe has no room for the signatures of a second algorithm, so the rollover never passes its first stage.
func TestFullStripeRestoresDuringAnAlgorithmRollover(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Import(formatZone("test.", "192.0.2.1") + "$GENERATE 1-3000 $.*.full 60 A 192.0.2.1\n")
		c.Sign("test.", dnssec.NSEC3)
		signing, introduced := c.getZone().Signing.Clone(), c.GenerateKey(false)
		introduced.State = zonekeys.KeyIntroduced
		signing.Keys = append(signing.Keys, introduced)
		require.NoError(t, c.Catalog.SetSigning(t.Context(), c.getZone().ID, signing))
		path, _ := c.writeBackup()
		_, err := c.Transfer.Rebuild(t.Context(), []byte(apex), zoneio.Options{})
		require.ErrorIs(t, err, zone.ErrTooLarge)

		target := newTestCluster(t)
		require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
		require.Len(t, target.getZone().Signing.Keys, 2)
	})
}

func TestRestoreDoesNotRevertASecondaryZone(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.followPrimary()
		path, _ := c.writeBackup()
		newer := strings.Replace(formatZone("test.", "192.0.2.2"), "admin. 1 ", "admin. 2 ", 1)
		_, err := c.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(newer)), zoneio.Options{Replace: true, Primary: testPrimary})
		require.NoError(t, err)
		require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
		require.Contains(t, c.exportZone(apex), "192.0.2.2")
		require.False(t, c.Catalog.GetState().IsStaged(apex))
	})
}

func TestBackupOfUnpublishedKeysBecomesOutdated(t *testing.T) {
	for name, change := range map[string]func(*zonekeys.Signing){
		"the KSK is published": func(signing *zonekeys.Signing) { signing.Keys[2].State = zonekeys.KeyPublished },
		"the ZSK is published": func(signing *zonekeys.Signing) { signing.Keys[3].State = zonekeys.KeyActive },
		"offline signatures are loaded": func(signing *zonekeys.Signing) {
			signing.OfflineSignatures = []zonekeys.OfflineSignature{{Data: make([]byte, 99)}}
		},
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			changeSigning := func(change func(*zonekeys.Signing)) {
				signing := c.getZone().Signing.Clone()
				change(signing)
				require.NoError(t, c.Catalog.SetSigning(t.Context(), c.getZone().ID, signing))
			}
			c.Sign("test.", dnssec.NSEC)
			changeSigning(func(signing *zonekeys.Signing) {
				signing.Keys = append(signing.Keys, c.GenerateKey(true), c.GenerateKey(false))
				signing.Keys[2].State, signing.Keys[3].State = zonekeys.KeyPending, zonekeys.KeyIntroduced
			})
			c.writeBackup()
			require.False(t, c.getZone().LacksKeyBackup())
			changeSigning(change)
			require.True(t, c.getZone().LacksKeyBackup(), name)
		})
	}
}

func TestRestoreReportsExpiredOfflineSignatures(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		const validity = 30 * 24 * time.Hour
		c.Sign("test.", dnssec.NSEC)
		keys := dnssec.Keys{Apex: []byte(apex), Signing: c.getZone().Signing.Clone(), Now: time.Now().Unix()}
		ksk := &keys.Signing.Keys[dnssec.FindKey(keys.Signing, true, zonekeys.KeyActive)]
		ksk.IsOffline = true
		rrset := dnssec.ListKeyRecords(keys.Signing, keys.Apex)
		signature, err := dnssec.SignOffline(t.Context(), c.Transfer.Signer, ksk.Data, rrset, keys.Now, time.Now().Add(validity).Unix())
		require.NoError(t, err)
		signing, err := keys.LoadOfflineSignatures([]zone.Record{signature})
		require.NoError(t, err)
		require.NoError(t, c.Catalog.SetSigning(t.Context(), c.getZone().ID, signing))
		path, _ := c.writeBackup()
		for _, expectedNoteCount := range []int{0, 1} {
			target := newTestCluster(t)
			summary, err := Restore(t.Context(), target.Transfer, path, RestoreOptions{Keys: target.getKeys(), WithoutCredentials: true})
			require.NoError(t, err)
			require.Len(t, summary.Zones[0].Notes, expectedNoteCount)
			time.Sleep(validity)
		}
	})
}

// The served zone may lack names, after the restore of an incomplete backup.
func TestRestoreCompletesASecondaryZoneOfTheSameSerial(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.followPrimary()
		path, _ := c.writeBackup()
		time.Sleep(2 * expireTime)
		incomplete, _, _ := strings.Cut(formatZone("test.", "192.0.2.1"), "www")
		options := zoneio.Options{Replace: true, Primary: testPrimary, PrepareSecondary: secondary.KeepRefreshTime(c.Transfer, time.Now())}
		_, err := c.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(incomplete)), options)
		require.NoError(t, err)
		require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
		require.Contains(t, c.exportZone(apex), "192.0.2.1")
		require.False(t, c.getZone().IsExpired)
	})
}

func TestRestoreKeepsTheKSKOfAZoneThatIsSignedElsewhere(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.Sign("test.", dnssec.NSEC)
		path, _ := c.writeBackup()
		c.Sign("test.", dnssec.NSEC)
		expected, signedCopy := c.getZone().Signing.ListKeyDigests(), c.exportZone(apex)
		c.deleteZone()
		c.Import(signedCopy)
		require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
		require.Equal(t, expected, c.getZone().Signing.ListKeyDigests())

		other := newTestCluster(t, signedCopy)
		require.ErrorIs(t, other.restoreBackup(path, RestoreOptions{Replace: true}), ErrZoneConflict)
		require.Nil(t, other.getZone().Signing)
		require.NoError(t, other.restoreBackup(path, RestoreOptions{Replace: true, WithKeys: true}))
	})
}
