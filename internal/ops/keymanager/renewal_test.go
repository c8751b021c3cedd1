package keymanager

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// dueZone is a zone whose signatures are all due under the clock of its Maintainer.
type dueZone struct {
	*Maintainer
	process *querytest.Process
	served  *catalog.Zone
	keys    *dnssec.Keys
}

func newDueZone(t *testing.T, hostCount int, denial dnssec.Denial) *dueZone {
	t.Helper()
	process := querytest.NewCluster(t, "$ORIGIN example.\n$TTL 300\n@ SOA ns.invalid. hostmaster 1 7200 3600 1209600 300\n@ NS ns.invalid.\n"+
		fmt.Sprintf("$GENERATE 1-%d host$ A 192.0.2.1\n", hostCount))
	process.Sign("example.", denial)
	z := &dueZone{process: process, served: process.Catalog.GetState().FindZone(smallApex)}
	signers := offsetSigners{signer: process.Transfer.Signer, offsetSeconds: z.served.Signing.Policy.ValiditySeconds}
	z.Maintainer = &Maintainer{
		Manager:     Manager{Zones: process.Transfer, Signers: signers},
		Coordinator: update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: signers}),
		Logger:      slog.New(slog.DiscardHandler),
	}
	var err error
	z.keys, err = dnssec.NewKeys(t.Context(), signers, z.served.Layout.Apex, z.served.Signing)
	require.NoError(t, err)
	return z
}

// listDueKeys also requires that the renewed copies of a chain record have equal signatures.
func (z *dueZone) listDueKeys(t *testing.T) (keys []kv.Key) {
	t.Helper()
	z.Coordinator.WaitForCleanups()
	signatures := map[string][]byte{}
	for _, item := range z.process.Store.ListItems(z.served.ID) {
		records, err := mirror.ListRecords(new(zone.Decoder), item.Value, &z.served.Layout)
		require.NoError(t, err)
		if len(z.keys.NewScan().AddRecords(records)) > 0 {
			keys = append(keys, item.Key)
			continue
		}
		for _, record := range records {
			if record.Type == dns.TypeRRSIG && record.GetCoveredType() == dns.TypeNSEC3 {
				earlier := signatures[string(record.Name)]
				require.True(t, earlier == nil || bytes.Equal(earlier, record.Data), "copies of %s", zone.FormatName(record.Name))
				signatures[string(record.Name)] = record.Data
			}
		}
	}
	return keys
}

// A failed pass moves the maintainer to another server, which aborts the next one, so a write that times out must not fail it.
func TestRenewalOutlastsWritesThatTimeOut(t *testing.T) {
	for _, renew := range []func(*testing.T, *dueZone) error{
		func(t *testing.T, z *dueZone) error {
			_, err := z.renewZone(t.Context(), z.served, z.keys, nil)
			return err
		},
		func(t *testing.T, z *dueZone) error {
			return z.renewValues(t.Context(), z.listDueKeys(t), renewalTimeout)
		},
		func(t *testing.T, z *dueZone) error {
			s := &step{served: z.served, keys: z.keys}
			names, _ := s.listNamesAndKeys(z.process.Store.ListItems(z.served.ID))
			return z.renewNames(t.Context(), z.served.ID, names)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			z := newDueZone(t, 3, dnssec.NSEC)
			require.NotEmpty(t, z.listDueKeys(t))
			recoversAt := time.Now().Add(2 * valueTimeout)
			z.process.Store.WriteHook = func(write kv.Write) kvtest.Fault {
				if write.Kind != kv.WritePin && time.Now().Before(recoversAt) {
					return kvtest.LoseRequest
				}
				return kvtest.NoFault
			}
			require.NoError(t, renew(t, z))
			require.Empty(t, z.listDueKeys(t))
			time.Sleep(time.Minute) // The cleanups of the failed attempts end.
		})
	}
}

func TestRenewalIsPacedUntilItIsLate(t *testing.T) {
	const hostCount = 200
	for _, test := range []struct {
		name    string
		change  func(signing *zonekeys.Signing, now int64)
		isPaced bool
	}{
		{"due", func(s *zonekeys.Signing, now int64) { s.ScannedAt = now - dnssec.GetScanIntervalSeconds(s.Policy) }, true},
		{"late", func(s *zonekeys.Signing, now int64) { s.ScannedAt = now - 3*dnssec.GetScanIntervalSeconds(s.Policy) }, false},
		{"new policy", func(s *zonekeys.Signing, now int64) { s.ScannedAt, s.EarliestExpiry = 0, now+3600 }, true},
		{"new policy, expired", func(s *zonekeys.Signing, now int64) { s.ScannedAt, s.EarliestExpiry = 0, now }, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			z := newDueZone(t, hostCount, dnssec.NSEC)
			z.Zones.GetLateness = func() time.Duration { return time.Millisecond }
			served, start := *z.served, time.Now()
			served.Signing = served.Signing.Clone()
			test.change(served.Signing, z.keys.Now)
			_, err := z.renewZone(t.Context(), &served, z.keys, nil)
			require.NoError(t, err)
			require.Equal(t, test.isPaced, time.Since(start) > 10*hostCount*signingDuration, test.name)
		})
	}
}

// Only the values in the write that fails may stay due. Each shard has more batches than run at once.
func TestPassContinuesAfterAFailedRenewal(t *testing.T) {
	// The apex is read again, whereas the other values are written as they were scanned.
	for failedName, expectedErr := range map[string]error{"example.": kv.ErrNoQuorum, "host1.example.": kv.ErrDiskFull} {
		synctest.Test(t, func(t *testing.T) {
			z := newDueZone(t, 4000, dnssec.NSEC)
			failedKey := z.process.GetKey(failedName)
			var mutex sync.Mutex
			var refused []kv.Key
			z.process.Store.ReadHook = func(key kv.Key) error {
				if key == failedKey {
					return kv.ErrNoQuorum
				}
				return nil
			}
			z.process.Store.WriteHook = func(write kv.Write) kvtest.Fault {
				if !slices.ContainsFunc(write.Items, func(item kv.Item) bool { return item.Key == failedKey }) {
					return kvtest.NoFault
				}
				mutex.Lock()
				defer mutex.Unlock()
				for _, item := range write.Items {
					refused = append(refused, item.Key)
				}
				return kvtest.RefuseForSpace
			}
			require.ErrorIs(t, z.runPass(t.Context(), z.served.ID, true), expectedErr)
			due := z.listDueKeys(t)
			require.Contains(t, due, failedKey)
			require.Subset(t, append(refused, failedKey), due)
			require.LessOrEqual(t, len(due), valuesPerBatch)
		})
	}
}

// The members of a large zone's shards renew them. A member that fails or does not answer gets no further step.
func TestLargeZoneIsRenewedByTheMembers(t *testing.T) {
	const failedServer, pausedServer = 1, 2
	synctest.Test(t, func(t *testing.T) {
		shardCount := querytest.NewCluster(t, smallZone).Catalog.GetState().ShardCount
		z := newDueZone(t, shardCount*smallShardSize, dnssec.NSEC3)
		var stepCounts [kv.GroupSize + 1]atomic.Int64
		z.remote = &remoteServers{
			listMembers: func(kv.ShardID) []kv.ServerID { return []kv.ServerID{1, 2, 3, 4, 5} },
			runStep: func(ctx context.Context, server kv.ServerID, request stepRequest) (*stepResult, error) {
				stepCounts[server].Add(1)
				switch request.MaxValueCount = 100; server {
				case failedServer:
					return nil, kv.ErrOverloaded
				case pausedServer:
					<-ctx.Done()
					return nil, ctx.Err()
				default:
					time.Sleep(stepDuration)
					return z.runStep(ctx, request)
				}
			},
		}
		scan, err := z.renewZone(t.Context(), z.served, z.keys, nil)
		require.NoError(t, err)
		require.True(t, scan.MatchesKeys())
		require.Equal(t, z.keys.GetEarliestNewExpiry(), scan.EarliestExpiry)
		require.Empty(t, z.listDueKeys(t))
		require.Positive(t, stepCounts[pausedServer].Load())
		require.LessOrEqual(t, stepCounts[pausedServer].Load(), int64(shardCount))
		require.LessOrEqual(t, stepCounts[failedServer].Load(), int64(shardCount))
		require.Greater(t, stepCounts[3].Load()+stepCounts[4].Load()+stepCounts[5].Load(), int64(shardCount))
	})
}
