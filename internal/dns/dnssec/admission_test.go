package dnssec_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

// slowSigner records whether two of its calls overlap.
type slowSigner struct {
	dnssec.TimedSigner
	runningCount  atomic.Int32
	hasOverlapped atomic.Bool
}

func (s *slowSigner) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	if s.runningCount.Add(1) > 1 {
		s.hasOverlapped.Store(true)
	}
	defer s.runningCount.Add(-1)
	time.Sleep(50 * time.Millisecond)
	return s.TimedSigner.Sign(ctx, apex, key, messages)
}

// Large updates change the same pages of the chain, so all but one of those that are signed together would be signed again.
func TestLargeUpdatesAreSignedOneAtATime(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 1)
	signer := &slowSigner{TimedSigner: process.Transfer.Signer}
	process.Coordinator = update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: signer})
	defer process.Coordinator.WaitForCleanups()
	var clients sync.WaitGroup
	for client := range 4 {
		var changes []string
		for index := range 100 {
			changes = append(changes, fmt.Sprintf("add new%d-%d.example. 60 A 192.0.2.1", client, index))
		}
		clients.Go(func() { process.Update(origin, changes...) })
	}
	clients.Wait()
	require.False(t, signer.hasOverlapped.Load())
}

func TestUpdatesOfOneNameAreSignedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		process := newSignedCluster(t, dnssec.NSEC3, 1)
		signer := &slowSigner{TimedSigner: process.Transfer.Signer}
		process.Coordinator = update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: signer})
		defer process.Coordinator.WaitForCleanups()
		var clients sync.WaitGroup
		for client := range 8 {
			clients.Go(func() { process.Update(origin, fmt.Sprintf("add shared.example. 60 A 192.0.2.%d", client)) })
		}
		clients.Wait()
		require.False(t, signer.hasOverlapped.Load())
	})
}

// The signatures and the NSEC record of a name must not keep it in use for the later updates of a joint transaction.
func TestJointUpdatesSeeAnEmptiedName(t *testing.T) {
	for _, denial := range []dnssec.Denial{dnssec.NSEC, dnssec.NSEC3} {
		synctest.Test(t, func(t *testing.T) {
			process := newSignedCluster(t, denial, 1)
			process.Coordinator = update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: &slowSigner{TimedSigner: process.Transfer.Signer}})
			var clients sync.WaitGroup
			for _, commands := range [][]string{
				{"add shared 60 A 192.0.2.1"},
				{"yxdomain shared", "delete shared A"},
				{"nxdomain shared", "add shared 60 TXT first", "add other 60 TXT first"},
				{"yxdomain shared", "delete shared TXT"},
			} {
				clients.Go(func() { assert.Zero(t, process.TryUpdate(origin, commands...), "RCODE of %q", commands) })
				synctest.Wait()
			}
			clients.Wait()
			process.Coordinator.WaitForCleanups()
			require.EqualValues(t, 3, process.Coordinator.Counters.JoinedUpdates.Load())
			exported := strings.Join(exportVerified(t, process), "\n")
			require.Contains(t, exported, "other.example.")
			require.NotContains(t, exported, "shared.example.")
		})
	}
}

// remoteStore delays each round of reads by one round trip, and each round of writes by two.
type remoteStore struct {
	kv.Store
	roundTrip time.Duration
}

func (s remoteStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	time.Sleep(s.roundTrip)
	return s.Store.Read(ctx, keys...)
}

func (s remoteStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	time.Sleep(2 * s.roundTrip)
	return s.Store.Write(ctx, writes...)
}

// A few updates of one name take far fewer rounds than the transactions, which must not count as slow because of that.
func TestSignedUpdatesBetweenSitesAreNotShed(t *testing.T) {
	const nameCount, rate, updateCount = 1000, 150, 1500
	text := "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n" + fmt.Sprintf("$GENERATE 0-%d n$ TXT first\n", nameCount)
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			process := querytest.NewCluster(t, text)
			process.Sign(origin, dnssec.NSEC3)
			options := update.Options{Signer: process.Transfer.Signer}
			process.Coordinator = update.NewCoordinator(remoteStore{process.Store, roundTrip}, process.Catalog, options)
			defer process.Coordinator.WaitForCleanups()
			var clients sync.WaitGroup
			var failureCount atomic.Int32
			for index := range updateCount {
				changes := []string{fmt.Sprintf("add n%d 60 TXT %d", 2*index%nameCount, index)}
				if index%10 > 0 {
					changes = append(changes, fmt.Sprintf("add n%d 60 TXT %d", 2*index%nameCount+1, index))
				}
				clients.Go(func() {
					if process.TryUpdate(origin, changes...) != 0 {
						failureCount.Add(1)
					}
				})
				time.Sleep(time.Second / rate)
			}
			lastSentAt := time.Now()
			clients.Wait()
			require.Zero(t, failureCount.Load())
			require.Less(t, time.Since(lastSentAt), 6*roundTrip, "updates queue at a round trip of %v", roundTrip)
		})
	}
}

// Each front end must get its turn after two rounds of writes of the previous one, although it has signed outdated values first.
func TestContendedSignedUpdatesTakeTurns(t *testing.T) {
	const frontEndCount, writeDuration = 8, 160 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		admin := newSignedCluster(t, dnssec.NSEC3, 1)
		var clients, cleanups sync.WaitGroup
		processes := make([]*querytest.Process, frontEndCount)
		for index := range processes {
			process := admin.NewProcess()
			options := update.Options{Signer: admin.Transfer.Signer}
			process.Coordinator, processes[index] = update.NewCoordinator(slowDiskStore{process.Store, writeDuration}, process.Catalog, options), process
			// The front end measures the duration of a round.
			for count := range 16 {
				process.Update(origin, fmt.Sprint("add ns 60 TXT ", count))
			}
			process.Coordinator.Counters.Transactions.Store(0)
		}
		startedAt := time.Now()
		for index, process := range processes {
			clients.Go(func() {
				assert.Zero(t, process.TryUpdate(origin, fmt.Sprint("add left 60 TXT ", index), fmt.Sprint("add right 60 TXT ", index)))
				assert.LessOrEqual(t, process.Coordinator.Counters.Transactions.Load(), uint64(2))
				cleanups.Go(process.Coordinator.WaitForCleanups)
			})
			time.Sleep(time.Millisecond)
		}
		clients.Wait()
		assert.Less(t, time.Since(startedAt), (2*frontEndCount+2)*writeDuration)
		cleanups.Wait()
		exportVerified(t, admin)
	})
}

// slowDiskStore delays each round of writes.
type slowDiskStore struct {
	kv.Store
	writeDuration time.Duration
}

func (s slowDiskStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	time.Sleep(s.writeDuration)
	return s.Store.Write(ctx, writes...)
}
