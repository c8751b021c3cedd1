package changelog_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func readSerial(t *testing.T, c *changelogtest.Cluster) uint32 {
	soa, err := c.ReadSOA(t.Context(), c.Zone)
	require.NoError(t, err)
	return soa.GetSerial(0)
}

func applyIfSerial(t *testing.T, c *changelogtest.Cluster, serial uint32) (rcode int) {
	c.Memory.SleepHook = func(time.Duration) { c.RunRounds(1) }
	updater := changelog.Updater{Coordinator: c.Coordinator, Log: c.GetLog()}
	request := c.NewRequest(fmt.Sprintf("yxrrset @ SOA ns. admin. %d 1 1 1 1", serial), fmt.Sprint("add @ 60 TXT after", serial))
	return updater.Apply(t.Context(), request).RCode
}

func TestSOAPrerequisiteFailsAfterALaterUpdate(t *testing.T) {
	for name, raiseSerial := range map[string]func(*changelogtest.Cluster){
		"conditional update": func(c *changelogtest.Cluster) {
			require.Equal(t, dns.RcodeSuccess, applyIfSerial(t, c, readSerial(t, c)))
		},
		"SOA update": func(c *changelogtest.Cluster) {
			request := c.NewRequest(fmt.Sprintf("add @ 60 SOA ns. admin. %d 1 1 1 1", readSerial(t, c)+10))
			require.NoError(t, c.Coordinator.Apply(t.Context(), request).Err)
		},
		"sequencer": func(c *changelogtest.Cluster) {
			c.SetText(fmt.Sprint("at", readSerial(t, c)), "earlier")()
			c.RunRounds(1)
		},
	} {
		c := changelogtest.NewCluster(t)
		for trial := range 3 {
			raiseSerial(c)
			serial := readSerial(t, c)
			c.SetText(fmt.Sprint("trial", trial), "plain")()
			require.Equal(t, dns.RcodeNXRrset, applyIfSerial(t, c, serial), "%s, trial %d", name, trial)
			c.RunRounds(3)
			require.Equal(t, dns.RcodeSuccess, applyIfSerial(t, c, readSerial(t, c)), "%s, trial %d", name, trial)
			c.RunRounds(3)
		}
	}
}

// A client that has read "transient" with the present serial would otherwise write it back, and undo the acknowledged deletion.
func TestSOAPrerequisiteFailsAfterUpdatesThatCancelOut(t *testing.T) {
	for _, hasEarlierSerial := range []bool{false, true} {
		c := changelogtest.NewCluster(t)
		if c.RunRounds(3); hasEarlierSerial {
			c.SetText("first", "b")()
			c.RunRounds(3)
		}
		serial := readSerial(t, c)
		c.SetText("transient", "a")()
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("delete a TXT")).Err)
		require.Equal(t, dns.RcodeNXRrset, applyIfSerial(t, c, serial), "hasEarlierSerial=%t", hasEarlierSerial)
		c.RunRounds(3)
		require.Equal(t, dns.RcodeSuccess, applyIfSerial(t, c, serial+1), "hasEarlierSerial=%t", hasEarlierSerial)
	}
}

func TestConsecutiveConditionalUpdatesNeedNoFurtherSerial(t *testing.T) {
	c := changelogtest.NewCluster(t)
	for serial := uint32(1); serial < 5; serial++ {
		require.Equal(t, dns.RcodeSuccess, applyIfSerial(t, c, serial))
	}
	c.RunRounds(3)
	require.EqualValues(t, 5, readSerial(t, c))
}

func TestSerialSkipsZero(t *testing.T) {
	c := changelogtest.NewCluster(t)
	for _, serial := range []uint32{1 << 31, 1<<32 - 1} {
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(fmt.Sprintf("add @ 60 SOA ns. admin. %d 1 1 1 1", serial))).Err)
	}
	c.RunRounds(2)
	c.SetText("new", "a")()
	c.RunRounds(3)
	require.EqualValues(t, 1, readSerial(t, c))
}

func TestHistoryKeepsAMassDeletion(t *testing.T) {
	const nameCount = 1500
	c := changelogtest.NewCluster(t)
	text := strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", 8))
	for index := range nameCount {
		c.SetText(text, fmt.Sprint("n", index))()
	}
	c.RunRounds(3)
	before := readSerial(t, c)
	for index := range nameCount {
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(fmt.Sprint("delete n", index, " TXT"))).Err)
	}
	for day := range 6 {
		c.RunRounds(3)
		c.Transfer()
		c.ClockOffset += 24 * time.Hour
		c.SetText(fmt.Sprint("day", day), "a")()
	}
	actual, err := describeHistory(t, c, before)
	require.NoError(t, err)
	require.Equal(t, nameCount, strings.Count(actual, "-xxx"))
}

// A new generation does not know how far the zone has grown, and neither does the first one after an upgrade.
func TestHistoryLimitCoversTheDeletionOfAGrownZone(t *testing.T) {
	const nameCount, textSize = 400, 200 * 250
	text := strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", textSize/250))
	for _, startsGeneration := range []bool{false, true} {
		c := changelogtest.NewCluster(t)
		for index := range nameCount {
			c.SetText(text, fmt.Sprint("n", index))()
		}
		if c.RunRounds(3); startsGeneration {
			require.NoError(t, c.GetLog().DiscardHistories(t.Context()))
		}
		for index := range nameCount {
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(fmt.Sprint("delete n", index, " TXT"))).Err)
		}
		c.Coordinator.WaitForCleanups()
		c.Sequencer = c.NewSequencer(c.Memory)
		c.RunRounds(4)
		_, limit, err := c.GetLog().MeasureHistory(t.Context(), c.Zone.ID, catalog.HistoryRetention{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, limit, int64(4*nameCount*textSize), "new generation: %t", startsGeneration)
	}
}

func TestUpdatesOfTheApexDoNotStarveTheSerial(t *testing.T) {
	c, updateCount := changelogtest.NewCluster(t), 0
	updateApex := func() {
		updateCount++
		c.SetText(fmt.Sprint("v", updateCount), "@")()
	}
	c.Sequencer = changelog.NewSequencer(c.GetLog(), changelog.Options{
		Now: func() time.Time { return time.Now().Add(c.ClockOffset) }, OnSeal: func(kv.ZoneID) {},
		Commit: func(ctx context.Context, transaction update.Transaction) ([]kv.Index, error) {
			updateApex()
			return c.Coordinator.Commit(ctx, transaction)
		},
	})
	updateApex()
	c.RunRounds(5)
	serial, texts := c.Transfer()
	require.Equal(t, "6 [v5]", fmt.Sprint(serial, texts))
}

// Each of 16 clients of the sequencer's process changes the apex and another name. Their queue is longer than the timeout of a new serial,
// because a prerequisite on signatures keeps them from sharing a transaction.
func TestQueuedTransactionsOnTheApexDoNotDelayTheSerial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		store := c.Memory.NewView()
		store.WriteHook = func(kv.Write) kvtest.Fault {
			time.Sleep(50 * time.Millisecond)
			return kvtest.NoFault
		}
		coordinator := update.NewCoordinator(store, c.Catalog, update.Options{})
		defer coordinator.WaitForCleanups()
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var clients sync.WaitGroup
		defer clients.Wait()
		for client := range 16 {
			clients.Go(func() {
				for count := 0; ctx.Err() == nil; count++ {
					updateContext, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					request := c.NewRequest("nxrrset * RRSIG", "delete * TXT", fmt.Sprintf("add * 60 TXT %d-%d", client, count),
						fmt.Sprintf("add n%d 60 TXT text", client))
					coordinator.Apply(updateContext, request)
					cancel()
				}
			})
		}
		sealCount := 0
		runner := changelog.Runner{Log: c.GetLog(), Logger: slog.New(slog.DiscardHandler), Options: changelog.Options{
			Commit: coordinator.Commit, OnSeal: func(kv.ZoneID) { sealCount++ },
		}}
		runner.Run(ctx)
		require.GreaterOrEqual(t, sealCount, 30)
	})
}

func TestMalformedHistoryDoesNotStopTheRounds(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	c.RunRounds(3)
	key := c.Catalog.GetState().MakeKey(c.Zone.ID.GetChangelogZone(), []byte("head"))
	write := kv.Write{Kind: kv.WriteLoad, Shard: key.Shard(c.Memory.GetShardCount()), Items: []kv.Item{{Key: key, Value: []byte("junk")}}}
	require.NoError(t, c.Memory.Write(t.Context(), write)[0].Err)
	c.SetText("second", "a")()
	_, err := c.Sequencer.RunRound(t.Context())
	require.Error(t, err)
	c.RunRounds(5)
	serial, texts := c.Transfer()
	require.Equal(t, "3 [second]", fmt.Sprint(serial, texts))
	_, err = describeHistory(t, c, 2)
	require.ErrorIs(t, err, changelog.ErrNoHistory)
}

func TestWaitForASerialCountsItsReads(t *testing.T) {
	const timeout, readDuration = 2 * time.Second, 40 * time.Millisecond
	c := changelogtest.NewCluster(t)
	c.SetText("first", "a")()
	c.RunRounds(3)
	store, start := c.Memory.NewView(), time.Now()
	var elapsed time.Duration
	store.SleepHook = func(duration time.Duration) { elapsed += duration }
	store.ReadHook = func(kv.Key) error { elapsed += readDuration; return nil }
	log := c.GetLog()
	log.Store, log.Catalog = store, catalog.NewCatalog(store, c.Catalog.GetCache(), catalog.Options{Now: func() time.Time { return start.Add(elapsed) }})
	require.ErrorIs(t, log.WaitForSeal(t.Context(), c.Zone.ID, 3, timeout), changelog.ErrNotSealed)
	require.InDelta(t, timeout, elapsed, float64(4*readDuration))
}
