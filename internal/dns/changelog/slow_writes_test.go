package changelog_test

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const slowWriteDuration = 500 * time.Millisecond

// slowStore takes slowWriteDuration for each round of writes.
type slowStore struct{ *kvtest.Store }

func (s slowStore) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if len(writes) > 0 {
		time.Sleep(slowWriteDuration)
	}
	return s.Store.Write(ctx, writes...)
}

// countSerials updates each of origins for a minute of virtual time, and returns the number of serials of each. The commit of a
// zone's serial takes its element of writeCounts times slowWriteDuration.
func countSerials(t *testing.T, origins []string, writeCounts []time.Duration) (serialCounts []int) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		importer := &zoneio.Cluster{
			Store: c.Memory.NewView(), Scanner: c.Memory, Catalog: catalog.NewCatalog(c.Memory.NewView(), c.Catalog.GetCache(), catalog.Options{}),
		}
		indexes := map[kv.ZoneID]int{}
		for index, origin := range origins {
			text := fmt.Sprintf("%s 60 SOA ns. admin. 1 1 1 1 1\n%[1]s NS ns.\n", origin)
			_, err := importer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{})
			require.NoError(t, err)
			wireName, err := zone.ParseName(origin)
			require.NoError(t, err)
			indexes[c.Catalog.GetState().FindZone(catalog.Name(wireName)).ID] = index
		}
		serialCounts = make([]int, len(origins))
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
				if err := timeutil.Sleep(ctx, writeCounts[indexes[transaction.Zone]]*slowWriteDuration); err != nil {
					return nil, err
				}
				return c.Coordinator.Commit(ctx, transaction)
			},
			OnSeal: func(id kv.ZoneID) { serialCounts[indexes[id]]++ },
		}}
		runner.Log.Store = slowStore{c.Memory.NewView()}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { runner.Run(ctx) })
		for number := 0; timeutil.Sleep(ctx, 200*time.Millisecond+time.Microsecond) == nil; number++ {
			for _, origin := range origins {
				message, err := zonetest.MakeUpdate(origin, "add n"+strconv.Itoa(number)+" 60 TXT text")
				require.NoError(t, err)
				packed, err := message.Pack()
				require.NoError(t, err)
				request := c.NewRequest("add n 60 TXT text")
				request.Update, err = zone.ParseUpdate(packed)
				require.NoError(t, err)
				result, _ := c.Coordinator.Execute(t.Context(), request)
				require.NoError(t, result.Err)
			}
		}
	})
	return serialCounts
}

// A serial needs 8 writes in series when it has to take the lock of the apex from updates.
func TestSlowCommitOfASerialCompletesAndDelaysNoOtherZone(t *testing.T) {
	serialCounts := countSerials(t, []string{"plain.", "contended."}, []time.Duration{1, 8})
	require.GreaterOrEqual(t, serialCounts[0], 30, "serials of the plain zone")
	require.GreaterOrEqual(t, serialCounts[1], 6, "serials of the contended zone")
}

func TestSerialOfABusyZoneTakesTwoWritesInSeries(t *testing.T) {
	serialCounts := countSerials(t, []string{"plain."}, []time.Duration{1})
	require.Greater(t, serialCounts[0], int(time.Minute/(2*slowWriteDuration))*9/10)
}

// Each commit fails after the timeout of a write, as it does on a server that cannot write to the shard of the apex.
func TestFailingBackgroundCommitsStallTheSequencer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		c.SetText("first", "a")()
		var isFailing atomic.Bool
		isFailing.Store(true)
		logger := slog.New(slog.DiscardHandler)
		runner := changelog.Runner{Log: c.GetLog(), Logger: logger, Options: changelog.Options{
			Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
				if isFailing.Load() {
					return nil, cmp.Or(timeutil.Sleep(ctx, 4*time.Second), kv.ErrUnknownOutcome)
				}
				return c.Coordinator.Commit(ctx, transaction)
			},
			OnSeal: func(kv.ZoneID) {},
		}}
		service := &singleton.Service{Name: "sequencer", Run: runner.Run, Logger: logger}
		ctx, cancel := context.WithCancel(t.Context())
		defer service.Wait()
		defer cancel()
		for _, expected := range []int{1, 0} {
			for range 20 {
				service.Update(ctx, singleton.View{IsEligible: true})
				time.Sleep(time.Second)
			}
			require.Equal(t, expected, service.GetState().StalledCount)
			isFailing.Store(false)
		}
	})
}

func TestViewNeedsNoWriteBesideThePin(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	c.RunRounds(3)
	store, log := c.Memory.NewView(), c.GetLog()
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		t.Errorf("unexpected write of kind %d", write.Kind)
		return kvtest.NoFault
	}
	log.Store = store
	_, err := log.OpenView(t.Context(), c.Zone, func() error {
		_, err := c.Catalog.PinShards(t.Context())
		return err
	})
	require.NoError(t, err)
}
