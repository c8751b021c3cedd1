package changelog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// minSerialInterval is the shortest time between two serials that the sequencer gives to a zone.
	minSerialInterval = 200 * time.Millisecond
	// raiseRetryDelay keeps a zone whose serial cannot be raised from slowing every round.
	raiseRetryDelay = 2 * time.Second
	// cursorCheckInterval is how soon a sequencer without events notices that another process has started a generation.
	cursorCheckInterval = time.Second
	// maxRaisesPerRound bounds the duration of a round.
	maxRaisesPerRound = 1024
	// maxHeldRecords keeps the cursor below kv.MaxValueSize. With more, every zone waits for the held events.
	maxHeldRecords = 32 << 10
	// defaultMaxEventMemory holds the events of several rounds at 20,000 signed updates a second.
	defaultMaxEventMemory = 64 << 20
	// defaultTrimWeight lets one write delete many records.
	defaultTrimWeight = 32 << 10
	eventWeight       = 64
)

// ErrZoneDelayed accompanies an error that concerns only one zone.
var ErrZoneDelayed = errors.New("the serial of a zone is delayed")

// Options configures a Sequencer.
type Options struct {
	// Now returns the wall-clock time.
	Now func() time.Time
	// Commit is update.Coordinator.Commit.
	Commit func(context.Context, update.Transaction) ([]kv.Index, error)
	// ReleaseCommitted, unless nil, is update.Coordinator.ReleaseCommitted. It needs StartTask.
	ReleaseCommitted func(context.Context, []kv.RequestID) error
	// SignSOA, unless nil, returns the RRSIG records for the new SOA record of a signed zone; none if the
	// cluster does not sign that zone.
	SignSOA func(ctx context.Context, served *catalog.Zone, soa zone.Record) ([]zone.Record, error)
	// OnSeal is called when a new serial of the zone can be transferred. It must not block.
	OnSeal func(kv.ZoneID)
	// OnHistoryLoss, unless nil, is called when the zone's history has lost changes that its retention would keep.
	OnHistoryLoss func(served *catalog.Zone, cause error)
	// TrimWeight, unless 0, is about the bytes of published events from which a journal is trimmed.
	TrimWeight int
	// MaxEventMemory, unless 0, is journal.Journals.MaxMemory. A larger round is read twice, and appended in chunks.
	MaxEventMemory int
	// MaxBacklog, unless 0, is journal.Journals.MaxBytes, and the bytes of one zone's events from which a round discards its history.
	MaxBacklog int
	// DelegationRate, unless 0, is the bytes of changes a second from which the shards write the history of a zone.
	DelegationRate int
	// OnDelay, unless nil, receives the time from the acknowledgement of updateCount updates to their OnSeal.
	OnDelay func(delay time.Duration, updateCount int)
	// OnPause, OnResumption, StartTask and SeriesLength are those of journal.PauseOptions.
	OnResumption func(duration time.Duration)
	OnPause      func(hasSucceeded bool)
	StartTask    func(task func(context.Context))
	SeriesLength int
}

// Sequencer publishes the journals' changes. Several may run at once, at the cost of repeated work. It
// blocks only in its Log and Options, and is not safe for concurrent use.
type Sequencer struct {
	log      *Log
	options  Options
	orderer  *journal.Orderer
	delays   delayMeter
	rates    rateMeter
	releaser releaser
	// cursor is the last round, which is complete. If it is nil, the following fields are invalid.
	cursor *cursor
	// generation is that of the last loaded cursor.
	generation uint64
	// idleSince, unless zero, is the start of the first round since cursor was last checked or written.
	idleSince time.Time
	// ends is the result of the last pass over the journals, and held has its unpublished events.
	ends []uint64
	held []journal.Event
	// isBusy says that the last reading left events without an instant, or that pauses are running.
	isBusy bool
	// unfinished lists the participants that cursor.IsStarting waits for.
	unfinished []kv.Key
	// trimmed and weights hold, for each shard, the first record that exists and the weight of those before the cursor's round.
	// roundWeights holds the weight of that round, which no trim may delete yet.
	trimmed               []uint64
	weights, roundWeights []int
	// trim, unless nil, is running.
	trim *journalTrim
	// unsealed maps each zone that needs a new serial to its present one, or to nil if that is unknown.
	unsealed map[kv.ZoneID]*uint32
	// lastResults has the argument of zoneRound.reuseResults for some zones of the last round.
	lastResults map[kv.ZoneID]*zoneResults
	// historyTrims holds each zoneRound.trim between the rounds.
	historyTrims map[kv.ZoneID]*historyTrim
	// shortage has a zero refusedAt while the shards admit the history.
	shortage *shortage
	// nextRaise holds the time before which a zone gets no serial.
	nextRaise map[kv.ZoneID]time.Time
	// inherited lists, in order, the zones that cursor.NextInherited has yet to pass.
	inherited []kv.ZoneID
	// hasSkippedZone says that the cursor still promises a serial to a zone whose serial is fixed.
	hasSkippedZone bool
	// followsRaise is hasRaised of the previous round.
	followsRaise bool
	// hasRaised and zoneErr are the result of the running round.
	hasRaised bool
	zoneErr   error
}

// NewSequencer returns a Sequencer whose first round loads the cursor.
func NewSequencer(log *Log, options Options) *Sequencer {
	options.MaxEventMemory = cmp.Or(options.MaxEventMemory, defaultMaxEventMemory)
	options.DelegationRate = cmp.Or(options.DelegationRate, defaultDelegationRate)
	options.MaxBacklog = cmp.Or(options.MaxBacklog, maxHistoryRead)
	orderer := journal.NewOrderer(journal.PauseOptions{
		Now: options.Now, OnPause: options.OnPause, OnResumption: options.OnResumption, StartTask: options.StartTask, SeriesLength: options.SeriesLength,
	})
	return &Sequencer{
		log: log, options: options, orderer: orderer, nextRaise: map[kv.ZoneID]time.Time{}, historyTrims: map[kv.ZoneID]*historyTrim{},
		releaser: releaser{attemptedAt: map[kv.RequestID]time.Time{}, semaphore: make(chan struct{}, maxReleaseTasks)},
		shortage: newShortage(),
	}
}

// RunRound publishes what it can. isBusy says that the next round will probably find more.
// After ErrZoneDelayed, the round is complete for all other zones.
func (s *Sequencer) RunRound(ctx context.Context) (isBusy bool, err error) {
	s.followsRaise, s.hasRaised, s.zoneErr = s.hasRaised, false, nil
	defer func() { s.updateShortage(err) }()
	if err := s.checkCursor(ctx); err != nil {
		return false, err
	}
	if s.cursor == nil {
		if err := s.load(ctx); err != nil {
			return false, err
		}
	}
	if s.cursor.IsStarting {
		if isFinished, err := s.finishStart(ctx); !isFinished {
			return false, err
		}
	}
	if err := s.publishNewEvents(ctx); err != nil {
		return false, err
	}
	if s.zoneErr != nil {
		err = fmt.Errorf("%w: %w", ErrZoneDelayed, s.zoneErr)
	}
	return s.hasRaised || len(s.held) > 0 || s.orderer.IsPausing(), err
}

// checkCursor drops s.cursor if it is no longer the stored one. A sequencer that has events finds that out when it writes.
func (s *Sequencer) checkCursor(ctx context.Context) error {
	if s.idleSince.IsZero() {
		s.idleSince = s.options.Now()
	}
	if s.cursor == nil || s.options.Now().Sub(s.idleSince).Abs() < cursorCheckInterval {
		return nil
	}
	stored, err := s.log.readCursor(ctx)
	if s.idleSince = (time.Time{}); err == nil && stored.version != s.cursor.version {
		s.cursor = nil
	}
	return err
}

// finishStart clears cursor.IsStarting once the transactions that may precede the generation have finished. All their
// events then precede the first journal.Instant, so the first round of each zone has them, whatever else seals it.
func (s *Sequencer) finishStart(ctx context.Context) (isFinished bool, err error) {
	if isFinished, err = s.log.areFinished(ctx, s.unfinished); !isFinished {
		return false, err
	}
	started := *s.cursor
	s.cursor, s.unfinished, started.IsStarting = nil, nil, false
	if err := s.log.writeCursor(ctx, &started); err != nil {
		return false, err
	}
	s.cursor = &started
	return true, nil
}

// load continues from the stored cursor, whose round may be incomplete.
func (s *Sequencer) load(ctx context.Context) error {
	round, err := s.log.readOrCreateCursor(ctx)
	if err != nil {
		return err
	}
	state, err := s.log.Catalog.WaitForVersion(ctx, round.StartVersion)
	if err != nil {
		return err
	}
	if round.IsStarting {
		if s.unfinished, err = s.log.listParticipants(ctx); err != nil {
			return err
		}
	}
	s.ends, s.trimmed, s.weights, s.trim = round.To.Ends, round.Trimmed, make([]int, len(round.Trimmed)), nil
	s.roundWeights = make([]int, len(round.Trimmed))
	s.unsealed, s.lastResults, s.inherited, s.isBusy = map[kv.ZoneID]*uint32{}, map[kv.ZoneID]*zoneResults{}, nil, false
	if s.rates.delegated == nil {
		s.rates.delegated = round.Delegated
	}
	// A failed round keeps what the leaders have sent meanwhile.
	if s.orderer.Restart(); round.Generation != s.generation || round.IsStarting {
		s.orderer.Reset()
		s.generation = round.Generation
	}
	for index, start := range round.From.GetStarts() {
		s.weights[index] = int(start-min(start, s.trimmed[index])) * eventWeight
	}
	for served := range state.VisitZones {
		if served.Version <= round.StartVersion && served.ID >= round.NextInherited {
			s.inherited = append(s.inherited, served.ID)
		}
	}
	slices.Sort(s.inherited)
	for _, id := range round.Unsealed {
		s.unsealed[id] = nil
	}
	readsAhead := round.IsBusy && !round.IsStarting && s.options.StartTask != nil
	if readsAhead {
		s.orderer.StartPauses(ctx, s.getLimitedJournals())
	}
	if round.ChunkSize > 0 {
		return s.applyRoundInChunks(ctx, round)
	}
	events, err := s.getJournals(round.Delegated).ReadEvents(ctx, &round.From, round.To.Ends)
	if err != nil {
		return s.handleReadError(ctx, round, err)
	}
	s.held = slices.DeleteFunc(slices.Clone(events), func(event journal.Event) bool { return round.To.Includes(&event) })
	events = slices.DeleteFunc(events, func(event journal.Event) bool { return !round.To.Includes(&event) })
	s.log.runAll(2, func(index int) {
		if index == 0 {
			err = s.applyRound(ctx, round, events, round.IsBusy, func() error { return nil })
		} else if readsAhead {
			s.readBacklog(ctx)
		}
	})
	return err
}

// readBacklog adds to s.held the events that have accumulated during a change of the sequencer. After an error, the next round reads them.
func (s *Sequencer) readBacklog(ctx context.Context) {
	journals := s.getLimitedJournals()
	s.orderer.WaitForCounters(ctx, journals)
	if reading, err := s.orderer.ReadEvents(ctx, journals, s.ends, s.held); err == nil {
		s.ends, s.held = reading.Ends, reading.Events
	}
}

// getLimitedJournals returns the journals of a new round.
func (s *Sequencer) getLimitedJournals() journal.Journals {
	journals := s.getJournals(s.rates.delegated)
	journals.MaxMemory, journals.MaxBytes = s.options.MaxEventMemory, s.options.MaxBacklog
	return journals
}

// handleReadError starts a new generation if a record is missing although the cursor has not moved, or if the
// backlog is more than one round can publish.
func (s *Sequencer) handleReadError(ctx context.Context, round *cursor, err error) error {
	if !errors.Is(err, journal.ErrLost) && !errors.Is(err, journal.ErrBacklog) {
		return err
	}
	s.cursor = nil
	if startErr := s.log.startGeneration(ctx, round); startErr != nil {
		return startErr
	}
	return fmt.Errorf("discarded the history of every zone, so that secondaries make a full transfer: %w", err)
}

func (s *Sequencer) publishNewEvents(ctx context.Context) error {
	reading, err := s.orderer.ReadEvents(ctx, s.getLimitedJournals(), s.ends, s.held)
	if err != nil {
		return s.handleReadError(ctx, s.cursor, err)
	}
	published, held := journal.Select(reading.Events)
	s.releaseOverdue(held)
	s.delegateBacklog(reading.Events)
	round, storeRound := s.cursor, func() error { return nil }
	cut := round.To.Extend(published, held)
	// A cut cannot list the events that a held summary stands for.
	if len(published) == 0 && !s.hasSkippedZone || len(cut.Held) > maxHeldRecords || slices.ContainsFunc(held, journal.IsSummary) {
		published, held = nil, reading.Events
	} else {
		round, s.hasSkippedZone, s.idleSince = s.makeRound(cut, published), false, time.Time{}
		round.IsBusy = journal.LacksInstant(held)
		storeRound = shareCall(func() error { return s.log.writeCursor(ctx, round) })
	}
	if slices.ContainsFunc(published, journal.IsSummary) {
		round.Oversized = listOversizedZones(published, s.options.MaxBacklog)
		if s.cursor, round.ChunkSize = nil, s.options.MaxEventMemory/chunksPerMaxMemory; storeRound() != nil {
			return storeRound()
		}
		return s.load(ctx)
	}
	s.ends, s.held, s.isBusy = reading.Ends, held, journal.LacksInstant(held) || s.orderer.IsPausing()
	// A serial that precedes a failed cursor needs a further one, which only a busy zone gets anyway.
	if s.cursor = nil; !s.isBusy && !s.followsRaise && storeRound() != nil {
		return storeRound()
	}
	return s.applyRound(ctx, round, published, true, storeRound)
}

// shareCall is sync.OnceValue, but its callers wait on a channel. A wait on a mutex would stop the simulator's clock.
func shareCall(call func() error) func() error {
	once, semaphore := sync.OnceValue(call), make(chan struct{}, 1)
	return func() error {
		semaphore <- struct{}{}
		defer func() { <-semaphore }()
		return once()
	}
}

// makeRound returns the successor of s.cursor.
func (s *Sequencer) makeRound(cut journal.Cut, published []journal.Event) *cursor {
	round := *s.cursor
	round.Round, round.Time, round.From, round.To, round.Trimmed = round.Round+1, s.options.Now().UnixMicro(), round.To, cut, s.trimmed
	round.Changed, round.Unsealed, round.NextInherited = listZones(published), slices.Sorted(maps.Keys(s.unsealed)), kv.JournalZone
	if round.Delegated, round.FirstPart = s.chooseDelegated(published), 0; len(round.Delegated) > 0 {
		id := s.log.Store.NewID()
		round.FirstPart = binary.BigEndian.Uint64(id[8:])
	}
	if round.ChunkSize, round.Oversized = 0, nil; len(s.inherited) > 0 {
		round.NextInherited = s.inherited[0]
	}
	for index, weight := range s.roundWeights {
		s.weights[index], s.roundWeights[index] = s.weights[index]+weight, 0
	}
	s.delays.own, s.delays.isCounted = &round, false
	return &round
}

func listZones(events []journal.Event) []kv.ZoneID {
	zones := map[kv.ZoneID]bool{}
	for index := range events {
		zones[events[index].Key.Zone()] = true
	}
	return slices.Sorted(maps.Keys(zones))
}

// applyRound appends events, those of round or none, to the histories that lack them, and raises the serials
// that are due if mayRaise. It then makes round s.cursor. storeRound returns once round is the stored cursor.
func (s *Sequencer) applyRound(ctx context.Context, round *cursor, events []journal.Event, mayRaise bool, storeRound func() error) error {
	s.cursor = nil
	parts, err := s.divideRound(ctx, round, s.groupByZone(events), mayRaise, storeRound)
	if err != nil {
		return err
	}
	for _, part := range parts {
		s.countUpdates(part, part.events)
	}
	return s.runParts(ctx, round, parts, storeRound)
}

// runParts completes applyRound.
func (s *Sequencer) runParts(ctx context.Context, round *cursor, parts []*zoneRound, storeRound func() error) (err error) {
	s.log.runAll(1+len(parts), func(index int) {
		if index < len(parts) {
			parts[index].run(ctx)
		} else if storeRound() == nil {
			s.trimJournals(ctx, round)
		}
	})
	if err := storeRound(); err != nil {
		return err
	}
	for _, part := range parts {
		if part.err != nil {
			err = fmt.Errorf("zone %s: %w", part.zone.Name, part.err)
		} else {
			s.recordResult(part)
		}
	}
	if err == nil {
		s.cursor = round
	}
	return err
}

// groupByZone also adds the events to s.roundWeights.
func (s *Sequencer) groupByZone(events []journal.Event) map[kv.ZoneID][]journal.Event {
	byZone := map[kv.ZoneID][]journal.Event{}
	isOneZone := true
	for index := range events {
		event := &events[index]
		s.roundWeights[event.Shard-1] += eventWeight + event.GetValuesSize()
		isOneZone = isOneZone && event.Key.Zone() == events[0].Key.Zone()
	}
	if isOneZone && len(events) > 0 {
		return map[kv.ZoneID][]journal.Event{events[0].Key.Zone(): events}
	}
	for _, event := range events {
		byZone[event.Key.Zone()] = append(byZone[event.Key.Zone()], event)
	}
	return byZone
}

// divideRound returns a part for each served zone that is in byZone, or whose serial is due.
func (s *Sequencer) divideRound(
	ctx context.Context, round *cursor, byZone map[kv.ZoneID][]journal.Event, mayRaise bool, storeRound func() error,
) (parts []*zoneRound, _ error) {
	for ; len(s.inherited) > 0 && len(s.unsealed) < maxRaisesPerRound/4; s.inherited = s.inherited[1:] {
		if _, isListed := s.unsealed[s.inherited[0]]; !isListed {
			s.unsealed[s.inherited[0]] = nil
		}
	}
	now := s.options.Now()
	s.delays.startRound(round, now)
	maps.DeleteFunc(s.nextRaise, func(_ kv.ZoneID, due time.Time) bool { return !due.After(now) || due.Sub(now) > raiseRetryDelay })
	ids := slices.Sorted(maps.Keys(byZone))
	for _, id := range slices.Sorted(maps.Keys(s.unsealed)) {
		if _, isDelayed := s.nextRaise[id]; !isDelayed && byZone[id] == nil && len(ids) < len(byZone)+maxRaisesPerRound {
			ids = append(ids, id)
		}
	}
	for _, id := range ids {
		served, err := s.findZone(ctx, id)
		if err != nil {
			return nil, err
		}
		if served == nil {
			delete(s.unsealed, id)
			delete(s.delays.waiting, id)
			delete(s.historyTrims, id)
			continue
		}
		_, isDelayed := s.nextRaise[id]
		parts = append(parts, &zoneRound{
			log: s.log, options: &s.options, round: round, zone: served, hasEvents: byZone[id] != nil, events: byZone[id], startedAt: now,
			mayRaise: mayRaise && !isDelayed, serial: s.unsealed[id], storeRound: storeRound, isOversized: slices.Contains(round.Oversized, id),
			isBusy: s.isBusy, trim: s.historyTrims[id], shortage: s.shortage, excessSize: s.shortage.excessSizes[id],
		})
		delete(s.historyTrims, id)
		if previous := s.lastResults[id]; previous != nil {
			parts[len(parts)-1].reuseResults(previous)
		}
	}
	if len(parts) > 0 || !s.isBusy {
		clear(s.lastResults)
	}
	return parts, nil
}

func (s *Sequencer) recordResult(part *zoneRound) {
	id := part.zone.ID
	s.recordShortage(part)
	if part.trim != nil {
		s.historyTrims[id] = part.trim
	}
	s.unsealed[id], s.zoneErr = part.serial, cmp.Or(s.zoneErr, part.historyErr)
	if !part.head.needsSerial(part.zone, part.round) {
		delete(s.unsealed, id)
	}
	switch err := part.raiseErr; {
	case part.historyErr != nil:
		s.nextRaise[id] = part.startedAt.Add(raiseRetryDelay)
	case !part.hasTriedRaise:
	case errors.Is(err, errFixedSerial):
		delete(s.unsealed, id)
		s.hasSkippedZone = true
	case err == nil || isRaiseRetried(err):
		s.nextRaise[id], s.hasRaised = part.startedAt.Add(minSerialInterval), s.hasRaised || err == nil
	default:
		s.nextRaise[id], s.zoneErr = part.startedAt.Add(raiseRetryDelay), fmt.Errorf("raise the serial of zone %s: %w", part.zone.Name, err)
	}
	if part.hasSealed && part.nextApex != nil && part.head.AheadSealCount > 0 && s.isBusy {
		part.apex.Value = part.nextApex
		s.lastResults[id] = &zoneResults{head: part.head, apex: part.apex}
	} else if part.isApexCached && !part.hasSealed && !part.hasTriedRaise && part.historyErr == nil && s.isBusy {
		// The round came before minSerialInterval had passed.
		s.lastResults[id] = &zoneResults{head: part.head, apex: part.apex}
	}
	if part.hasSealed {
		s.options.OnSeal(id)
		s.reportDelays(id)
	} else if _, isUnsealed := s.unsealed[id]; !isUnsealed {
		delete(s.delays.waiting, id)
	}
}

// isRaiseRetried reports whether err, a zoneRound.raiseErr, is a normal reason for another attempt.
func isRaiseRetried(err error) bool {
	return errors.Is(err, errCommitRunning) || errors.Is(err, update.ErrStaleCatalog) || errors.As(err, new(*update.ConflictError))
}

// findZone returns nil for a zone that has been replaced or deleted.
func (s *Sequencer) findZone(ctx context.Context, id kv.ZoneID) (*catalog.Zone, error) {
	state := s.log.Catalog.GetState()
	if served := state.FindZoneByID(id); served != nil || state.IsZoneDead(id) {
		return served, nil
	}
	state, err := s.log.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return state.FindZoneByID(id), nil
}

// journalTrim is a deletion of the records up to ends.
type journalTrim struct {
	ends []uint64
	// weights is Sequencer.weights at its start.
	weights []int
	// reached receives the result of journal.Journals.Trim.
	reached chan []uint64
}

// trimJournals keeps the records of round, which a successor reads again. A trim needs many leaders, so no round waits for it.
func (s *Sequencer) trimJournals(ctx context.Context, round *cursor) {
	if !s.tryFinishTrim() {
		return
	}
	starts, ends := s.trimmed, round.From.GetStarts()
	for index := range ends {
		if s.weights[index] < cmp.Or(s.options.TrimWeight, defaultTrimWeight) {
			ends[index] = starts[index]
		}
	}
	if slices.Equal(ends, starts) {
		return
	}
	reached := make(chan []uint64, 1)
	s.trim = &journalTrim{ends: ends, weights: slices.Clone(s.weights), reached: reached}
	trim := func(ctx context.Context) { reached <- s.log.getJournals().Trim(ctx, starts, ends) }
	if s.options.StartTask != nil {
		s.options.StartTask(trim)
	} else {
		trim(ctx)
	}
	s.tryFinishTrim()
}

// tryFinishTrim takes the result of s.trim, and reports whether none is running.
func (s *Sequencer) tryFinishTrim() bool {
	if s.trim != nil && len(s.trim.reached) > 0 {
		reached := <-s.trim.reached
		for index, position := range reached {
			if position > s.trimmed[index] && position == s.trim.ends[index] {
				s.weights[index] -= s.trim.weights[index]
			}
		}
		s.trimmed, s.trim = reached, nil
	}
	return s.trim == nil
}
