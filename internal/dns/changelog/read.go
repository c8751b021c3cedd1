package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	pollInterval = 10 * time.Millisecond
	// maxReadAttempts bounds the repetitions of a read that the sequencer has overtaken.
	maxReadAttempts = 10
	// maxHistoryRead bounds the memory of one delta, and the backlog that the sequencer publishes.
	maxHistoryRead = 256 << 20
	// maxUnpublishedRead keeps the transfers from competing with a sequencer that has a backlog.
	maxUnpublishedRead = 32 << 20
	// A reader waits for the sequencer if the journals have more than maxPromptRecords for it, and at most for backlogTimeout if it has no timeout of its own.
	maxPromptRecords = 2048
	backlogTimeout   = 4 * time.Second
)

var (
	// ErrNotSealed means that changes of a zone did not get a serial in time.
	ErrNotSealed = errors.New("the latest changes of the zone have no serial yet")
	// ErrNoHistory means that the changes since a serial are not available.
	ErrNoHistory = errors.New("the zone's history does not contain that serial")
	// ErrConcurrentChange means that a read must be repeated.
	ErrConcurrentChange = errors.New("the changelog advanced while it was read")
)

// zoneState is the changelog of one zone at one moment.
type zoneState struct {
	cursor *cursor
	head   *head
	// unpublished holds the zone's events that are not in head, among them all that preceded the read. See mayRepeatEvents.
	unpublished []journal.Event
	// journalEnds holds the position in each journal up to which head and unpublished have all events.
	journalEnds []uint64
}

// isApplied reports whether head includes the cursor's round.
func (z *zoneState) isApplied(id kv.ZoneID) bool {
	_, isChanged := slices.BinarySearch(z.cursor.Changed, id)
	return !isChanged || z.head.Round >= z.cursor.Round
}

// mayRepeatEvents reports whether a round was published between the reads of the cursor and the head, so that unpublished may also hold
// events of head. A reader whose round trip exceeds the duration of a round gets no other state of a busy zone.
func (z *zoneState) mayRepeatEvents() bool { return z.head.Round > z.cursor.Round }

func (l *Log) readCursorAndHead(ctx context.Context, id kv.ZoneID) (*zoneState, error) {
	current, err := l.readCursor(ctx)
	if err != nil {
		return nil, err
	}
	stored, err := l.readHead(ctx, current.Generation, id)
	if err != nil {
		return nil, err
	}
	return &zoneState{cursor: current, head: &stored}, nil
}

// readZoneState leaves a large backlog to the sequencer for as long as poll allows, because the history is far cheaper to read than the journals.
func (l *Log) readZoneState(ctx context.Context, id kv.ZoneID, poll *poller) (state *zoneState, err error) {
	journals := l.getJournals()
	journals.MaxBytes = maxUnpublishedRead
	var pass *journal.Pass
	for attemptCount := 0; attemptCount < maxReadAttempts; {
		if state, err = l.readCursorAndHead(ctx, id); err != nil || state.cursor.version == 0 {
			return state, err
		}
		cut, isCutNewer := &state.cursor.To, pass != nil
		if !state.isApplied(id) {
			cut = &state.cursor.From
		}
		if pass == nil {
			pass, err = journals.ReadPass(ctx)
		}
		if err == nil && pass.CountRecords(cut) > maxPromptRecords && poll.sleep(ctx) == nil {
			continue
		}
		if err == nil {
			state.journalEnds = pass.GetEnds()
			state.unpublished, err = journals.ReadUnpublished(ctx, cut, pass, isCutNewer)
		}
		if attemptCount, pass = attemptCount+1, nil; !errors.Is(err, journal.ErrLost) {
			break
		}
	}
	state.unpublished = slices.DeleteFunc(state.unpublished, func(event journal.Event) bool { return event.Key.Zone() != id })
	if served := l.Catalog.GetState().FindZoneByID(id); served != nil {
		state.unpublished = state.head.removeSealedEvents(served, state.unpublished)
	}
	return state, err
}

// checkFirstSerial returns ErrNotSealed while the zone may have changed since its serial, before the generation began.
func (l *Log) checkFirstSerial(ctx context.Context, state *zoneState, id kv.ZoneID) error {
	current, served := state.cursor, l.Catalog.GetState().FindZoneByID(id)
	if current.IsStarting || state.head.IsInterrupted {
		return ErrNotSealed
	}
	_, isListed := slices.BinarySearch(current.Unsealed, id)
	if served == nil || !state.head.precedesFirstSeal(served, current) || id < current.NextInherited && !isListed {
		return nil
	}
	// A serial of format 1 names no content, and rises by itself.
	apex, err := update.ReadStripe(ctx, l.Store, l.Catalog.GetState().MakeKey(id, served.Layout.Apex))
	if err != nil {
		return fmt.Errorf("read the zone's apex: %w", err)
	}
	if soa, err := zone.ExtractSOA(apex.Value, served.Layout.Apex); err != nil || soa.FollowsClock() {
		return err
	}
	return ErrNotSealed
}

// WaitUntilSealed returns once the zone's serial covers every update that was acknowledged before the
// call. After about timeout, it returns ErrNotSealed.
func (l *Log) WaitUntilSealed(ctx context.Context, id kv.ZoneID, timeout time.Duration) error {
	_, err := l.waitUntilSealed(ctx, id, l.newPoller(timeout))
	return err
}

// WaitForViewStart is WaitUntilSealed, and returns the serial that it has waited for.
func (l *Log) WaitForViewStart(ctx context.Context, id kv.ZoneID, timeout time.Duration) (ViewStart, error) {
	state, err := l.waitUntilSealed(ctx, id, l.newPoller(timeout))
	return ViewStart{id: id, state: state}, err
}

// poller separates the attempts of a wait, and ends it at a deadline.
type poller struct {
	log      *Log
	deadline time.Time
	// remaining counts only the sleeps, so that the wait also ends if the clock is set back.
	remaining time.Duration
}

func (l *Log) newPoller(timeout time.Duration) *poller {
	return &poller{log: l, deadline: l.Catalog.GetTime().Add(timeout), remaining: timeout}
}

// sleep returns ErrNotSealed after the deadline.
func (p *poller) sleep(ctx context.Context) error {
	p.remaining -= pollInterval
	if p.remaining < 0 || !p.log.Catalog.GetTime().Before(p.deadline) {
		return ErrNotSealed
	}
	return p.log.Store.Sleep(ctx, pollInterval)
}

func (l *Log) waitUntilSealed(ctx context.Context, id kv.ZoneID, poll *poller) (*zoneState, error) {
	first, err := l.readZoneState(ctx, id, poll)
	for err == nil {
		if err = l.checkFirstSerial(ctx, first, id); !errors.Is(err, ErrNotSealed) {
			break
		}
		if err = poll.sleep(ctx); err == nil {
			first, err = l.readZoneState(ctx, id, poll)
		}
	}
	if err != nil {
		return nil, err
	}
	awaited, batchCount := first.unpublished, first.head.BatchCount
	for state := first; ; {
		if state.cursor.Generation != first.cursor.Generation {
			return nil, ErrNotSealed
		}
		if len(awaited) > 0 && state.isApplied(id) {
			awaited = slices.DeleteFunc(awaited, func(event journal.Event) bool { return state.cursor.To.Includes(&event) })
			batchCount = state.head.BatchCount
		}
		if len(awaited) == 0 && state.head.SealedCount >= batchCount {
			return state, nil
		}
		if err := cmp.Or(l.checkNotRebuilt(ctx, id), poll.sleep(ctx)); err != nil {
			return nil, err
		}
		if state, err = l.readCursorAndHead(ctx, id); err != nil {
			return nil, err
		}
	}
}

// WaitForSeal returns once the history has reached serial, which the zone's apex has shown. The apex shows
// a serial before it is sealed. After about timeout, it returns ErrNotSealed.
func (l *Log) WaitForSeal(ctx context.Context, id kv.ZoneID, serial uint32, timeout time.Duration) error {
	_, err := l.waitForSeal(ctx, id, serial, timeout)
	return err
}

func (l *Log) waitForSeal(ctx context.Context, id kv.ZoneID, serial uint32, timeout time.Duration) (*zoneState, error) {
	for poll := l.newPoller(timeout); ; {
		state, err := l.readCursorAndHead(ctx, id)
		switch {
		case err != nil:
			return nil, err
		case state.head.Serial == nil:
			// The serial may be the imported one, which gets no seal.
			return l.waitUntilSealed(ctx, id, poll)
		case !zone.IsSerialNewer(serial, *state.head.Serial):
			return state, nil
		}
		if err := cmp.Or(l.checkNotRebuilt(ctx, id), poll.sleep(ctx)); err != nil {
			return nil, err
		}
	}
}

// Delta is the difference between two consecutive serials. Each list starts with its SOA record.
type Delta struct {
	Removed, Added []zone.Record
	// Time is when the new serial was sealed.
	Time time.Time
}

// isSplit reports whether event moves records out of a stripe. Only a split gives a stripe a split record, and it changes no record.
func isSplit(event *journal.Event) bool {
	return zone.GetSplitRecord(event.New).Exists && !zone.GetSplitRecord(event.Old).Exists
}

// sumChanges returns the changes that visitAll yields, without those that cancel out. An unchanged SOA record is zero in both lists.
func sumChanges(visitAll func(recordVisitor) error) (Delta, error) {
	var records []zone.Record
	var counts []int
	positions := map[string]int{}
	var identity []byte
	err := visitAll(func(_ *journal.Event, record *zone.Record, increment int) {
		identity = record.AppendIdentity(identity[:0])
		position, isKnown := positions[string(identity)]
		if !isKnown {
			position, records, counts = len(records), append(records, *record), append(counts, 0)
			positions[string(identity)] = position
		}
		counts[position] += increment
	})
	delta := Delta{Removed: make([]zone.Record, 1), Added: make([]zone.Record, 1)}
	for position, record := range records {
		list := &delta.Added
		if counts[position] < 0 {
			list = &delta.Removed
		}
		switch {
		case counts[position] == 0:
		case record.Type == dns.TypeSOA:
			(*list)[0] = record
		default:
			*list = append(*list, record)
		}
	}
	return delta, err
}

// recordVisitor receives -1 for each record that event removes, and then 1 for each that it adds.
type recordVisitor func(event *journal.Event, record *zone.Record, increment int)

func visitChanges(batches []*batch, served *catalog.Zone, visit recordVisitor) error {
	for _, current := range batches {
		events, err := journal.ParseEvents(current.Changes)
		if err == nil {
			err = visitEvents(events, served, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func visitEvents(events []journal.Event, served *catalog.Zone, visit recordVisitor) error {
	for index := range events {
		decoded, err := decodeChange(new(zone.Decoder), &events[index], served)
		if err != nil {
			return err
		}
		// A record that both values have is no change. Its presence proves nothing either, because sealAhead reorders the apex's events.
		visitMissing(decoded.removed, decoded.added, func(record *zone.Record) { visit(&events[index], record, -1) })
		visitMissing(decoded.added, decoded.removed, func(record *zone.Record) { visit(&events[index], record, 1) })
	}
	return nil
}

// visitMissing visits each of records that others lacks. Both are sorted.
func visitMissing(records, others []zone.Record, visit func(*zone.Record)) {
	for index := range records {
		record := &records[index]
		for len(others) > 0 && zone.CompareRecords(&others[0], record) < 0 {
			others = others[1:]
		}
		if len(others) == 0 || zone.CompareRecords(&others[0], record) != 0 || others[0].TTL != record.TTL || !slices.Equal(others[0].Data, record.Data) {
			visit(record)
		}
	}
}
