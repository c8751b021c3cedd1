package query_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

func TestLateGlueIsLeftOut(t *testing.T) {
	process := querytest.NewCluster(t, exampleZone).NewProcess()
	glueKey, release := process.GetKey("host.example."), make(chan struct{})
	process.Store.ReadHook = func(key kv.Key) error {
		if key == glueKey {
			<-release
		}
		return nil
	}
	reader := newDriverFrontEnd(t, process)
	reader.expect("child.example.", dns.TypeA, "NOERROR NS ns.host.example.")
	// The late read completes while its memory serves other lookups.
	close(release)
	for range 100 {
		reader.expect("www.example.", dns.TypeA, "NOERROR A 192.0.2.1")
	}
}

// memoryLoop completes its reads from a map in Unlock, without allocating. As in a readclient.ReadLoop, a
// value is valid only during Complete.
type memoryLoop struct {
	sync.Mutex
	handler   readclient.Handler
	results   map[kv.Key]kv.ReadResult
	isFull    bool
	started   []startedRead
	result    readclient.Result
	buffer    []byte
	readCount int
}

type startedRead struct {
	key   kv.Key
	token uint64
	hint  []byte
}

func (l *memoryLoop) StartWithHint(key kv.Key, token uint64) bool {
	if !l.isFull {
		l.readCount++
		l.started = append(l.started, startedRead{key, token, kv.GetHint(l.results[key].Value)})
	}
	return !l.isFull
}

func (*memoryLoop) GetSequence() quorumread.Sequence { return 1 }

func (l *memoryLoop) Unlock() {
	for len(l.started) > 0 {
		read := l.started[len(l.started)-1]
		l.started, l.result.ReadResult = l.started[:len(l.started)-1], l.results[read.key]
		l.buffer = append(l.buffer[:0], l.result.Value...)
		l.result.Value, l.result.StableAt = l.buffer, 1
		if read.hint != nil {
			l.handler.(readclient.HintHandler).HandleHint(read.token, read.hint)
		}
		l.handler.Complete(read.token, &l.result)
		clear(l.buffer)
	}
	l.handler.Flush()
	l.Mutex.Unlock()
}

func (*memoryLoop) ScheduleFlush(time.Duration) {}
func (*memoryLoop) Watch(udp.Pollable, func() bool) (func(), error) {
	return nil, errors.ErrUnsupported
}
func (*memoryLoop) Close() {}

type countingSink struct {
	answerCount int
	lastErr     error
}

func (s *countingSink) Respond(_ *struct{}, _ *query.Answer, err error) {
	if s.lastErr = err; err == nil {
		s.answerCount++
	}
}

func (*countingSink) Flush() {}

func newMemoryDriver(t testing.TB, zoneText string) (resolve func(query.Question), loop *memoryLoop, sink *countingSink) {
	return copyToMemoryDriver(t, querytest.NewCluster(t, zoneText))
}

func copyToMemoryDriver(t testing.TB, process *querytest.Process) (resolve func(query.Question), loop *memoryLoop, sink *countingSink) {
	loop, sink = &memoryLoop{results: map[kv.Key]kv.ReadResult{}}, new(countingSink)
	for _, item := range process.Store.ListItems(process.GetKey("example.").Zone()) {
		loop.results[item.Key] = kv.ReadResult{Value: kv.AddHint(item.Value, update.MakeHint), Version: 1}
	}
	cluster := process.GetCluster()
	cluster.NewReadLoop = func(handler readclient.Handler) (query.ReadLoop, error) {
		loop.handler = handler
		return loop, nil
	}
	driver, err := query.NewDriver(cluster, sink)
	require.NoError(t, err)
	return func(question query.Question) {
		driver.RunBatch(func() { driver.Start(question, &struct{}{}, admitAll) })
	}, loop, sink
}

func TestLookupsDoNotAllocate(t *testing.T) {
	for _, zoneText := range []string{exampleZone, exampleZone + "* A 192.0.2.9\n"} {
		resolve, _, sink := newMemoryDriver(t, zoneText)
		for _, name := range []string{"www.example.", "absent.example.", "alias.example.", "child.example.", "www.invalid."} {
			question := makeQuestion(t, name, dns.TypeA)
			sink.answerCount = 0
			if count := testing.AllocsPerRun(1000, func() { resolve(question) }); count != 0 || sink.answerCount != 1001 {
				t.Errorf("%s: %v allocations and %d answers, expected 0 and 1001", name, count, sink.answerCount)
			}
		}
	}
}

func TestSignedLookupsDoNotAllocate(t *testing.T) {
	for _, denial := range []dnssec.Denial{dnssec.NSEC3OptOut, dnssec.NSEC} {
		process := querytest.NewCluster(t, exampleZone+"insecure NS ns.invalid.\n")
		process.Sign("example.", denial)
		resolve, _, sink := copyToMemoryDriver(t, process)
		for _, name := range []string{"www.example.", "absent.example.", "child.example.", "insecure.example.", "longer-than-its-own-nsec3-hash.example."} {
			question := makeQuestion(t, name, dns.TypeA)
			question.IsDNSSECOK, sink.answerCount = true, 0
			if count := testing.AllocsPerRun(1000, func() { resolve(question) }); count != 0 || sink.answerCount != 1001 {
				t.Errorf("%s with %s: %v allocations and %d answers, expected 0 and 1001", name, denial, count, sink.answerCount)
			}
		}
	}
}

func TestParallelReadsKeepTheirValues(t *testing.T) {
	resolve, _, sink := newMemoryDriver(t, exampleZone+"pair NS ns.host\npair NS www\n")
	resolve(makeQuestion(t, "pair.example.", dns.TypeA))
	require.NoError(t, sink.lastErr)
	require.Equal(t, 1, sink.answerCount)
}

func TestFullLoopFailsTheLookup(t *testing.T) {
	resolve, loop, sink := newMemoryDriver(t, exampleZone)
	loop.isFull = true
	if resolve(makeQuestion(t, "www.example.", dns.TypeA)); !errors.Is(sink.lastErr, kv.ErrOverloaded) {
		t.Errorf("error = %v, expected ErrOverloaded", sink.lastErr)
	}
}

func BenchmarkDriver(b *testing.B) {
	for _, name := range []string{"www.example.", "absent.example.", "alias.example.", "child.example."} {
		b.Run(name, func(b *testing.B) {
			resolve, _, _ := newMemoryDriver(b, exampleZone)
			question := makeQuestion(b, name, dns.TypeA)
			for b.Loop() {
				resolve(question)
			}
		})
	}
}

// hintingHandler delivers the hint of each result before the result.
type hintingHandler struct{ readclient.Handler }

func (h hintingHandler) Complete(token uint64, result *readclient.Result) {
	if hint := update.MakeHint(result.Value); len(hint) > 0 {
		h.Handler.(readclient.HintHandler).HandleHint(token, hint)
	}
	h.Handler.Complete(token, result)
}

// The primary of the apex is unavailable, and a transaction has locked its absent mirrors. The status record arrives
// while the lookup fetches a newer catalog. The lookup must then fail, instead of treating the apex as empty.
func TestBlockingStepKeepsReadError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer := querytest.NewCluster(t, wildcardZone)
		apexKey, nameKey := writer.GetKey("example."), writer.GetKey("absent.example.")
		readers := make(chan *frontEnd, 32)
		for range cap(readers) {
			process := writer.NewProcess()
			process.Store.ReadHook = func(key kv.Key) error {
				switch {
				case key == apexKey:
					return kv.ErrNoQuorum
				case key == nameKey:
					time.Sleep(time.Millisecond)
				case key.Zone() == kv.TransactionZone:
					time.Sleep(2 * time.Millisecond)
				case key.Zone() == kv.CatalogZone:
					time.Sleep(3 * time.Millisecond)
				}
				return nil
			}
			cluster := process.GetCluster()
			cluster.NewReadLoop = func(handler readclient.Handler) (query.ReadLoop, error) {
				return process.GetCluster().NewReadLoop(hintingHandler{handler})
			}
			readers <- newClusterFrontEnd(t, process, cluster)
		}
		writer.Import(makeZone("other."))
		writer.Store.WriteHook = func(kv.Write) kvtest.Fault {
			if actual := (<-readers).resolve("absent.example.", dns.TypeA); actual.err == nil {
				assert.Contains(t, []string{"NOERROR A 192.0.2.9", "NOERROR A 192.0.2.9 A 192.0.2.10"}, actual.text)
			}
			return kvtest.NoFault
		}
		writer.Update("example.", "add *.example. 300 A 192.0.2.10")
		time.Sleep(time.Minute) // The background work ends.
		require.Less(t, len(readers), cap(readers))
	})
}

// listRegistryLines returns count delegations with a DS record, and as many without.
func listRegistryLines(count int) (lines []string) {
	for index := range count {
		lines = append(lines, fmt.Sprintf("insecure%d NS ns1.provider.invalid.\ninsecure%[1]d NS ns2.provider.invalid.", index),
			fmt.Sprintf("secure%d NS ns1.provider.invalid.\nsecure%[1]d DS 1 13 2 %064[1]d", index))
	}
	return lines
}

// BenchmarkSignedDriver cycles through distinct names of an opt-out zone.
func BenchmarkSignedDriver(b *testing.B) {
	const nameCount = 1000
	process := querytest.NewCluster(b, makeZone("example.", listRegistryLines(nameCount)...))
	process.Sign("example.", dnssec.NSEC3OptOut)
	for _, prefix := range []string{"secure", "insecure", "absent"} {
		b.Run(prefix, func(b *testing.B) {
			resolve, _, _ := copyToMemoryDriver(b, process)
			var questions [nameCount]query.Question
			for index := range questions {
				questions[index] = makeQuestion(b, fmt.Sprint(prefix, index, ".example."), dns.TypeA)
				questions[index].IsDNSSECOK, questions[index].SizeLimit = true, 1232
			}
			for index := 0; b.Loop(); index++ {
				resolve(questions[index%nameCount])
			}
		})
	}
}

func TestDenialReadsOneStripeAndOnePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The background work ends.
		process := querytest.NewCluster(t, makeZone("example.", listRegistryLines(100)...))
		process.Sign("example.", dnssec.NSEC3OptOut)
		resolve, loop, _ := copyToMemoryDriver(t, process)
		question := makeQuestion(t, "absent1.example.", dns.TypeA)
		question.IsDNSSECOK = true
		countReads := func(delay time.Duration, lookupCount int) int {
			time.Sleep(delay)
			resolve(question) // It reads the shared values.
			loop.readCount = 0
			for range lookupCount {
				resolve(question)
			}
			return loop.readCount
		}
		require.Equal(t, 2000, countReads(0, 1000))
		require.Equal(t, 200, countReads(time.Second, 100))
	})
}
