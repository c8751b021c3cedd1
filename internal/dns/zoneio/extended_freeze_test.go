package zoneio_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// slowRebuild is a rebuild of a zone that gets an update every 500 ms. Each write in its last step takes 3 s.
type slowRebuild struct {
	*changelogtest.Cluster
	// catalogLatency delays each write of the command to the catalog's log.
	catalogLatency time.Duration

	acknowledgedTexts []string
	failedUpdateCount int
}

func newSlowRebuild(t *testing.T, catalogLatency time.Duration) *slowRebuild {
	r := &slowRebuild{Cluster: changelogtest.NewCluster(t), catalogLatency: catalogLatency}
	r.SetText("first", "first")()
	r.RunRounds(4)
	r.Memory.SleepHook, r.acknowledgedTexts = nil, []string{"first"}
	return r
}

// sendUpdates sends updates and runs the sequencer until ctx is done.
func (r *slowRebuild) sendUpdates(ctx context.Context, t *testing.T) {
	for index := 0; ctx.Err() == nil; index++ {
		text := fmt.Sprint("text", index)
		updateContext, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		result, cleanup := r.Coordinator.Execute(updateContext, r.NewRequest("add "+text+" 60 TXT "+text))
		cancel()
		if cleanup != nil {
			assert.NoError(t, cleanup(t.Context()))
		}
		if result.Err == nil {
			r.acknowledgedTexts = append(r.acknowledgedTexts, text)
		} else {
			r.failedUpdateCount++
		}
		r.RunRounds(2)
		time.Sleep(500 * time.Millisecond)
	}
}

// runRebuild returns the error of the command, after it has checked that the served zone has exactly the acknowledged updates.
func (r *slowRebuild) runRebuild(t *testing.T) error {
	store := r.Memory.NewView()
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Class == kv.ClassImport && r.Catalog.GetState().FindFreeze(r.Zone.Name) != nil {
			time.Sleep(3 * time.Second)
		} else if write.Kind == kv.WriteEvaluate {
			time.Sleep(r.catalogLatency)
		}
		return kvtest.NoFault
	}
	command := &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, r.Catalog.GetCache(), catalog.Options{})}
	ctx, cancel := context.WithCancel(t.Context())
	var updates sync.WaitGroup
	updates.Go(func() { r.sendUpdates(ctx, t) })
	_, err := command.Rebuild(t.Context(), r.Zone.Layout.Apex, zoneio.Options{FollowsUpdates: true, MustFollowUpdates: true})
	cancel()
	updates.Wait()
	r.Zone = r.Catalog.GetState().FindZone(r.Zone.Name)
	r.RunRounds(4)
	_, texts := r.Transfer()
	require.Equal(t, slices.Sorted(slices.Values(r.acknowledgedTexts)), texts)
	return err
}

// With the higher latency, a single renewal of the reservation takes longer than an update waits for one.
func TestRebuildOfABusyZoneFinishesWithAHighLatency(t *testing.T) {
	for _, latency := range []time.Duration{200 * time.Millisecond, 700 * time.Millisecond, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			require.NoError(t, newSlowRebuild(t, latency).runRebuild(t), "latency %s", latency)
		})
	}
}

func TestRebuildWithALowLatencyFailsNoUpdate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newSlowRebuild(t, 10*time.Millisecond)
		require.ErrorContains(t, r.runRebuild(t), "16 attempts")
		require.Zero(t, r.failedUpdateCount)
	})
}

// A transaction keeps its locks for 90 s, so each last step until then fails after 10 s.
func TestRebuildEndsItsExtendedFreezeBetweenAttempts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.RunRounds(2)
		store, extendedFreezeCount := c.Memory.NewView(), make(chan int, 1)
		lockKeys := sync.OnceFunc(func() { time.AfterFunc(90*time.Second, c.SetText("locked", c.FindLabel(1), c.FindLabel(2))) })
		store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Class == kv.ClassImport {
				lockKeys()
			} else if write.Kind == kv.WriteEvaluate {
				time.Sleep(time.Second)
			}
			return kvtest.NoFault
		}
		go func() {
			count := 0
			for start, wasExtended := time.Now(), false; time.Since(start) < 90*time.Second; time.Sleep(100 * time.Millisecond) {
				freeze := c.Catalog.GetState().FindFreeze(c.Zone.Name)
				isExtended := freeze != nil && freeze.IsExtended
				if isExtended && !wasExtended {
					count++
				}
				wasExtended = isExtended
			}
			extendedFreezeCount <- count
		}()
		command := &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, c.Catalog.GetCache(), catalog.Options{})}
		_, err := command.Rebuild(t.Context(), c.Zone.Layout.Apex, zoneio.Options{FollowsUpdates: true})
		require.NoError(t, err)
		require.Greater(t, <-extendedFreezeCount, 1)
	})
}
