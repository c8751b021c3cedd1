package journal

import (
	"cmp"
	"context"
	"fmt"
	"maps"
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
//   - The reader pauses every shard, ends the period of an arbiter, and resumes them (kv.NewArbitratedPause). A leader asks
//     the arbiter about each write that arrives meanwhile, while it replicates that write. Its reply to the resumption carries the new
//     records, so a busy zone costs no reads.
type Instant uint64

const (
	// noInstant sorts an event without an Instant after all others.
	noInstant Instant = math.MaxUint64

	// eventOverhead is about the size of an event without its values.
	eventOverhead = 32
	// maxBufferedEvents is about half a second of 20,000 signed updates a second.
	maxBufferedEvents = 32 << 10
	// maxPassesPerPause is enough for the transactions that commit just before a pause to release their locks.
	maxPassesPerPause = 3
	// During a series of pauses, a pass follows passInterval without a successful one. A transaction that has been incomplete
	// for slowTransactionInstants is looked up as often.
	passInterval = time.Second
	// busyPassInterval replaces it beside a very busy zone, whose next pause a pass would delay.
	busyPassInterval        = 3 * time.Second
	slowTransactionInstants = 8
	// A leader sends its counter from the second resumption on.
	pausesPerCounter    = 2
	counterPollInterval = 10 * time.Millisecond
	// maxEstimatedPercent of Journals.MaxMemory leaves room for the error of an estimate.
	maxEstimatedPercent = 75
	maxSampleCount      = 1024
	// A backlog needs little memory. It may have backlogLimitFactor times Journals.MaxBytes, unless
	// reading it takes over maxBacklogReadDuration: one round must read it again, and store it.
	backlogLimitFactor     = 16
	maxBacklogReadDuration = 2 * time.Minute
)

// Orderer reads the journals, and assigns an Instant to each event. It is not safe for concurrent use.
type Orderer struct {
	pauser      pauser
	lastInstant Instant
	// instantAt is the time of lastInstant, and markedAt that of the last markFinished.
	instantAt, markedAt time.Time
	// hasNewInstant says that the last ReadEvents has found an Instant, so that the events without one need a later pause.
	hasNewInstant bool
	// needsPass says that markFinished has marked an event since the last successful ReadEvents.
	needsPass bool
	// batchSize, unless 0, is that of the next pass's first read of records. It follows their number and size in the last pass.
	batchSize int
	// buffer has room for the new events of one call.
	buffer []Event
	// sampleSize is the Event.GetMemorySize of the events in the last sampleCount records.
	sampleSize, sampleCount int
	// isPartial says that the last reading has left pauses to the next one.
	isPartial bool
	// backlogReadDuration is the time that was spent on reading the held summaries.
	backlogReadDuration time.Duration
}

// NewOrderer returns an Orderer that needs a call of Reset.
func NewOrderer(options PauseOptions) *Orderer {
	return &Orderer{pauser: pauser{PauseOptions: options}}
}

// Reset makes every later Instant follow the call, and discards what the leaders have sent.
func (o *Orderer) Reset() {
	o.pauser.reset()
	o.Restart()
}

// Restart precedes a ReadEvents whose held events have lost their Instant.
func (o *Orderer) Restart() { o.hasNewInstant = true }

// StartPauses starts the series of pauses before the first ReadEvents. It needs PauseOptions.StartTask.
func (o *Orderer) StartPauses(ctx context.Context, journals Journals) {
	o.pauser.requestPauses(ctx, journals)
}

// SetAbridgedZones changes what the running series of pauses requests, before the next ReadEvents does.
func (o *Orderer) SetAbridgedZones(zones []AbridgedZone) {
	o.pauser.mutex.Lock()
	defer o.pauser.mutex.Unlock()
	o.pauser.abridgedZones = encodeAbridgedZones(zones)
}

// WaitForCounters follows StartPauses. It returns once the leaders send their counters, which spares ReadEvents its passes, or after
// passInterval.
func (o *Orderer) WaitForCounters(ctx context.Context, journals Journals) {
	for remaining := passInterval; remaining > 0 && o.IsPausing() && o.pauser.tails.countPauses() < pausesPerCounter; remaining -= counterPollInterval {
		if journals.Store.Sleep(ctx, counterPollInterval) != nil {
			return
		}
	}
}

// IsPausing reports whether a series of pauses is running. ReadEvents then returns what the leaders have sent so far.
func (o *Orderer) IsPausing() bool { return o.pauser.isDelivering() }

// LacksInstant reports whether one of events has no Instant.
func LacksInstant(events []Event) bool {
	return slices.ContainsFunc(events, func(event Event) bool { return event.Instant == 0 })
}

// Reading is the result of Orderer.ReadEvents.
type Reading struct {
	// Events is sorted by CompareEvents. Beyond Journals.MaxMemory it has summaries; see IsSummary.
	Events []Event
	// Ends holds the positions up to which the journals were read.
	Ends []uint64
	// previousEnds, unless nil, says that Ends is the result of a pass, and holds what was known before that.
	previousEnds []uint64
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
	if o.hasNewInstant && LacksInstant(held) {
		o.pauser.requestPauses(ctx, journals)
	} else if o.hasNewInstant {
		o.pauser.shortenSeries()
	}
	interval := passInterval
	if len(journals.AbridgedZones) > 0 {
		interval = busyPassInterval
	}
	isPausing := o.IsPausing() && o.pauser.Now().Sub(o.instantAt).Abs() < interval
	taken := o.pauser.tails.takeNews(journals.ShardCount)
	if o.needsPass || len(taken.pauses) == 0 && !isPausing {
		clear(taken.counters)
	}
	// The changes of a transaction that commits just before a pause follow the first pass.
	needsSecondPass := len(taken.pauses) == 0 || slices.ContainsFunc(held, func(event Event) bool { return event.Kind == Commit })
	reading, o.hasNewInstant = Reading{Events: held, Ends: starts}, true
	for passCount := 1; ; passCount++ {
		starts := reading.Ends
		err := o.completeCounters(ctx, &reading, &journals, taken.counters)
		if err == nil && reading.previousEnds != nil && needsSecondPass && !slices.Equal(reading.Ends, starts) {
			clear(taken.counters)
			err = o.completeCounters(ctx, &reading, &journals, taken.counters)
		}
		if needsSecondPass = false; err == nil {
			o.isPartial = passCount == 1 && o.limitReading(&reading, &journals, starts, &taken)
			err = o.addEvents(ctx, &reading, journals, starts, &taken, &unorderedBytes)
		}
		if err != nil {
			o.pauser.tails.putBack(taken)
			return Reading{}, err
		}
		o.assignInstants(&reading, taken.pauses)
		if len(taken.pauses) == 0 || reading.previousEnds == nil || passCount == maxPassesPerPause || len(listIncomplete(reading.Events, noInstant)) == 0 {
			o.needsPass = false
			return reading, nil
		}
		clear(taken.counters)
	}
}

// limitReading ends r with an earlier pause if all of taken would exceed Journals.MaxMemory, and puts the later pauses back. Otherwise
// one slow round would leave a backlog that must be read twice, which makes the next round as slow.
func (o *Orderer) limitReading(r *Reading, journals *Journals, starts []uint64, taken *news) (isLimited bool) {
	// Event.IsFinished holds only for a reading of the whole journals.
	if len(taken.pauses) < 2 || o.needsPass || o.sampleCount == 0 || slices.ContainsFunc(r.Events, IsSummary) {
		return false
	}
	remainingSize := journals.MaxMemory * maxEstimatedPercent / 100
	for index := range r.Events {
		remainingSize -= r.Events[index].GetMemorySize()
	}
	cut, maxRecordCount := &Cut{Ends: starts}, remainingSize/(1+o.sampleSize/o.sampleCount)
	isWithinLimit := func(ends []uint64) bool { return (&Pass{ends: ends}).CountRecords(cut) <= maxRecordCount }
	if isWithinLimit(r.Ends) {
		return false
	}
	for count := len(taken.pauses) - 1; count > 0; count-- {
		ends := slices.Clone(r.Ends)
		for index, end := range taken.pauses[count-1].ends {
			if end != 0 {
				ends[index] = min(ends[index], max(end, starts[index]))
			}
		}
		if isWithinLimit(ends) {
			later := news{pauses: slices.Clone(taken.pauses[count:]), records: maps.Clone(taken.records), recordsSize: taken.recordsSize}
			o.pauser.tails.putBack(later)
			r.Ends, r.previousEnds, taken.pauses, taken.recordsSize = ends, nil, taken.pauses[:count], 0
			return true
		}
	}
	return false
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

// completeCounters reads each of counters that has no value or precedes r.Ends, and then sets r.Ends to their positions.
func (o *Orderer) completeCounters(ctx context.Context, r *Reading, journals *Journals, counters []kv.ReadResult) error {
	var shards []kv.ShardID
	ends := make([]uint64, len(counters))
	for index := range counters {
		var isValid bool
		if ends[index], isValid = parseCounter(counters[index].Value); !isValid || ends[index] < r.Ends[index] {
			shards = append(shards, kv.ShardID(index+1))
		}
	}
	sentAt, startedAt := o.pauser.tails.getMoment(), o.pauser.Now()
	if err := journals.readCountersOf(ctx, shards, ends, counters); err != nil {
		return err
	}
	for _, shard := range shards {
		o.pauser.tails.addTail(journals, shard, kv.JournalTail{Version: counters[shard-1].Version, Value: counters[shard-1].Value}, sentAt, startedAt)
	}
	if r.previousEnds = nil; len(shards) == len(counters) {
		r.previousEnds = r.Ends
	}
	r.Ends = ends
	return nil
}

// addEvents adds to r the events from starts up to r.Ends, and their size to *backlogSize.
func (o *Orderer) addEvents(ctx context.Context, r *Reading, journals Journals, starts []uint64, taken *news, backlogSize *int) error {
	size := 0
	for index := range r.Events {
		if event := &r.Events[index]; event.summarizedSize == 0 {
			size += event.GetMemorySize()
		}
	}
	reader, checkedAt := &batchReader{Journals: journals, batchSize: cmp.Or(o.batchSize, firstBatchSize), known: taken.records}, o.pauser.Now()
	reader.MaxBytes *= backlogLimitFactor
	added, addedSize := o.buffer[:0], 0
	err := reader.visitEvents(ctx, &Cut{Ends: starts}, r.Ends, taken.counters, func(event *Event) error {
		*backlogSize, addedSize = *backlogSize+event.GetBacklogSize(), addedSize+event.GetMemorySize()
		if added, size = append(added, *event), size+event.GetMemorySize(); size > journals.MaxMemory {
			r.Events, added, size = summarize(slices.Concat(r.Events, added)), nil, 0
			now := o.pauser.Now()
			o.backlogReadDuration, checkedAt = o.backlogReadDuration+now.Sub(checkedAt), now
			return o.checkBacklog(&journals, *backlogSize)
		}
		return nil
	})
	// The result is a copy, because the caller keeps its events after an error.
	r.Events = sortByShard(journals.ShardCount, r.Events, added)
	if clear(added); cap(added) <= maxBufferedEvents {
		o.buffer = added
	}
	if o.sampleCount > maxSampleCount {
		o.sampleSize, o.sampleCount = o.sampleSize/o.sampleCount*maxSampleCount/2, maxSampleCount/2
	}
	if err == nil {
		o.sampleSize, o.sampleCount = o.sampleSize+addedSize, o.sampleCount+(&Pass{ends: r.Ends}).CountRecords(&Cut{Ends: starts})
	}
	o.batchSize = min(reader.batchSize, max(batchGrowthFactor*reader.recordCount, firstBatchSize))
	return err
}

// sortByShard returns the events of lists in the order of CompareEvents. Those of each shard must be in that order already.
func sortByShard(shardCount int, lists ...[]Event) []Event {
	offsets := make([]int, shardCount+1)
	for _, events := range lists {
		for index := range events {
			offsets[events[index].Shard]++
		}
	}
	for shard := range shardCount {
		offsets[shard+1] += offsets[shard]
	}
	sorted := make([]Event, offsets[shardCount])
	for _, events := range lists {
		for index := range events {
			offset := &offsets[events[index].Shard-1]
			sorted[*offset], *offset = events[index], *offset+1
		}
	}
	return sorted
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

// ListOverdueCommits returns the Commit of each transaction among events whose changes should have been read by now.
func (o *Orderer) ListOverdueCommits(events []Event, shardCount int) (commits []*Event) {
	if o.isPartial {
		return nil
	}
	deadline := o.pauser.Now().Add(-o.pauser.getReleaseTimeout(shardCount))
	for index, current := range groupUnits(events) {
		if event := &events[index]; event.Kind == Commit && !current.isComplete() && o.GetEarliestTime(event).Before(deadline) {
			commits = append(commits, event)
		}
	}
	return commits
}

// markFinished sets Event.IsFinished in the transactions that have been incomplete for two passes, and have no status
// record any more. Their missing events precede the first position that was read, their locks were purged with the zone,
// or they precede the conversion and have no Commit.
func (o *Orderer) markFinished(ctx context.Context, journals Journals, held []Event) error {
	if o.isPartial {
		return nil
	}
	limit, now := o.lastInstant-1, o.pauser.Now()
	if o.IsPausing() {
		limit = o.lastInstant - min(o.lastInstant, slowTransactionInstants)
		if now.Sub(o.markedAt).Abs() < passInterval {
			return nil
		}
	}
	o.markedAt = now
	var ids []kv.RequestID
	indexes := listIncomplete(held, limit)
	for _, index := range indexes {
		ids = append(ids, held[index].Transaction)
	}
	isFinished, err := transaction.ReadFinished(ctx, journals.Store, ids)
	for position := range isFinished {
		held[indexes[position]].IsFinished = isFinished[position]
	}
	o.needsPass = o.needsPass || slices.Contains(isFinished, true)
	return err
}

// assignInstants uses the pauses, and then the moment before a pass.
func (o *Orderer) assignInstants(reading *Reading, pauses []pauseResult) {
	if o.hasNewInstant = len(pauses) > 0 || reading.previousEnds != nil; !o.hasNewInstant {
		return
	}
	isBusy := map[kv.ZoneID]bool{}
	for index := 0; index < len(reading.Events) && reading.previousEnds != nil; index++ {
		if event := &reading.Events[index]; event.Position >= reading.previousEnds[event.Shard-1] {
			isBusy[event.Key.Zone()] = true
		}
	}
	first := o.lastInstant + 1
	o.lastInstant, o.instantAt = first+Instant(max(len(pauses), 1)), o.pauser.Now()
	for index := range reading.Events {
		event := &reading.Events[index]
		if event.Instant != 0 {
			continue
		}
		if offset := slices.IndexFunc(pauses, func(pause pauseResult) bool { return event.Version <= pause.indexes[event.Shard-1] }); offset >= 0 {
			event.Instant = first + Instant(offset)
		} else if reading.previousEnds != nil && !isBusy[event.Key.Zone()] {
			event.Instant = o.lastInstant
		}
	}
}
