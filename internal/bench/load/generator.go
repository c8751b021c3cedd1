package load

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/bench/verify"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// ratePerWorker is about half of what one thread can send.
	ratePerWorker = 80_000
	// outstandingPerWorker is the window of a closed loop that justifies another thread.
	outstandingPerWorker = 512
	// minUDPChannelCount gives a server with several SO_REUSEPORT sockets enough flows to spread.
	minUDPChannelCount = 8
	// readBackQueueLength bounds Generator.acknowledged. At capacity a name is not read back.
	readBackQueueLength = 8
	// setupTime separates the default start from the opening of the sockets.
	setupTime = 50 * time.Millisecond
	// finalCheckWindow is the number of lookups in flight during the final check.
	finalCheckWindow = 64
)

// Generator is one process's part of a run. Call Run, optionally CheckUpdatedNames, then Close.
type Generator struct {
	config Config
	// start is config.Start on the monotonic clock.
	start   time.Time
	history *verify.History
	// acknowledged holds the names of recently acknowledged updates.
	acknowledged chan uint32
	workers      []*worker
	// loops holds each worker's sending loop.
	loops []func(context.Context)

	// createdCount counts the names that this process has tried to create.
	createdCount atomic.Uint32
	// lastUpdateSentAt is an offset from start.
	lastUpdateSentAt atomic.Int64
	// keys holds the zone's DNSKEY records if config.IsDNSSECOK.
	keys                   atomic.Pointer[[]*dns.DNSKEY]
	verifiedSignatureCount atomic.Uint64

	exampleMutex  sync.Mutex
	wrongExamples []string
}

// NewGenerator validates config and opens the sockets.
func NewGenerator(config Config) (*Generator, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	g := &Generator{config: config, acknowledged: make(chan uint32, readBackQueueLength)}
	if config.IsDNSSECOK {
		if err := g.fetchKeysBeforeStart(); err != nil {
			return nil, err
		}
		config.IsDNSSECOK = len(*g.keys.Load()) > 0 || !config.AllowsUnsigned
	}
	now := time.Now()
	if config.Start.IsZero() {
		config.Start = now.Add(setupTime)
	}
	// A late generator still takes part. Its latencies count from the schedule, as after any stall.
	if lateness := now.Sub(config.Start); lateness >= config.GetDuration() {
		return nil, fmt.Errorf("start time %s is %v in the past", config.Start.Format(time.RFC3339), lateness)
	}
	// Run 0 is the master file.
	run := 1 + crc32.ChecksumIEEE(strconv.AppendInt(nil, config.Start.UnixNano(), 10))%registry.MaxStampField
	config.Zone = config.Zone.WithCreatedNames(run)
	writer := verify.Writer{Run: run, Index: config.GeneratorIndex, Count: config.GeneratorCount}
	g.config, g.start, g.history = config, now.Add(config.Start.Sub(now)), verify.NewHistory(config.Zone.Spec().NameCount, writer)
	err := g.loadHistory()
	for i := range config.Lookups {
		err = cmp.Or(err, g.addStream(&config.Lookups[i], func(int) protocol { return g.newLookupProtocol(g.newLookupSampler(&config.Lookups[i])) }))
	}
	if err = cmp.Or(err, g.addStream(&config.Updates, g.newUpdateProtocol)); err != nil {
		g.Close()
		return nil, err
	}
	return g, nil
}

func (g *Generator) addStream(stream *Stream, newProtocol func(workerNumber int) protocol) error {
	if len(stream.Schedule) == 0 {
		return nil
	}
	workerCount := cmp.Or(stream.WorkerCount, min(1+int(stream.Schedule.GetPeakRate()/ratePerWorker), runtime.GOMAXPROCS(0)))
	if stream.Outstanding > 0 {
		workerCount = min(cmp.Or(stream.WorkerCount, min(1+(stream.Outstanding-1)/outstandingPerWorker, runtime.GOMAXPROCS(0))), stream.Outstanding)
	}
	requestLimit, schedule := math.MaxInt, stream.Schedule
	if stream.Name == report.SeriesUpdates {
		// Each generator follows the schedule of the whole run; see updateSequence.
		schedule = schedule.multiplyRates(g.config.GeneratorCount)
		if g.config.UpdatePattern == HotName {
			requestLimit = registry.MaxStampField / workerCount
		}
	}
	for number := range workerCount {
		w, err := g.addWorker(stream, newProtocol(number), schedule.GetPeakRate()/float64(workerCount))
		if err != nil {
			return err
		}
		g.loops = append(g.loops, func(ctx context.Context) {
			if stream.Outstanding > 0 {
				w.runClosedLoop(ctx, (stream.Outstanding+number)/workerCount, stream.Schedule.GetDuration(), requestLimit)
			} else {
				w.runOpenLoop(ctx, schedule.listTimes(number, workerCount))
			}
			w.drain(ctx)
		})
	}
	return nil
}

// addWorker opens enough channels that no message ID is reused within the timeout at rate.
func (g *Generator) addWorker(stream *Stream, p protocol, rate float64) (*worker, error) {
	w := &worker{generator: g, stream: stream, protocol: p}
	w.recorder.series.Name = stream.Name
	g.workers = append(g.workers, w)
	channelCount := 1 + int(rate*g.config.Timeout.Seconds()/idCount)
	if stream.Transport == UDP {
		channelCount = max(channelCount, minUDPChannelCount)
	}
	for range channelCount {
		c := &channel{nextServer: len(w.channels) + len(g.workers)}
		var err error
		c.link, err = openLink(stream, g.config.Timeout, func(responses []response) { w.receiveResponses(c, responses) })
		if err != nil {
			return nil, fmt.Errorf("%s: %w", stream.Name, err)
		}
		w.channels = append(w.channels, c)
	}
	return w, nil
}

// Start returns the time at which the first request is scheduled.
func (g *Generator) Start() time.Time { return g.start }

func (g *Generator) readClock() time.Duration { return time.Since(g.start) }

func (g *Generator) findShard(name []byte) kv.ShardID {
	if g.config.FindShard == nil {
		return 0
	}
	return g.config.FindShard(name)
}

// Run sends all streams, and returns when every request has a response or has timed out.
func (g *Generator) Run(ctx context.Context) {
	// A loop keeps its processor during sleepThread, so one that had to share it would wait for up to 20 ms.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), len(g.loops)+1))
	var group sync.WaitGroup
	for _, loop := range g.loops {
		group.Go(func() { loop(ctx) })
	}
	group.Wait()
}

// listLookupServers returns the servers of the first lookup stream, or else those of the updates.
func (g *Generator) listLookupServers() []netip.AddrPort {
	if len(g.config.Lookups) > 0 {
		return g.config.Lookups[0].Servers
	}
	return g.config.Updates.Servers
}

// CheckUpdatedNames looks up each name that Run updated once more. It finds updates that were lost in the end.
func (g *Generator) CheckUpdatedNames(ctx context.Context) error {
	indexes := g.history.ListUpdatedNames()
	if len(indexes) == 0 {
		return nil
	}
	stream := &Stream{Name: report.SeriesFinalCheck, Transport: UDP, Servers: g.listLookupServers()}
	w, err := g.addWorker(stream, g.newLookupProtocol(func() (index uint32) {
		index, indexes = indexes[0], indexes[1:]
		return index
	}), 0)
	if err != nil {
		return err
	}
	w.recorder.origin = g.readClock()
	// The deadline bounds the check if the servers are down. Names that it skips count as lost.
	deadline := w.recorder.origin + g.config.GetDuration() + g.config.Timeout
	if g.config.FinalCheckTimeout > 0 {
		deadline = g.config.GetDuration() + g.config.FinalCheckTimeout
	}
	w.runClosedLoop(ctx, finalCheckWindow, deadline, len(indexes))
	for range indexes {
		w.skipRequest(w.recorder.origin)
	}
	w.drain(ctx)
	return nil
}

// Close closes the sockets.
func (g *Generator) Close() {
	for _, w := range g.workers {
		for _, c := range w.channels {
			c.link.close()
		}
	}
}

// Snapshot returns the timelines between two offsets from the start. It may be called during Run.
// A request that has no response yet counts as lost.
func (g *Generator) Snapshot(from, to time.Duration) *report.Result {
	result := &report.Result{}
	for _, w := range g.workers {
		w.mutex.Lock()
		result.AddSeries(w.recorder.series.Slice(from, to))
		w.mutex.Unlock()
	}
	return result
}

// BuildResult returns the measurements. Call it after Run and before Close.
func (g *Generator) BuildResult() *report.Result {
	result := &report.Result{Start: g.config.Start, Duration: g.config.GetDuration()}
	for _, w := range g.workers {
		w.mutex.Lock()
		series := w.recorder.series
		if g.config.FindShard == nil {
			series.Shards = nil
		}
		result.AddSeries(series)
		result.Generator.MaxSendDelay = max(result.Generator.MaxSendDelay, w.recorder.maxSendDelay)
		result.Generator.DropCount += w.recorder.skippedCount
		result.Unanswered.Add(w.recorder.unanswered)
		if lookups, isLookup := w.protocol.(*lookupProtocol); isLookup {
			result.Generator.SiblingReferralCount += lookups.checker.SiblingReferralCount
			result.Generator.MissingGlueCount += lookups.checker.MissingGlueCount
		}
		w.mutex.Unlock()
		for _, c := range w.channels {
			result.Generator.DropCount += c.link.getDropCount()
		}
	}
	result.Generator.VerifiedSignatureCount = g.verifiedSignatureCount.Load()
	g.exampleMutex.Lock()
	defer g.exampleMutex.Unlock()
	result.WrongExamples = slices.Clone(g.wrongExamples)
	return result
}

func (g *Generator) recordWrongExample(index uint32, receivedAt time.Duration, cause error, response []byte) {
	g.exampleMutex.Lock()
	defer g.exampleMutex.Unlock()
	if len(g.wrongExamples) == report.MaxExampleCount {
		return
	}
	content := fmt.Sprintf("%x", response)
	if message := new(dns.Msg); message.Unpack(response) == nil {
		content = strings.Join(strings.Fields(message.String()), " ")
	}
	g.wrongExamples = append(g.wrongExamples, fmt.Sprintf("%s at %v: %v; response: %s", g.config.Zone.FormatName(index), receivedAt, cause, content))
}
