package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

var errFixedSerial = errors.New("the zone's serial is set by its primary or its external signer")

var errOversized = errors.New("its changes without a serial exceed the limit of an incremental transfer")

// zoneRound is the part of a round that concerns one zone. The parts of a round run concurrently.
type zoneRound struct {
	log       *Log
	options   *Options
	round     *cursor
	zone      *catalog.Zone
	startedAt time.Time
	// hasEvents says that the round changes the zone. events lacks those of appendChunk.
	hasEvents bool
	events    []journal.Event
	// isOversized says that cursor.Oversized lists the zone.
	isOversized bool
	// storeRound must succeed before the head is written. The steps before that do no harm if another sequencer wins the round.
	storeRound func() error
	// mayRaise says that the zone's last serial is old enough for another.
	mayRaise bool
	// isBusy says that the next round is waiting. trim, unless nil, was started by such a round.
	isBusy bool
	trim   *historyTrim
	// serial is the last one that the history has reached, or nil for whichever the apex has.
	serial *uint32

	// storedHead is nil until it is read.
	storedHead *head
	head       head
	effect     roundEffect
	// apex was read after all events were visible, unless apexErr or isApexCached is set.
	apex         kv.ReadResult
	apexErr      error
	isApexCached bool
	// nextApex, unless nil, is the apex with the new serial. Its content has not changed lately, so the next round can assume it.
	nextApex []byte

	hasTriedRaise, hasSealed bool
	// shortage is shared by the parts of the round. isShortOfSpace says that a shard has refused a segment or a part as growth.
	shortage       *shortage
	isShortOfSpace atomic.Bool
	// excessSize is the bytes that trimExcess has yet to delete. It is negative after the deletion of a larger segment.
	excessSize      int64
	hasTrimmedEarly bool
	// defersParts says that storeSegments writes no part.
	defersParts bool
	// err fails the round. raiseErr and historyErr concern only this zone; the latter has discarded its history.
	err, raiseErr, historyErr error
}

// zoneResults is what a zoneRound with a nextApex has written.
type zoneResults struct {
	head head
	apex kv.ReadResult
}

// isZoneError reports whether err comes from the data of one zone, so that repeating the round would not help.
func isZoneError(err error) bool {
	return errors.Is(err, errMalformed) || errors.Is(err, kv.ErrMayBeLost) || isTooLarge(err)
}

// isTooLarge reports whether err says that the history has no room for the changes of a round.
func isTooLarge(err error) bool {
	return errors.Is(err, errOversized) || errors.Is(err, errSpaceTimeout)
}

// storeSegments stores segments and the parts of the round.
func (z *zoneRound) storeSegments(ctx context.Context, segments []kv.Item) error {
	getSize, forcedSize := func(segment kv.Item) int { return len(segment.Value) }, 0
	for _, segment := range segments {
		forcedSize += getSize(segment)
	}
	if forcedSize <= maxSystemSegmentSize {
		forcedSize = 0
	}
	var errs [2]error
	z.log.runAll(len(errs), func(index int) {
		if index == 0 {
			errs[index] = z.storeInAdmittedClass(forcedSize, func(class kv.WriteClass) error {
				for _, batch := range splitForClass(segments, class, getSize) {
					if err := z.log.storeSegments(ctx, z.zone.ID, z.head.version, batch, class, z.storeRound); err != nil {
						return err
					}
				}
				return nil
			})
		} else if !z.defersParts {
			errs[index] = z.storeParts(ctx)
		}
	})
	return cmp.Or(errs[:]...)
}

// appendChunk stores events in segments, unless the history has the round. No head lists those segments before run.
func (z *zoneRound) appendChunk(ctx context.Context, events []journal.Event) {
	if z.loadHead(ctx); z.err == nil && z.mayLackParts() {
		z.err = z.planParts(events)
	}
	if z.err != nil || z.head.Round >= z.round.Round {
		return
	}
	// The plans of the parts are complete only after the last chunk.
	z.defersParts = true
	defer func() { z.defersParts = false }()
	if z.err = z.head.appendEvents(z.round, z.zone, z.log.makeApexKey(z.zone), events, &z.effect); z.err == nil {
		z.err = z.storeSegments(ctx, z.log.moveTailToSegments(&z.head, z.zone.ID))
	}
}

// reuseResults replaces the reads of the head and the apex by what previous, the zone's part of the last round, has written. That
// saves a busy zone a round trip. Both writes are conditional, and fail if the value has changed.
func (z *zoneRound) reuseResults(previous *zoneResults) {
	z.head, z.storedHead, z.apex, z.isApexCached = previous.head, &previous.head, previous.apex, true
}

func (z *zoneRound) readApex(ctx context.Context) {
	z.apex, z.apexErr = update.ReadStripe(ctx, z.log.Store, z.log.makeApexKey(z.zone))
	z.isApexCached = false
}

func (z *zoneRound) loadHead(ctx context.Context) {
	if z.storedHead == nil {
		z.err = z.readHeadAndApex(ctx)
		z.storedHead = new(z.head)
	}
}

func (z *zoneRound) run(ctx context.Context) {
	if z.loadHead(ctx); z.err == nil && z.isOversized && z.head.Round < z.round.Round {
		z.err = errOversized
	} else if z.err == nil {
		if z.err = z.advanceHead(ctx); z.err == nil {
			z.effect.parts = nil // The head lists them, so no later error may discard them.
			z.err = z.trimExcess(ctx)
		}
	}
	if z.err != nil && len(z.effect.parts) > 0 && errors.Is(z.storeRound(), errSuperseded) {
		z.discardParts(ctx)
	}
	if !isZoneError(z.err) {
		return
	}
	z.historyErr = fmt.Errorf("zone %s needs a full transfer: %w", z.zone.Name, z.err)
	z.head, z.serial, z.hasSealed = *z.storedHead, nil, false
	switch serial := z.getPrimarySerial(ctx); {
	case !isZoneError(z.err):
		return
	case serial != nil:
		z.head.sealGap(z.round, *serial)
		z.hasSealed = true
	default:
		z.head.interrupt(z.round, z.getVisibleSerial())
	}
	if z.err = z.writeHead(ctx); z.err == nil {
		z.discardParts(ctx)
	} else if errors.Is(z.err, kv.ErrMayBeLost) {
		z.err = nil // No process can read the head until the zone is repaired.
	}
}

// getPrimarySerial returns the present serial if the zone is a secondary whose round is too large, and otherwise nil. It sets z.err
// if it cannot tell.
func (z *zoneRound) getPrimarySerial(ctx context.Context) *uint32 {
	if !isTooLarge(z.err) || !z.zone.IsSecondary() {
		return nil
	}
	state, err := z.log.Catalog.WaitForVersion(ctx, z.apex.CatalogVersion)
	if err = cmp.Or(z.apexErr, err); err != nil {
		z.err = err
		return nil
	}
	if served := state.FindZoneByID(z.zone.ID); served == nil || !served.IsSecondary() {
		return nil
	}
	return z.getVisibleSerial()
}

func (z *zoneRound) readHeadAndApex(ctx context.Context) (err error) {
	z.log.runAll(2, func(index int) {
		if index == 0 {
			z.head, err = z.log.readHead(ctx, z.round.Generation, z.zone.ID)
		} else {
			z.readApex(ctx)
		}
	})
	// A head that looks empty may belong to a later generation.
	if err == nil && z.head.Round == 0 && z.head.version != 0 {
		if current, err := z.log.readCursor(ctx); err != nil || current.Generation != z.round.Generation {
			return cmp.Or(err, errSuperseded)
		}
	}
	return err
}

// advanceHead appends the events unless the history has them, and raises the serial if that is due.
func (z *zoneRound) advanceHead(ctx context.Context) error {
	h := &z.head
	isChanged := z.hasEvents && h.Round < z.round.Round
	var segments []kv.Item
	stored := *h
	if isChanged {
		if err := h.appendEvents(z.round, z.zone, z.log.makeApexKey(z.zone), z.events, &z.effect); err != nil {
			return err
		}
		h.finishRound(z.round, z.effect, z.getVisibleSerial())
		segments = z.log.moveTailToSegments(h, z.zone.ID)
	} else if err := z.repeatParts(ctx); err != nil {
		return err
	}
	// During a shortage the head waits for the parts, so that no reader waits for one that is refused.
	if !isChanged || len(z.effect.parts) == 0 || z.shortage.isActive(z.startedAt) {
		return z.storeHead(ctx, stored, segments, isChanged)
	}
	// The slowest shard takes about as long for its part as the other writes do together, so the head does not wait for it.
	var errs [2]error
	z.defersParts = true
	z.log.runAll(len(errs), func(index int) {
		if index == 0 {
			errs[index] = z.storeHead(ctx, stored, segments, isChanged)
		} else {
			errs[index] = z.storeParts(ctx)
		}
	})
	if errs[0] == nil && isZoneError(errs[1]) {
		// The history is interrupted after the head that lists the missing part, and after the serial of that head.
		z.storedHead = new(*h)
		z.readApex(ctx)
	}
	return cmp.Or(errs[:]...)
}

// storeHead completes advanceHead, which has made z.head and segments from stored.
func (z *zoneRound) storeHead(ctx context.Context, stored head, segments []kv.Item, isChanged bool) (err error) {
	h, trimmed := &z.head, stored
	z.serial, z.hasSealed = cmp.Or(h.Serial, z.serial), z.hasEvents && h.SealedRound == z.round.Round
	z.hasTriedRaise = z.mayRaise && h.needsSerial(z.zone, z.round)
	var raised *journal.Event
	var trimErr error
	z.log.runAll(3, func(index int) {
		switch {
		case index == 0:
			err = z.storeSegments(ctx, segments)
		case index == 1 && isChanged:
			trimErr = z.advanceTrim(ctx, &trimmed)
		case index == 2 && z.hasTriedRaise:
			raised, z.raiseErr = z.raiseSerial(ctx)
		}
	})
	h.applyTrim(&stored, &trimmed)
	if err = cmp.Or(err, trimErr); err == nil && raised != nil {
		isSealed := h.sealAhead(z.round, z.zone, raised, z.options.Now())
		isChanged, z.hasSealed, z.serial = isChanged || isSealed, z.hasSealed || isSealed, cmp.Or(h.Serial, z.serial)
	}
	if err != nil || !isChanged {
		return err
	}
	return z.writeHead(ctx)
}

// historyTrim is a Log.trimHistory that no round waits for.
type historyTrim struct {
	before head
	// after receives the trimmed head. If the trim has failed, a round repeats it and so reports the error.
	after     chan head
	hasFailed bool
}

// applyTrim repeats on h the Log.trimHistory that has made after from before.
func (h *head) applyTrim(before, after *head) {
	h.FirstSegment, h.TrimTime, h.TrimmedSerial = after.FirstSegment, after.TrimTime, after.TrimmedSerial
	h.SegmentsSize += after.SegmentsSize - before.SegmentsSize
}

// advanceTrim trims h, the stored head. In a busy zone it leaves that to a task, whose result a later round takes.
func (z *zoneRound) advanceTrim(ctx context.Context, h *head) error {
	if z.trim == nil && (!z.isBusy || z.options.StartTask == nil || !h.isTrimDue(z.round.Time, false)) {
		return z.log.trimHistory(ctx, h, z.zone, z.round.Time, 0)
	}
	if z.trim == nil {
		trim, log, served, now := &historyTrim{before: *h, after: make(chan head, 1)}, z.log, z.zone, z.round.Time
		z.trim = trim
		z.options.StartTask(func(ctx context.Context) {
			trimmed := trim.before
			trim.hasFailed = log.trimHistory(ctx, &trimmed, served, now, 0) != nil
			trim.after <- trimmed
		})
	}
	if len(z.trim.after) == 0 {
		return nil
	}
	trim, after := z.trim, <-z.trim.after
	if z.trim = nil; trim.hasFailed {
		return z.log.trimHistory(ctx, h, z.zone, z.round.Time, 0)
	}
	if h.Generation == trim.before.Generation && h.FirstSegment == trim.before.FirstSegment {
		h.applyTrim(&trim.before, &after)
	}
	return nil
}

func (z *zoneRound) writeHead(ctx context.Context) error {
	if err := z.storeRound(); err != nil {
		return err
	}
	if z.log.Catalog.GetState().GetFormat() < kv.Format4 {
		z.head.Run = nil
	}
	result := z.log.Store.Write(ctx, newSwap(z.log.makeHeadKey(z.zone.ID), z.head.version, encodeValue(&z.head)))[0]
	z.head.version = result.Version
	return checkSwap(&result)
}

// getVisibleSerial returns the serial of z.apex, or nil if that is unknown.
func (z *zoneRound) getVisibleSerial() *uint32 {
	soa, err := zone.ExtractSOA(z.apex.Value, z.zone.Layout.Apex)
	if err != nil || z.isApexCached {
		return nil
	}
	return new(soa.GetSerial(0))
}

// raiseSerial returns its change of the SOA record and that record's signatures, or nil if it has made none.
func (z *zoneRound) raiseSerial(ctx context.Context) (*journal.Event, error) {
	if z.apexErr != nil {
		return nil, z.apexErr
	}
	state, err := z.log.Catalog.WaitForVersion(ctx, z.apex.CatalogVersion)
	if err == nil && state.IsSerialFrozen(z.zone.Name) {
		state, err = z.log.Catalog.Refresh(ctx) // The end of a freeze is not published.
	}
	if err != nil || state.IsSerialFrozen(z.zone.Name) {
		return nil, cmp.Or(err, update.ErrStaleCatalog)
	}
	served, apex, key := state.FindZoneByID(z.zone.ID), z.zone.Layout.Apex, z.log.makeApexKey(z.zone)
	if served == nil || served.IsSecondary() || served.Layout.Chain != nil && z.options.SignSOA == nil {
		return nil, errFixedSerial
	}
	soa, err := zone.ExtractSOA(z.apex.Value, apex)
	if err != nil {
		return nil, err
	}
	z.serial = cmp.Or(z.serial, new(soa.GetSerial(0)))
	// Another serial is on its way through the journal, and will seal the history.
	if *z.serial != soa.GetSerial(0) {
		return nil, nil
	}
	records := []zone.Record{soa.WithSerial(apex, soa.GetNextSerial(z.options.Now().Unix()))}
	if served.Layout.Chain != nil {
		signatures, err := z.options.SignSOA(ctx, served, records[0])
		if err != nil || len(signatures) == 0 {
			return nil, cmp.Or(err, errFixedSerial)
		}
		records = append(records, signatures...)
	}
	value, err := zone.ReplaceSerial(z.apex.Value, z.apex.Version, apex, records)
	if err = cmp.Or(err, z.log.copyApex(ctx, served.ID, z.apex.Value, z.options.Now())); err != nil {
		return nil, err
	}
	expected, _ := zone.ListRecords(z.apex.Value, apex) // ReplaceSerial has decoded the value.
	_, err = z.options.Commit(ctx, update.Transaction{
		Zone: served.ID, CatalogVersion: state.Version, IgnoresFreeze: true, HasPriority: true, Class: kv.ClassSystem,
		Mutations: []update.Mutation{{Key: key, Kind: update.MutationSerial, Value: zone.EncodeSerialChange(expected, records, z.isApexCached)}},
	})
	if z.isApexCached && errors.As(err, new(*update.ConflictError)) {
		z.readApex(ctx)
		return z.raiseSerial(ctx)
	} else if err != nil {
		return nil, err
	}
	if zone.HasOnlyNewSerial(z.apex.Value) {
		z.nextApex = value
	}
	event := &journal.Event{Kind: journal.Change, Key: key}
	event.Old, event.New = zone.OmitCommonRRsets(z.apex.Value, value)
	return event, nil
}
