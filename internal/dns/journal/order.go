package journal

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// Instant numbers a moment at which the reader knows the state of every journal. An update whose events
// precede it had begun by then, and every other update was acknowledged afterwards. So if one update was
// acknowledged before another began, its Instant is not the later one. No clock takes part in this.
//
// There are two ways to find such a moment:
//
//   - The reader makes two passes over the counters. For each zone in which the second pass finds no new
//     update, the moment is between them. This costs the writers nothing, but fails in a busy zone.
//   - The reader pauses every shard, ends the period of an arbiter, and resumes them (kv.NewArbitratedPause). A write that
//     arrives meanwhile waits for one round trip to the arbiter.
type Instant uint64

const (
	// noInstant sorts an event without an Instant after all others.
	noInstant Instant = math.MaxUint64

	// eventOverhead is about the size of an event without its values.
	eventOverhead = 32
	// maxPassesPerPause is enough for the transactions that commit just before a pause to release their locks.
	maxPassesPerPause = 3
	// slowPassDuration is the duration of a pass from which the next pause begins beside the remaining reads.
	slowPassDuration = 50 * time.Millisecond
	// minPauseTimeout is how long the other shards wait for a slow leader, if the last pause was short.
	minPauseTimeout = 50 * time.Millisecond
	// Each pause costs a log entry in every shard, so pauseIntervalPerShard allows about 2,000 such entries a second.
	pauseIntervalPerShard = 500 * time.Microsecond
	minPauseInterval      = 200 * time.Millisecond
	maxPauseInterval      = 2 * time.Second
	// Each change of a leader fails a pause, so the interval doubles only with each failure in a row beyond toleratedFailureCount.
	// That bounds the share of the time in which writes wait for an arbiter that does not answer.
	toleratedFailureCount = 2
	maxIntervalDoublings  = 4
	// A backlog needs little memory. It may have backlogLimitFactor times Journals.MaxBytes, unless
	// reading it takes over maxBacklogReadDuration: one round must read it again, and store it.
	backlogLimitFactor     = 16
	maxBacklogReadDuration = 2 * time.Minute
)

// Orderer reads the journals, and assigns an Instant to each event. It is not safe for concurrent use.
type Orderer struct {
	// Now spaces the pauses, and so affects only liveness.
	Now func() time.Time
	// OnPause, unless nil, is called after each pause.
	OnPause func(hasSucceeded bool)
	// OnResumption, unless nil, receives the time that the slowest shard took for the log entry that ends a pause.
	OnResumption func(duration time.Duration)
	// StartTask, unless nil, runs a task that may outlast the call of ReadEvents.
	StartTask func(task func(context.Context))

	lastInstant Instant
	// batchSize, unless 0, is that of the next pass's first read of records. It follows their number and size in the last pass.
	batchSize int
	// backlogReadDuration is the time that was spent on reading the held summaries.
	backlogReadDuration time.Duration
	// nextPause, unless nil, receives the result of a pauseShards in such a task, which owns the following fields until then.
	nextPause chan []kv.Index
	// The last pause began at pausedAt, and the last leader answered after pauseDuration.
	pausedAt      time.Time
	pauseDuration time.Duration
	// failureCount counts the failed pauses since the last success.
	failureCount int
	// timeoutMargin is added to the next timeout. It grows with each failed pause, and shrinks with each other.
	timeoutMargin time.Duration
	// arbiter was last found at the leader of the shard after arbiterOffset. Each failed pause tries the next shard.
	arbiter       kv.Arbiter
	arbiterOffset int
}

// Reading is the result of Orderer.ReadEvents.
type Reading struct {
	// Events is sorted by CompareEvents. Beyond Journals.MaxMemory it has summaries; see IsSummary.
	Events []Event
	// Ends is the result of the last pass over the counters, and PreviousEnds that of the pass before it.
	Ends, PreviousEnds []uint64
}

// ReadEvents returns held, which an earlier call has returned, together with the events from starts on.
func (o *Orderer) ReadEvents(ctx context.Context, journals Journals, starts []uint64, held []Event) (reading Reading, err error) {
	unorderedBytes := 0
	for index := range held {
		if event := &held[index]; event.Instant == 0 || IsSummary(*event) {
			unorderedBytes += event.GetBacklogSize()
		}
	}
	if !slices.ContainsFunc(held, IsSummary) {
		o.backlogReadDuration = 0
	}
	if err := o.checkBacklog(&journals, unorderedBytes); err != nil {
		return Reading{}, err
	}
	if err := o.markFinished(ctx, journals, held); err != nil {
		return Reading{}, err
	}
	pausedIndexes := o.getPausedIndexes(ctx, journals, held)
	// The changes of a transaction that commits just before a pause follow the first pass.
	needsSecondPass := pausedIndexes == nil || slices.ContainsFunc(held, func(event Event) bool { return event.Kind == Commit })
	reading = Reading{Events: held, Ends: starts}
	for passCount := 1; ; passCount++ {
		starts, startedAt := reading.Ends, o.Now()
		counters, err := reading.readCounters(ctx, journals)
		if err == nil && pausedIndexes != nil && o.Now().Sub(startedAt) >= slowPassDuration {
			o.startNextPause(journals)
		}
		if err == nil && needsSecondPass && !slices.Equal(reading.Ends, starts) {
			counters, err = reading.readCounters(ctx, journals)
		}
		if needsSecondPass = false; err == nil {
			err = o.addEvents(ctx, &reading, journals, starts, counters, &unorderedBytes)
		}
		if err != nil {
			return Reading{}, err
		}
		o.assignInstants(&reading, pausedIndexes)
		if pausedIndexes == nil || passCount == maxPassesPerPause || len(listIncomplete(reading.Events, noInstant)) == 0 {
			return reading, nil
		}
	}
}

// checkBacklog returns ErrBacklog if one round cannot publish a backlog of size bytes.
func (o *Orderer) checkBacklog(journals *Journals, size int) error {
	limit := journals.MaxBytes
	if o.backlogReadDuration < maxBacklogReadDuration {
		limit *= backlogLimitFactor
	}
	if size > limit {
		return fmt.Errorf("%d bytes wait for a serial, limit %d: %w", size, limit, ErrBacklog)
	}
	return nil
}

// NeedsPause reports whether ReadEvents would use a pause of the shards.
func (o *Orderer) NeedsPause(journals Journals, held []Event) bool {
	return slices.ContainsFunc(held, func(event Event) bool { return event.Instant == 0 }) && (o.nextPause != nil || o.isPauseDue(&journals))
}

// getPausedIndexes returns the result of pauseShards, or nil if held needs no pause.
func (o *Orderer) getPausedIndexes(ctx context.Context, journals Journals, held []Event) (indexes []kv.Index) {
	needsPause := o.NeedsPause(journals, held)
	if o.nextPause != nil {
		indexes, o.nextPause = <-o.nextPause, nil
	} else if needsPause {
		indexes = o.pauseWithRetries(ctx, &journals)
	}
	// A new generation holds no events, and its shards may have lower indexes than at the pause.
	if !needsPause {
		return nil
	}
	return indexes
}

// startNextPause may begin a pause for the next ReadEvents. An Instant needs only a pass that follows its pause, however much later.
func (o *Orderer) startNextPause(journals Journals) {
	if o.StartTask == nil || o.nextPause != nil || o.Now().Sub(o.pausedAt).Abs() < o.getPauseInterval(&journals) {
		return
	}
	result := make(chan []kv.Index, 1)
	o.nextPause = result
	o.StartTask(func(ctx context.Context) { result <- o.pauseWithRetries(ctx, &journals) })
}

// readCounters makes one pass over the counters.
func (r *Reading) readCounters(ctx context.Context, journals Journals) (counters []kv.ReadResult, err error) {
	r.PreviousEnds = r.Ends
	r.Ends, counters, err = journals.readCounters(ctx)
	return counters, err
}

// addEvents adds to r the events from starts up to r.Ends, and their size to *backlogSize.
func (o *Orderer) addEvents(ctx context.Context, r *Reading, journals Journals, starts []uint64, counters []kv.ReadResult, backlogSize *int) error {
	r.Events = slices.Clone(r.Events) // The caller keeps its events after an error.
	size := 0
	for _, event := range r.Events {
		if !IsSummary(event) {
			size += event.GetMemorySize()
		}
	}
	reader, checkedAt := &batchReader{Journals: journals, batchSize: cmp.Or(o.batchSize, firstBatchSize)}, o.Now()
	reader.MaxBytes *= backlogLimitFactor
	err := reader.visitEvents(ctx, &Cut{Ends: starts}, r.Ends, counters, func(event *Event) error {
		*backlogSize += event.GetBacklogSize()
		if r.Events, size = append(r.Events, *event), size+event.GetMemorySize(); size > journals.MaxMemory {
			r.Events, size = summarize(r.Events), 0
			now := o.Now()
			o.backlogReadDuration, checkedAt = o.backlogReadDuration+now.Sub(checkedAt), now
			return o.checkBacklog(&journals, *backlogSize)
		}
		return nil
	})
	slices.SortFunc(r.Events, CompareEvents)
	o.batchSize = min(reader.batchSize, max(batchGrowthFactor*reader.recordCount, firstBatchSize))
	return err
}

// listIncomplete returns the index of one event of each transaction that has committed before limit, and lacks an event.
func listIncomplete(events []Event, limit Instant) (indexes []int) {
	for index, current := range groupUnits(events) {
		if !current.isComplete() && current.instant < limit && len(indexes) < readBatchSize {
			indexes, current.isFinished = append(indexes, index), true
		}
	}
	return indexes
}

// markFinished sets Event.IsFinished in the transactions that have been incomplete for two passes, and have no status
// record any more. Their missing events precede the first position that was read, their locks were purged with the zone,
// or they precede the conversion and have no Commit.
func (o *Orderer) markFinished(ctx context.Context, journals Journals, held []Event) error {
	var ids []kv.RequestID
	indexes := listIncomplete(held, o.lastInstant-1)
	for _, index := range indexes {
		ids = append(ids, held[index].Transaction)
	}
	isFinished, err := transaction.ReadFinished(ctx, journals.Store, ids)
	for position := range isFinished {
		held[indexes[position]].IsFinished = isFinished[position]
	}
	return err
}

// assignInstants uses the pause, unless pausedIndexes is nil, and then the moment between the two passes.
func (o *Orderer) assignInstants(reading *Reading, pausedIndexes []kv.Index) {
	isBusy := map[kv.ZoneID]bool{}
	for index := range reading.Events {
		event := &reading.Events[index]
		if event.Position >= reading.PreviousEnds[event.Shard-1] {
			isBusy[event.Key.Zone()] = true
		}
	}
	o.lastInstant += 2
	for index := range reading.Events {
		switch event := &reading.Events[index]; {
		case event.Instant != 0:
		case pausedIndexes != nil && event.Version <= pausedIndexes[event.Shard-1]:
			event.Instant = o.lastInstant - 1
		case !isBusy[event.Key.Zone()]:
			event.Instant = o.lastInstant
		}
	}
}

func (o *Orderer) isPauseDue(journals *Journals) bool {
	return o.Now().Sub(o.pausedAt).Abs() >= o.getPauseInterval(journals)
}

func (o *Orderer) getPauseInterval(journals *Journals) time.Duration {
	interval := max(pauseIntervalPerShard*time.Duration(journals.ShardCount), minPauseInterval)
	return min(interval<<min(max(o.failureCount-toleratedFailureCount, 0), maxIntervalDoublings), maxPauseInterval)
}

// advanceArbiter reports whether it has ended the period of o.arbiter. Either way, o.arbiter then has the next period, or is zero.
func (o *Orderer) advanceArbiter(ctx context.Context, journals *Journals) bool {
	shard := kv.ShardID(o.arbiterOffset%journals.ShardCount + 1)
	result := journals.Store.Write(ctx, kv.Write{Kind: kv.WriteAdvanceArbiter, Shard: shard, ExpectedVersion: o.arbiter.Token})[0]
	o.arbiter = kv.ParseArbiter(&result)
	return result.Outcome != kv.VersionMismatch && result.Err == nil
}

// pauseWithRetries is pauseShards, which it repeats after a tolerated failure if the next pause is due. A failure then does not cost a round.
func (o *Orderer) pauseWithRetries(ctx context.Context, journals *Journals) []kv.Index {
	for {
		if indexes := o.pauseShards(ctx, *journals); indexes != nil || o.failureCount > toleratedFailureCount || !o.isPauseDue(journals) {
			return indexes
		}
	}
}

// pauseShards returns the index at which the log of each shard ended at one moment, or nil if a leader
// has failed or has timed out. The events then wait for a later Instant.
func (o *Orderer) pauseShards(ctx context.Context, journals Journals) []kv.Index {
	o.pausedAt = o.Now()
	indexes := o.pauseAndResume(ctx, &journals)
	hasFailed := len(indexes) < journals.ShardCount
	if o.OnPause != nil {
		o.OnPause(!hasFailed)
	}
	if hasFailed {
		o.failureCount++
		o.timeoutMargin = min(2*o.timeoutMargin+minPauseTimeout, kv.MaxPauseTimeout)
		o.arbiter, o.arbiterOffset = kv.Arbiter{}, o.arbiterOffset+1
		return nil
	}
	o.failureCount, o.timeoutMargin = 0, o.timeoutMargin-o.timeoutMargin/8
	return indexes
}

// pauseAndResume returns fewer indexes than there are shards after a failure.
func (o *Orderer) pauseAndResume(ctx context.Context, journals *Journals) (indexes []kv.Index) {
	if o.arbiter.Server == 0 {
		if o.advanceArbiter(ctx, journals); o.arbiter.Server == 0 {
			return nil
		}
		o.pauseDuration = min(max(o.Now().Sub(o.pausedAt), o.pauseDuration), kv.MaxPauseTimeout)
	}
	writes, timeout := make([]kv.Write, journals.ShardCount), minPauseTimeout+2*o.pauseDuration+o.timeoutMargin
	for index := range writes {
		writes[index] = kv.NewArbitratedPause(kv.ShardID(index+1), timeout, o.arbiter)
	}
	startedAt := o.Now()
	pauses := journals.Store.Write(ctx, writes...)
	o.pauseDuration = min(o.Now().Sub(startedAt).Abs(), kv.MaxPauseTimeout)
	// A resumption before the end of the period would mislead another reader that shares the pause. The leaders need none.
	if !o.advanceArbiter(ctx, journals) {
		return nil
	}
	var resumptions []kv.Write
	for index, result := range pauses {
		if result.Err == nil {
			resumptions = append(resumptions, kv.Write{Kind: kv.WriteResume, Shard: writes[index].Shard, ExpectedVersion: result.Version})
		}
	}
	startedAt = o.Now()
	for _, result := range journals.Store.Write(ctx, resumptions...) {
		if result.Outcome == kv.Applied {
			indexes = append(indexes, result.Version)
		}
	}
	if o.OnResumption != nil {
		o.OnResumption(o.Now().Sub(startedAt).Abs())
	}
	return indexes
}
