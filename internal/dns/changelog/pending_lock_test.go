package changelog_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// lockWaitDuration is about the p99 latency of contended updates with syncs of 200 ms.
const lockWaitDuration = 4 * time.Second

// lockHoldingStore delays the result of its first round of writes by lockWaitDuration. A transaction thus holds
// its locks without a commit, as it does while it waits for a further lock.
type lockHoldingStore struct {
	slowStore
	isDelayed bool
}

func (s *lockHoldingStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	results := s.slowStore.Write(ctx, writes...)
	if !s.isDelayed {
		s.isDelayed = true
		time.Sleep(lockWaitDuration)
	}
	return results
}

// measureSerialWait returns the virtual time for which a full transfer waits for the serial of an acknowledged update,
// while an earlier transaction holds the locks of two other names.
func measureSerialWait(t *testing.T) (waitDuration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.SetText("first", "a")()
		c.RunRounds(3)
		store := slowStore{c.Memory.NewView()}
		cluster := &zoneio.Cluster{Store: store, Scanner: c.Memory, Catalog: c.Catalog}
		runner := changelog.Runner{Log: cluster.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: update.NewCoordinator(store, c.Catalog, update.Options{}).Commit, OnSeal: func(kv.ZoneID) {},
		}}
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		tasks.Go(func() { runner.Run(ctx) })

		request := c.NewRequest("add "+c.FindLabel(1)+" 60 TXT locked", "add "+c.FindLabel(2)+" 60 TXT locked")
		tasks.Go(func() {
			coordinator := update.NewCoordinator(&lockHoldingStore{slowStore: store}, c.Catalog, update.Options{})
			result, cleanup := coordinator.Execute(t.Context(), request)
			if result.Err != nil || cleanup == nil || cleanup(t.Context()) != nil {
				t.Errorf("the lock holder did not commit and release a transaction: %+v", result)
			}
		})
		time.Sleep(slowWriteDuration + time.Millisecond)
		c.SetText("acknowledged", c.FindLabel(3))()
		startedAt := time.Now()
		// ErrNotSealed follows a timeout of 8 s, which the duration reports.
		if err := cluster.WaitForSerial(ctx, c.Zone); !errors.Is(err, changelog.ErrNotSealed) {
			require.NoError(t, err)
		}
		waitDuration = time.Since(startedAt)
	})
	return waitDuration
}

func TestSerialDoesNotWaitForAnUncommittedTransaction(t *testing.T) {
	require.Less(t, measureSerialWait(t), lockWaitDuration)
}
