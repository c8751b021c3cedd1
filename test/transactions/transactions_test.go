package transactions_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// limitUpdates ends each client after count updates.
func limitUpdates(count int, makeUpdate updateMaker) updateMaker {
	return func(client, sequence int) *dns.Msg {
		if sequence == count {
			return nil
		}
		return makeUpdate(client, sequence)
	}
}

func TestContendedUpdatesSucceed(t *testing.T) {
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	t.Run("two names beside transfers", func(t *testing.T) {
		stop := repeatTransfers(t, c)
		result := runLoad(t, c, 8, 2*time.Second, replacePairs(8))
		require.NotZero(t, stop())
		requireNoFailure(t, result)
	})
	t.Run("shared prerequisite", func(t *testing.T) {
		conflictCount := sumMetric(c, "stripedns_update_conflicts_total")
		requireNoFailure(t, runLoad(t, c, 64, time.Hour, limitUpdates(10, registerNames("n", true))))
		require.Equal(t, conflictCount, sumMetric(c, "stripedns_update_conflicts_total"))
	})
	t.Run("two shared names", func(t *testing.T) {
		requireNoFailure(t, runLoad(t, c, 64, time.Hour, limitUpdates(3, replacePairs(1))))
		c.Gateways[0].ExpectAnswer("pair0-0."+origin, dns.TypeA, harness.ListData(c.Nodes[0].Query("pair0-1."+origin, dns.TypeA).Answer)...)
	})
}

// TestAbandonedTransactionsAreSwept kills a gateway while a group without a quorum keeps its transaction open.
func TestAbandonedTransactionsAreSwept(t *testing.T) {
	c := harness.Start(t, harness.Options{NodeCount: 15, Zones: []string{harness.ExampleZone}})
	countRecords := func() (count float64) {
		for _, server := range c.Nodes {
			count += server.ReadMetric("stripedns_shard_records")
		}
		return count
	}
	// A transaction does not start without the group of its first name, so another one is paused.
	home := c.Locate("n0-0-0." + origin)
	paused := home
	for index := 1; slices.ContainsFunc(paused, func(process *harness.Process) bool { return slices.Contains(home, process) }); index++ {
		require.Less(t, index, 500, "every name shares a server with the first")
		paused = c.Locate(fmt.Sprintf("n0-0-%d.%s", index, origin))[:3]
	}
	before := countRecords()
	for _, process := range paused {
		process.Pause()
	}
	go func() { _, _ = harness.Exchange("tcp", c.Gateways[0].DNS, addBatches("n", 500)(0, 0), &c.File.TSIG) }()
	harness.WaitUntil(t, "the transaction has started", func() error {
		if count, err := c.Gateways[0].TryReadMetric("stripedns_update_transactions_total"); err != nil || count == 0 {
			return errors.Join(err, errors.New("no transaction"))
		}
		return nil
	})
	time.Sleep(200 * time.Millisecond)
	c.Gateways[0].Kill()
	for _, process := range paused {
		process.Resume()
	}
	c.Gateways[0].Restart()
	harness.WaitUntil(t, "the locks are gone", func() error {
		// The journals and abort floors of the shards may remain.
		if sweptCount, count := sumMetric(
			c,
			"stripedns_update_swept_participants_total",
		), countRecords(); sweptCount == 0 ||
			count > before+500 {
			return fmt.Errorf("%v participants swept and %v records on all servers, expected about %v", sweptCount, count, before)
		}
		return nil
	})
	require.NotContains(t, c.Run("zone", "export", origin), "n0-0-")
}

func TestSubtreeGrowsBeyondOneStripe(t *testing.T) {
	const clientCount, updateCount, batchSize = 8, 100, 50
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	getName := func(client, sequence, index int) string {
		return fmt.Sprintf("host%d-%d-%d.co.%s", client, sequence, index, origin)
	}
	requireNoFailure(t, runLoad(t, c, clientCount, time.Hour, limitUpdates(updateCount, func(client, sequence int) *dns.Msg {
		records := make([]dns.RR, batchSize)
		for index := range records {
			records[index] = makeAddress(getName(client, sequence, index), sequence)
		}
		return makeAddition(records...)
	})))
	for _, process := range c.Processes() {
		process.ExpectAnswer(getName(0, 0, 0), dns.TypeA, "10.0.0.0")
		process.ExpectAnswer(getName(7, 99, 49), dns.TypeA, "10.0.0.99")
		require.Equal(t, dns.RcodeNameError, process.Query("none.co."+origin, dns.TypeA).Rcode)
		require.Equal(t, dns.RcodeSuccess, process.Query("co."+origin, dns.TypeA).Rcode)
	}
	require.Equal(t, clientCount*updateCount*batchSize, strings.Count(c.Run("zone", "export", origin), ".co."+origin))
}
