package query_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// collectAnswers returns the distinct answers for name while the writer cycles through updates between any two reads.
func collectAnswers(writer *querytest.Process, reader *frontEnd, name string, cycle [][]string) []string {
	random, position := rand.New(rand.NewPCG(1, 2)), 0
	updateSlot := make(chan struct{}, 1)
	reader.Store.ReadHook = func(key kv.Key) error {
		updateSlot <- struct{}{}
		defer func() { <-updateSlot }()
		for range random.IntN(2) * random.IntN(len(cycle)+1) {
			if key.Zone() != kv.CatalogZone {
				writer.Update("example.", cycle[position%len(cycle)]...)
				writer.Coordinator.WaitForCleanups()
				position++
			}
		}
		return nil
	}
	answers := map[string]bool{}
	for range 300 {
		answers[reader.resolve(name, dns.TypeA).text] = true
	}
	updateSlot <- struct{}{} // An abandoned optional read must not update the zone after the test.
	return slices.Sorted(maps.Keys(answers))
}

func TestCNAMEChainIsOneState(t *testing.T) {
	cycle := [][]string{
		{"delete www.example.", "add www.example. 60 CNAME green.example.", "add green.example. 60 A 192.0.2.2", "delete blue.example."},
		{"delete www.example.", "add www.example. 60 CNAME blue.example.", "add blue.example. 60 A 192.0.2.1", "delete green.example."},
	}
	runBothWays(t, makeZone("example.", "www CNAME blue", "blue A 192.0.2.1"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		expected := []string{"NOERROR CNAME blue.example. A 192.0.2.1", "NOERROR CNAME green.example. A 192.0.2.2"}
		require.Equal(t, expected, collectAnswers(writer, reader, "www.example.", cycle))
	})
}

func TestReferralAndSiblingGlueAreOneState(t *testing.T) {
	cycle := [][]string{
		{"delete child.example.", "add child.example. 60 NS ns.invalid.", "delete ns.host.example.", "add ns.host.example. 60 A 192.0.2.66"},
		{"delete child.example.", "add child.example. 60 NS ns.host.example.", "delete ns.host.example.", "add ns.host.example. 60 A 192.0.2.1"},
	}
	text := makeZone("example.", "child NS ns.host", "ns.host A 192.0.2.1")
	runBothWays(t, text, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		expected := []string{"NOERROR NS ns.host.example.", "NOERROR NS ns.host.example. A 192.0.2.1", "NOERROR NS ns.invalid."}
		actual := collectAnswers(writer, reader, "child.example.", cycle)
		require.Subset(t, expected, actual)
		require.Contains(t, actual, expected[1])
	})
}

// The name and the target are never absent together, although each is absent when it is read.
func TestChainEndsBeforeSecondAbsentStripe(t *testing.T) {
	runBothWays(t, makeSplitZone("*.co CNAME target", "target A 192.0.2.1"), func(_ *testing.T, writer *querytest.Process, reader *frontEnd) {
		nameKey, targetKey := writer.GetKey("host.co.example."), writer.GetKey("target.example.")
		reader.Store.ReadHook = func(key kv.Key) error {
			switch key {
			case nameKey:
				writer.Update("example.", "delete host.co.example.", "add target.example. 60 A 192.0.2.1")
			case targetKey:
				writer.Update("example.", "add host.co.example. 60 A 192.0.2.2", "delete target.example.")
			}
			writer.Coordinator.WaitForCleanups()
			return nil
		}
		reader.expect("host.co.example.", dns.TypeA, "NOERROR CNAME target.example.")
	})
}

func TestVersionAtNestedApexNeverDecreases(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		requireNoDecrease := func() {
			first, second := reader.resolve("child.example.", dns.TypeNS), reader.expect("child.example.", dns.TypeDS, "NOERROR DS 1")
			if first.version.IsZero() || !second.version.IsZero() && second.version.Compare(first.version) < 0 {
				t.Errorf("version of NS = %s, then of DS = %s, expected no decrease", first.version, second.version)
			}
		}
		writer.Import(makeZone("child.example."))
		requireNoDecrease()
		require.NoError(t, writer.Catalog.DeleteZone(t.Context(), catalogtest.ParseName(t, "child.example.")))
		requireNoDecrease()
	})
}

// The target is absent only while the wildcard does not point to it, so no state has a loop.
func TestWildcardLoopIsNotInvented(t *testing.T) {
	cycle := [][]string{
		{"delete *.example.", "add *.example. 60 A 192.0.2.2", "delete target.example."},
		{"delete *.example.", "add *.example. 60 CNAME target.example.", "add target.example. 60 A 192.0.2.1"},
	}
	runBothWays(t, makeZone("example.", "* CNAME target", "target A 192.0.2.1"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		expected := []string{"NOERROR A 192.0.2.2", "NOERROR CNAME target.example. A 192.0.2.1"}
		require.Equal(t, expected, collectAnswers(writer, reader, "host.example.", cycle))
	})
}

// The name and the target are never absent together, so no state has a loop, although the wildcard never changes.
func TestWildcardLoopNeedsBothAbsencesAtOnce(t *testing.T) {
	const loop = "NOERROR CNAME target.example. CNAME target.example."
	cycle := [][]string{
		{"delete target.example.", "add host.example. 60 A 192.0.2.2"},
		{"delete host.example.", "add target.example. 60 A 192.0.2.1"},
	}
	runBothWays(t, makeZone("example.", "* CNAME target", "target A 192.0.2.1"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		require.NotContains(t, collectAnswers(writer, reader, "host.example.", cycle), loop)
	})
	runBothWays(t, makeZone("example.", "* CNAME target"), func(_ *testing.T, _ *querytest.Process, reader *frontEnd) {
		reader.expect("host.example.", dns.TypeA, loop)
	})
}

// The lookups run between the writes of a transaction, and so meet its locks before and after the commit.
func TestLockedStripesTakeOneRound(t *testing.T) {
	writer := querytest.NewCluster(t, exampleZone)
	resolver := writer.NewProcess().NewResolver()
	var mutex sync.Mutex
	var observed []string
	writer.Store.WriteHook = func(kv.Write) kvtest.Fault {
		mutex.Lock()
		defer mutex.Unlock()
		answer, err := resolver.Resolve(t.Context(), makeQuestion(t, "child.example.", dns.TypeA), 1)
		if assert.NoError(t, err) {
			observed = append(observed, fmt.Sprint(describeAnswer(answer, nil).text, ", rounds: ", answer.RoundCount))
		}
		return kvtest.NoFault
	}
	writer.Update("example.", "delete child.example. NS", "add child.example. 60 NS www.example.", "add alias2.example. 60 A 192.0.2.2",
		"delete www.example.", "add www.example. 60 A 192.0.2.9")
	writer.Coordinator.WaitForCleanups()
	expected := []string{"NOERROR NS ns.host.example. A 192.0.2.53, rounds: 1", "NOERROR NS www.example. A 192.0.2.9, rounds: 1"}
	require.Equal(t, expected, slices.Compact(observed))
}

// A transaction deletes the name. It makes earlyCount writes before the lookup, and lateCount more just before the status is read.
// If the name still exists then, the wildcard changes first, so that its old address never answers for the name.
func checkLateStatus(t *testing.T, earlyCount, lateCount int) {
	const name, own, oldWildcard, newWildcard = "host.example.", "NOERROR A 192.0.2.1", "NOERROR A 192.0.2.66", "NOERROR A 192.0.2.9"
	writer := querytest.NewCluster(t, makeZone("example.", "* A 192.0.2.66", "host A 192.0.2.1"))
	reader, other := newResolverFrontEnd(t, writer.NewProcess()), newResolverFrontEnd(t, writer.NewProcess())
	permits := make(chan struct{}, 100)
	writer.Store.WriteHook = func(kv.Write) kvtest.Fault {
		<-permits
		return kvtest.NoFault
	}
	permitWrites := func(count int) {
		for range count {
			permits <- struct{}{}
		}
		synctest.Wait()
	}
	// The decision is in the shard of the first name, and releases no other.
	first, shardCount := "new.example.", writer.Catalog.GetState().ShardCount
	for writer.GetKey(first).Shard(shardCount) == writer.GetKey(name).Shard(shardCount) {
		first = "n" + first
	}
	go writer.TryUpdate("example.", "add "+first+" 60 A 192.0.2.2", "delete "+name)
	permitWrites(earlyCount)
	allowed := []string{other.resolve(name, dns.TypeA).text}
	reader.Store.ReadHook = func(key kv.Key) error {
		if key.Zone() == kv.TransactionZone && lateCount > 0 {
			if allowed[0] == own {
				other.Update("example.", "delete *.example.", "add *.example. 60 A 192.0.2.9")
				allowed = append(allowed, newWildcard)
			}
			permitWrites(lateCount)
			lateCount = 0
		}
		return nil
	}
	actual := reader.resolve(name, dns.TypeA).text
	require.Contains(t, allowed, actual, "%d writes before the lookup", earlyCount)
	require.Contains(t, []string{own, oldWildcard}, allowed[0])
	close(permits)
	time.Sleep(time.Minute) // The background work ends.
}

func TestStatusThatIsReadLateGivesOneState(t *testing.T) {
	for earlyCount := range 6 {
		for lateCount := range 6 {
			synctest.Test(t, func(t *testing.T) { checkLateStatus(t, earlyCount, lateCount) })
		}
	}
}

func TestSiblingGlueOfSeveralStripesIsOneState(t *testing.T) {
	var cycle [][]string
	for _, address := range []string{"192.0.2.2", "192.0.2.1"} {
		cycle = append(cycle, []string{
			"delete ns.first.example.", "add ns.first.example. 60 A " + address, "delete ns.second.example.", "add ns.second.example. 60 A " + address,
		})
	}
	text := makeZone("example.", "child NS ns.first", "child NS ns.second", "ns.first A 192.0.2.1", "ns.second A 192.0.2.1")
	runBothWays(t, text, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		answers := collectAnswers(writer, reader, "child.example.", cycle)
		for _, answer := range answers {
			require.False(t, strings.Contains(answer, "192.0.2.1") && strings.Contains(answer, "192.0.2.2"), answer)
		}
		require.Contains(t, strings.Join(answers, "\n"), "A 192.0.2.2 A 192.0.2.2")
	})
}
