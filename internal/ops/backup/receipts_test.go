package backup

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// sendSigned gives www.test. the address 192.0.2.host by the message that a client has signed at signedAt.
func (c *testCluster) sendSigned(host byte, signedAt time.Time) (rcode int) {
	record := zone.Record{Name: []byte("\x03www" + apex), Type: dns.TypeA, TTL: 60, Data: []byte{192, 0, 2, host}}
	defer c.Coordinator.WaitForCleanups()
	return c.Coordinator.Apply(c.t.Context(), update.Request{
		Update:     &zone.Update{Zone: []byte(apex), Changes: []zone.Change{{Kind: zone.DeleteRRset, Record: record}, {Kind: zone.AddRecord, Record: record}}},
		Credential: c.Catalog.GetState().ListCredentials()[0], SignedAt: signedAt.Unix(),
		IdempotencyKey: kv.IdempotencyKey{Fingerprint: uint64(host), Expiry: signedAt.Unix() + tsig.MaxFudgeSeconds, ReceivedAt: time.Now().Unix()},
	}).RCode
}

func TestRestoreRefusesACopyFromAClientWhoseClockIsAhead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		signedAt := time.Now().Add(time.Minute)
		require.Equal(t, dns.RcodeSuccess, source.sendSigned(10, signedAt))
		require.Equal(t, dns.RcodeSuccess, source.sendSigned(20, time.Now()))
		path, _ := source.writeBackup()

		target := newTestCluster(t)
		require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
		require.Equal(t, dns.RcodeServerFailure, target.sendSigned(10, signedAt))
		require.Contains(t, target.exportZone(apex), "192.0.2.20")
		require.Equal(t, dns.RcodeSuccess, target.sendSigned(30, signedAt.Add(time.Second)))

		source.deleteZone()
		require.NoError(t, source.restoreBackup(path, RestoreOptions{}))
		require.Equal(t, dns.RcodeSuccess, source.sendSigned(40, time.Now()), "the source has its receipts, and refuses no new message")
	})
}

// The process of the restore has published nothing, so it knows less of the receipts than that of the backup did.
func TestRestoreOfTheClustersOwnBackupRefusesNoNewUpdate(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		restorer := &testCluster{Process: c.NewProcess(), t: t}
		require.Equal(t, dns.RcodeSuccess, c.sendSigned(10, time.Now().Add(200*time.Second)))
		path, _ := c.writeBackup()
		require.NoError(t, restorer.restoreBackup(path, RestoreOptions{Replace: true}))
		require.Equal(t, dns.RcodeSuccess, restorer.sendSigned(20, time.Now()))
	})
}

// The recovery of a shard loses its receipts, although another shard may report a later expiry.
func TestRepairRefusesTheSignaturesOfTheClustersOwnBackup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		signedAt := time.Now().Add(time.Minute)
		require.Equal(t, dns.RcodeSuccess, c.sendSigned(20, signedAt))
		path, _ := c.writeBackup()
		c.damageZone()
		require.NoError(t, c.restoreBackup(path, RestoreOptions{Repair: true}))
		require.Equal(t, dns.RcodeServerFailure, c.sendSigned(10, signedAt), "the message has no receipt, like one whose receipt is lost")
		require.Contains(t, c.exportZone(apex), "192.0.2.20")
		require.Equal(t, dns.RcodeSuccess, c.sendSigned(30, signedAt.Add(time.Second)))
	})
}

func TestRepairRefusesACopyOfAnUpdateAfterTheBackup(t *testing.T) {
	for _, options := range []RestoreOptions{{Repair: true}, {Replace: true}} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			path, _ := c.writeBackup()
			time.Sleep(time.Hour)
			signedAt := time.Now()
			c.damageZone()
			require.NoError(t, c.restoreBackup(path, options))
			require.Equal(t, dns.RcodeServerFailure, c.sendSigned(10, signedAt), "the message has no receipt, like one whose receipt is lost")
			require.NotContains(t, c.exportZone(apex), "192.0.2.10")
			require.Equal(t, dns.RcodeSuccess, c.sendSigned(30, time.Now()))
		})
	}
}

// archiveKindsWithoutReceipts lists the cases in which a restore cannot use manifest.ReceiptExpiry.
var archiveKindsWithoutReceipts = []string{"earlier release", "format 1"}

// prepareRestoreWithoutReceipts returns an empty cluster, and a new archive in which www.test. has the address 192.0.2.20.
func prepareRestoreWithoutReceipts(t *testing.T, kind string) (target *testCluster, path string) {
	text := formatZone("test.", "192.0.2.20")
	if kind == "earlier release" {
		return newTestCluster(t), writeOldArchive(t, text, time.Now())
	}
	source := newTestCluster(t, text)
	source.Catalog.GetState().Format = kv.Format1
	path, _ = source.writeBackup()
	return newTestCluster(t), path
}

func TestRestoreWithoutReceiptsRefusesACopyFromAClientWhoseClockIsAhead(t *testing.T) {
	for _, kind := range archiveKindsWithoutReceipts {
		for _, age := range []time.Duration{0, time.Minute, 4 * time.Minute, 6 * time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				target, path := prepareRestoreWithoutReceipts(t, kind)
				signedAt := time.Now().Add(tsig.MaxClockLead)
				time.Sleep(age)
				require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
				require.Equal(t, dns.RcodeServerFailure, target.sendSigned(10, signedAt), "%s, age %s", kind, age)
				require.Contains(t, target.exportZone(apex), "192.0.2.20")
				time.Sleep(time.Until(signedAt.Add(time.Second)))
				require.Equal(t, dns.RcodeSuccess, target.sendSigned(30, time.Now()), "%s, age %s", kind, age)
			})
		}
	}
}

func TestRestoreOfANewArchiveWithoutReceiptsMeetsAShortTimeout(t *testing.T) {
	for _, kind := range archiveKindsWithoutReceipts {
		synctest.Test(t, func(t *testing.T) {
			target, path := prepareRestoreWithoutReceipts(t, kind)
			startedAt := time.Now()
			require.NoError(t, target.restoreBackup(path, RestoreOptions{}))
			require.Less(t, time.Since(startedAt), 10*time.Second, "virtual duration, %s", kind)
			time.Sleep(tsig.MaxClockLead)
			require.Equal(t, dns.RcodeSuccess, target.sendSigned(30, time.Now()), kind)
		})
	}
}
