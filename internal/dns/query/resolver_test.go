package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func makeZone(origin string, records ...string) string {
	return fmt.Sprintf("$ORIGIN %s\n$TTL 300\n@ SOA ns.invalid. hostmaster 1 7200 3600 1209600 60\n@ NS ns.invalid.\n%s\n",
		origin, strings.Join(records, "\n"))
}

var exampleZone = makeZone("example.", "www A 192.0.2.1", "alias CNAME www", "child NS ns.host", "child DS 1 13 2 "+strings.Repeat("ab", 32), "ns.host A 192.0.2.53")

func makeQuestion(t testing.TB, name string, recordType uint16) query.Question {
	start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, []byte(catalogtest.ParseName(t, name)), recordType, dns.ClassINET)
	return query.Question{Start: start, SizeLimit: 1232}
}

// outcome is an answer as text: the RCODE, then the type and data of each record but SOA.
type outcome struct {
	text    string
	version dnswire.Version
	err     error
}

func describeAnswer(answer *query.Answer, err error) outcome {
	var message dns.Msg
	if err == nil {
		err = message.Unpack(answer.Message)
	}
	if err != nil {
		return outcome{err: err}
	}
	return outcome{text: describeMessage(&message), version: answer.Version}
}

func describeMessage(message *dns.Msg) string {
	words := []string{dns.RcodeToString[message.Rcode]}
	for _, record := range slices.Concat(message.Answer, message.Ns, message.Extra) {
		if fields := strings.Fields(record.String()); fields[3] != "SOA" {
			words = append(words, fields[3], fields[4])
		}
	}
	return strings.Join(words, " ")
}

// frontEnd resolves through a Resolver or a Driver.
type frontEnd struct {
	*querytest.Process
	t       *testing.T
	resolve func(name string, recordType uint16) outcome
}

type channelSink struct{}

func (channelSink) Respond(results *chan outcome, answer *query.Answer, err error) {
	*results <- describeAnswer(answer, err)
}

func (channelSink) Flush() {}

func admitAll(query.Target) bool { return true }

func newDriverFrontEnd(t *testing.T, process *querytest.Process) *frontEnd {
	return newClusterFrontEnd(t, process, process.GetCluster())
}

func newClusterFrontEnd(t *testing.T, process *querytest.Process, cluster query.Cluster) *frontEnd {
	driver, err := query.NewDriver(cluster, channelSink{})
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	return &frontEnd{process, t, func(name string, recordType uint16) outcome {
		results := make(chan outcome, 1)
		driver.RunBatch(func() { driver.Start(makeQuestion(t, name, recordType), &results, admitAll) })
		return <-results
	}}
}

func newResolverFrontEnd(t *testing.T, process *querytest.Process) *frontEnd {
	resolver := process.NewResolver()
	return &frontEnd{process, t, func(name string, recordType uint16) outcome {
		return describeAnswer(resolver.Resolve(t.Context(), makeQuestion(t, name, recordType), 1))
	}}
}

// runBothWays runs test with a writer and a separate front end, once for each way of driving lookups. A driver leaves out
// sibling glue whose read is slow. Both runs are in virtual time, where a busy machine cannot cause that.
func runBothWays(t *testing.T, zoneText string, test func(t *testing.T, writer *querytest.Process, reader *frontEnd)) {
	for name, newFrontEnd := range map[string]func(*testing.T, *querytest.Process) *frontEnd{
		"resolver": newResolverFrontEnd, "driver": newDriverFrontEnd,
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				writer := querytest.NewCluster(t, zoneText)
				test(t, writer, newFrontEnd(t, writer.NewProcess()))
				time.Sleep(time.Minute) // The background work ends.
			})
		})
	}
}

func (f *frontEnd) expect(name string, recordType uint16, expected string) outcome {
	f.t.Helper()
	actual := f.resolve(name, recordType)
	if actual.err != nil || actual.text != expected {
		f.t.Fatalf("%s %s = %q, %v, expected %q", name, dns.Type(recordType), actual.text, actual.err, expected)
	}
	return actual
}

func (f *frontEnd) expectReadCount(name, expected string, expectedCount int64) {
	f.t.Helper()
	// The first negative answer of each second also reads the zone's serial.
	second := time.Now().Unix()
	if expected == "NXDOMAIN" {
		f.expect("serial.example.", dns.TypeA, expected)
	}
	before := f.Store.ReadCalls.Load()
	f.expect(name, dns.TypeA, expected)
	mayReadSerial := expected == "NXDOMAIN" && time.Now().Unix() != second
	if actual := f.Store.ReadCalls.Load() - before; actual != expectedCount && (!mayReadSerial || actual != expectedCount+1) {
		f.t.Errorf("%s took %d reads, expected %d", name, actual, expectedCount)
	}
}

func TestReadCounts(t *testing.T) {
	runBothWays(t, exampleZone, func(_ *testing.T, _ *querytest.Process, reader *frontEnd) {
		reader.expectReadCount("www.example.", "NOERROR A 192.0.2.1", 1)
		reader.expectReadCount("absent.example.", "NXDOMAIN", 1)
		reader.expectReadCount("www.invalid.", "REFUSED", 1)
		reader.expectReadCount("alias.example.", "NOERROR CNAME www.example. A 192.0.2.1", 2)
	})
	runBothWays(t, wildcardZone, func(_ *testing.T, _ *querytest.Process, reader *frontEnd) {
		reader.expectReadCount("first.example.", "NOERROR A 192.0.2.9", 2)
		reader.expectReadCount("second.example.", "NOERROR A 192.0.2.9", 2)
		reader.expectReadCount("www.example.", "NOERROR A 192.0.2.1", 2)
	})
}

var wildcardZone = makeZone("example.", "* A 192.0.2.9", "www A 192.0.2.1")

// Without a stable index, further reads validate every answer from several stripes.
func TestReadCountsWithoutStableIndex(t *testing.T) {
	runBothWays(t, exampleZone, func(_ *testing.T, _ *querytest.Process, reader *frontEnd) {
		reader.LacksStableIndex = true
		reader.expectReadCount("www.example.", "NOERROR A 192.0.2.1", 1)
		reader.expectReadCount("alias.example.", "NOERROR CNAME www.example. A 192.0.2.1", 3)
		reader.expectReadCount("alias.example.", "NOERROR CNAME www.example. A 192.0.2.1", 2)
	})
	runBothWays(t, wildcardZone, func(_ *testing.T, _ *querytest.Process, reader *frontEnd) {
		reader.LacksStableIndex = true
		reader.expectReadCount("first.example.", "NOERROR A 192.0.2.9", 5)
		reader.expectReadCount("second.example.", "NOERROR A 192.0.2.9", 3)
		reader.expectReadCount("www.example.", "NOERROR A 192.0.2.1", 3)
	})
}

func TestNoAnswerWithoutQuorum(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, _ *querytest.Process, reader *frontEnd) {
		reader.expect("www.example.", dns.TypeA, "NOERROR A 192.0.2.1")
		reader.Store.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum }
		for _, name := range []string{"www.example.", "absent.example.", "www.invalid."} {
			if actual := reader.resolve(name, dns.TypeA); !errors.Is(actual.err, kv.ErrNoQuorum) {
				t.Errorf("%s = %+v, expected ErrNoQuorum", name, actual)
			}
		}
	})
}

func TestStaleCatalogIsRefreshed(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		first := reader.expect("www.example.", dns.TypeA, "NOERROR A 192.0.2.1")
		writer.Import(makeZone("other.", "www A 192.0.2.2"))
		reader.expect("www.other.", dns.TypeA, "NOERROR A 192.0.2.2")
		writer.Update("example.", "add *.example. 60 A 192.0.2.9")
		reader.expect("absent.example.", dns.TypeA, "NOERROR A 192.0.2.9")
		writer.Import(makeZone("example.", "www A 192.0.2.3"))
		if second := reader.expect("www.example.", dns.TypeA, "NOERROR A 192.0.2.3"); second.version.Compare(first.version) <= 0 {
			t.Errorf("version after the import = %s, expected above %s", second.version, first.version)
		}
		require.NoError(t, writer.Catalog.DeleteZone(t.Context(), catalogtest.ParseName(t, "example.")))
		reader.expect("www.example.", dns.TypeA, "REFUSED")
	})
}

// The commit of a deletion is not published, so only the catalog itself shows it.
func TestPendingChangeIsConfirmed(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		var once sync.Once
		var isPublishingCommit bool
		apex := catalogtest.ParseName(t, "example.")
		writer.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind != kv.WritePublish {
				return kvtest.NoFault
			}
			once.Do(func() { reader.Catalog.GetCache().Install(writer.Catalog.GetState()) })
			if isPublishingCommit = writer.Catalog.GetState().FindZone(apex) == nil; isPublishingCommit {
				return kvtest.LoseRequest
			}
			reader.expect("www.example.", dns.TypeA, "NOERROR A 192.0.2.1")
			return kvtest.NoFault
		}
		_ = writer.Catalog.DeleteZone(t.Context(), apex) // The lost publication may fail it after the commit.
		if writer.Catalog.GetState().FindZone(apex) != nil || reader.Catalog.GetState().FindPendingChange(apex) == nil {
			t.Fatal("expected a committed deletion that the reader knows as pending")
		}
		reader.expect("www.example.", dns.TypeA, "REFUSED")
	})
}

func TestParentAnswersDS(t *testing.T) {
	runBothWays(t, exampleZone, func(_ *testing.T, writer *querytest.Process, reader *frontEnd) {
		writer.Import(makeZone("child.example.", "@ A 192.0.2.7"))
		reader.expect("child.example.", dns.TypeDS, "NOERROR DS 1")
		reader.expect("child.example.", dns.TypeA, "NOERROR A 192.0.2.7")
		reader.expect("example.", dns.TypeDS, "NOERROR")
	})
}

func TestVersions(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		before := reader.expect("www.example.", dns.TypeA, "NOERROR A 192.0.2.1").version
		writer.Update("example.", "add www.example. 60 TXT text")
		if after := reader.expect("www.example.", dns.TypeAAAA, "NOERROR").version; before.IsZero() || after.Compare(before) <= 0 {
			t.Errorf("versions = %s then %s, expected them to rise", before, after)
		}
		if version := reader.expect("absent.www.example.", dns.TypeA, "NXDOMAIN").version; !version.IsZero() {
			t.Errorf("NXDOMAIN has version %s, expected none", version)
		}
	})
}

func TestSiblingGlueIsOptional(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, _ *querytest.Process, reader *frontEnd) {
		// A driver leaves the glue out whenever the test is descheduled for a few milliseconds.
		const withGlue, attemptCount = "NOERROR NS ns.host.example. A 192.0.2.53", 100
		for attempt := 1; reader.resolve("child.example.", dns.TypeA).text != withGlue; attempt++ {
			if attempt == attemptCount {
				t.Fatalf("no referral in %d was %q", attemptCount, withGlue)
			}
		}
		glueKey := reader.GetKey("host.example.")
		failing := reader.NewProcess()
		failing.Store.ReadHook = func(key kv.Key) error {
			if key == glueKey {
				return kv.ErrNoQuorum
			}
			return nil
		}
		resolver := failing.NewResolver()
		if actual := describeAnswer(resolver.Resolve(t.Context(), makeQuestion(t, "child.example.", dns.TypeA), 0)); actual.text != "NOERROR NS ns.host.example." {
			t.Errorf("referral without a quorum for its glue = %+v", actual)
		}
		newDriverFrontEnd(t, failing).expect("child.example.", dns.TypeA, "NOERROR NS ns.host.example.")
	})
}

func TestIntentsAreResolved(t *testing.T) {
	runBothWays(t, exampleZone, func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		var mutex sync.Mutex
		var observed []string
		// Only a name outside the shard of the decision is still locked after the commit.
		added, shardCount := "new.example.", writer.Catalog.GetState().ShardCount
		for writer.GetKey(added).Shard(shardCount) == writer.GetKey("www.example.").Shard(shardCount) {
			added = "n" + added
		}
		writer.Store.WriteHook = func(kv.Write) kvtest.Fault {
			mutex.Lock()
			defer mutex.Unlock()
			observed = append(observed, reader.resolve("www.example.", dns.TypeA).text+", "+reader.resolve(added, dns.TypeA).text)
			return kvtest.NoFault
		}
		writer.Update("example.", "delete www.example.", "add "+added+" 60 A 192.0.2.2")
		writer.Coordinator.WaitForCleanups()
		expected := []string{"NOERROR A 192.0.2.1, NXDOMAIN", "NXDOMAIN, NOERROR A 192.0.2.2"}
		if actual := slices.Compact(observed); !slices.Equal(actual, expected) {
			t.Errorf("states during the update = %q, expected %q", actual, expected)
		}
	})
}

// The writer cycles through states in which the name or the wildcard always exists, and in which the
// wildcard has the value 192.0.2.66 only while the name hides it. It advances between any two reads.
func TestAnchorAndNameAreReadAtOneInstant(t *testing.T) {
	cycle := [][]string{
		{"add host.example. 60 A 192.0.2.1"},
		{"delete *.example."},
		{"add *.example. 60 A 192.0.2.66"},
		{"delete *.example.", "add *.example. 60 A 192.0.2.9"},
		{"delete host.example."},
	}
	runBothWays(t, makeZone("example.", "* A 192.0.2.9"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		random, position := rand.New(rand.NewPCG(1, 2)), 0
		// The driver reads concurrently, and the updates must keep their order.
		updateSlot := make(chan struct{}, 1)
		reader.Store.ReadHook = func(key kv.Key) error {
			updateSlot <- struct{}{}
			defer func() { <-updateSlot }()
			for range random.IntN(2) * random.IntN(len(cycle)+1) {
				if key.Zone() != kv.CatalogZone {
					writer.Update("example.", cycle[position%len(cycle)]...)
					position++
				}
			}
			return nil
		}
		counts := map[string]int{}
		for range 1000 {
			counts[reader.resolve("host.example.", dns.TypeA).text]++
		}
		if len(counts) != 2 || counts["NOERROR A 192.0.2.1"] == 0 || counts["NOERROR A 192.0.2.9"] == 0 {
			t.Errorf("answers = %v, expected only the name's address and the visible wildcard", counts)
		}
	})
}

// makeSplitZone returns a zone in which co.example. is large enough to be a split point.
func makeSplitZone(records ...string) string {
	for index := range 500 {
		records = append(records, fmt.Sprintf("name%d.co A 192.0.2.1", index))
	}
	return makeZone("example.", records...)
}

func TestFlaggedSplitPointWithoutRecords(t *testing.T) {
	runBothWays(t, makeSplitZone("* A 192.0.2.8"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		apex, splitPoint := catalogtest.ParseName(t, "example."), catalogtest.ParseName(t, "co.example.")
		if _, isSplitPoint := writer.Catalog.GetState().FindZone(apex).Layout.SplitPoints[string(splitPoint)]; !isSplitPoint {
			t.Fatal("co.example. is not a split point")
		}
		reader.expect("absent.co.example.", dns.TypeA, "NXDOMAIN")
		writer.Update("example.", "add *.co.example. 60 A 192.0.2.9")
		reader.expect("absent.co.example.", dns.TypeA, "NOERROR A 192.0.2.9")
		writer.Update("example.", "delete *.co.example.")
		reader.expect("absent.co.example.", dns.TypeA, "NXDOMAIN")
		reader.expect("co.example.", dns.TypeA, "NOERROR")
	})
}

// The name or the wildcard exists at every instant, yet each read finds its own stripe empty.
func TestEmptiedSplitPointIsNotMistakenForUnchanged(t *testing.T) {
	runBothWays(t, makeSplitZone("*.co A 192.0.2.9"), func(_ *testing.T, writer *querytest.Process, reader *frontEnd) {
		splitPointKey, nameKey, changeCount := writer.GetKey("co.example."), writer.GetKey("host.co.example."), 0
		// The driver reads concurrently, and interleaved updates could delete both the name and the wildcard.
		var mutex sync.Mutex
		reader.Store.ReadHook = func(key kv.Key) error {
			mutex.Lock()
			defer mutex.Unlock()
			switch changeCount++; {
			case changeCount > 10:
			case key == nameKey:
				writer.Update("example.", "add *.co.example. 60 A 192.0.2.9")
				writer.Update("example.", "delete host.co.example.")
			case key == splitPointKey:
				writer.Update("example.", "add host.co.example. 60 A 192.0.2.9")
				writer.Update("example.", "delete *.co.example.")
			}
			return nil
		}
		reader.expect("host.co.example.", dns.TypeA, "NOERROR A 192.0.2.9")
	})
}
