package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// View turns the stripes of pinned shards into the content of one serial.
//
// The shards are pinned at different moments, all after the serial was sealed. For each record that has
// changed since the seal, its first change says whether it existed then. Every other record is as the
// pins show it. So the View needs no barrier, and need not know which changes precede a pin.
type View struct {
	// SOA is the SOA record of the serial.
	SOA     zone.Record
	changed map[kv.Key]*changedStripe
	// start is the state whose last seal has the serial.
	start *zoneState
}

type changedStripe struct {
	// isChanged holds the identity of each changed record, and restored those that existed at the seal.
	isChanged map[string]bool
	restored  []zone.Record
	isVisited bool
}

// ViewStart names a sealed serial of a zone. The zero value stands for the latest one.
type ViewStart struct {
	// ApexRecords is set by OpenViewAt before it calls pin. It holds the apex's present records, which may have changed since the serial.
	ApexRecords []zone.Record

	id    kv.ZoneID
	state *zoneState
}

// OpenView calls pin, which must pin every shard, and returns a View of the zone's last serial before that.
func (l *Log) OpenView(ctx context.Context, served *catalog.Zone, pin func() error) (*View, error) {
	return l.OpenViewAt(ctx, served, &ViewStart{}, func(*zone.Record) error { return pin() })
}

// OpenViewAt is OpenView for the serial of start, which it sets to the latest one unless it names one of served.
// The argument of pin, unless nil, is View.SOA, provided that no update has changed the record's other fields since that serial.
func (l *Log) OpenViewAt(ctx context.Context, served *catalog.Zone, start *ViewStart, pin func(expectedSOA *zone.Record) error) (*View, error) {
	if start.state == nil || start.id != served.ID {
		state, err := l.readCursorAndHead(ctx, served.ID)
		if err != nil {
			return nil, err
		}
		*start = ViewStart{id: served.ID, state: state}
	}
	before := start.state
	// Directly after an upgrade, the sequencer may not have begun.
	if before.cursor.version == 0 {
		return nil, cmp.Or(l.Start(ctx), ErrConcurrentChange)
	}
	if err := l.checkFirstSerial(ctx, before, served.ID); err != nil {
		return nil, err
	}
	apexKey := l.Catalog.GetState().MakeKey(served.ID, served.Layout.Apex)
	apex, err := l.Store.Read(ctx, apexKey)
	if err != nil {
		return nil, fmt.Errorf("read the zone's apex: %w", err)
	}
	start.ApexRecords = listApexRecords(served, apex[0].Value)
	// The pin is a later entry in the log of the apex, so afterwards the journal shows every change that the read does.
	if err := pin(before.predictSOA(served, apex[0].Value)); err != nil {
		return nil, err
	}
	view := &View{changed: map[kv.Key]*changedStripe{}, start: before}
	if err := l.visitChangesSince(ctx, served, before, true, view.addChange); err != nil {
		return nil, err
	}
	// The start of the generation is no serial: it may divide a transaction, or precede a clock serial's end.
	if before.head.precedesFirstSeal(served, before.cursor) && len(view.changed) > 0 {
		return nil, ErrConcurrentChange
	}
	value, err := transaction.ReadJournaledValue(ctx, l.Store, apexKey, apex[0].Value)
	records, listErr := zone.ListRecords(value, served.Layout.Apex)
	soa := zone.FindSOA(view.changed[apexKey].undo(records))
	if err = cmp.Or(err, listErr); err != nil || soa == nil {
		return nil, cmp.Or(err, fmt.Errorf("zone %s has no SOA record: %w", served.Name, zone.ErrCorruptStripe))
	}
	view.SOA = *soa
	if stored, err := zone.ExtractSOA(value, served.Layout.Apex); err == nil && stored.FollowsClock() {
		view.SOA.Data = zone.CopyWithSerial(soa.Data, stored.GetSerial(time.Now().Unix()))
	}
	return view, nil
}

// listApexRecords returns nil if stored is malformed.
func listApexRecords(served *catalog.Zone, stored []byte) []zone.Record {
	value, _ := transaction.GetOldValue(stored)
	records, _ := zone.ListRecords(value, served.Layout.Apex)
	return slices.DeleteFunc(records, func(record zone.Record) bool { return len(record.Name) != len(served.Layout.Apex) })
}

// predictSOA returns the SOA record of the stored apex with the last sealed serial, or nil if either is unknown.
func (s *zoneState) predictSOA(served *catalog.Zone, stored []byte) *zone.Record {
	value, err := transaction.GetOldValue(stored)
	if err != nil || s.head.Serial == nil {
		return nil
	}
	soa, err := zone.ExtractSOA(value, served.Layout.Apex)
	if err != nil || soa.FollowsClock() {
		return nil
	}
	return new(soa.WithSerial(served.Layout.Apex, *s.head.Serial))
}

// ExtendView makes view valid for pins that were taken after it was opened, and before this call. The scan of those leaves
// out the keys for which isScanned holds, since it has passed them in the earlier pins.
func (l *Log) ExtendView(ctx context.Context, served *catalog.Zone, view *View, isScanned func(kv.Key) bool) error {
	extended := &View{changed: map[kv.Key]*changedStripe{}}
	if err := l.visitChangesSince(ctx, served, view.start, true, extended.addChange); err != nil {
		return err
	}
	if view.start.head.precedesFirstSeal(served, view.start.cursor) && len(extended.changed) > 0 {
		return ErrConcurrentChange
	}
	for key, stripe := range extended.changed {
		// A key that had not changed was either visited, or had no records at the serial.
		earlier := view.changed[key]
		stripe.isVisited = isScanned(key) && (earlier == nil || earlier.isVisited)
	}
	view.changed = extended.changed
	return nil
}

// readStateAfter returns a state whose unpublished events all follow the last seal of before. They repeat events of its head only if allowsRepeats is set.
func (l *Log) readStateAfter(ctx context.Context, served *catalog.Zone, before *zoneState, allowsRepeats bool) (*zoneState, error) {
	// Only sealAhead puts events before a seal that a later cursor lacks. The last of them leads to the serial of before.
	isLastSeal := func(event journal.Event) bool {
		if before.head.Serial == nil || event.Key != l.makeApexKey(served) {
			return false
		}
		decoded, _ := decodeChange(new(zone.Decoder), &event, served) // visitEvents reports a malformed change.
		closing := decoded.findSeal()
		return closing != nil && closing.To == *before.head.Serial
	}
	for range maxReadAttempts {
		after, err := l.readZoneState(ctx, served.ID, l.newPoller(backlogTimeout))
		if err != nil || !after.mayRepeatEvents() || allowsRepeats && !slices.ContainsFunc(after.unpublished, isLastSeal) {
			return after, err
		}
	}
	return nil, ErrConcurrentChange
}

// visitChangesSince visits the changes after the last seal of before, in the order of each key. If allowsRepeats is set, it may then visit some again.
func (l *Log) visitChangesSince(ctx context.Context, served *catalog.Zone, before *zoneState, allowsRepeats bool, visit recordVisitor) error {
	after, err := l.readStateAfter(ctx, served, before, allowsRepeats)
	if err != nil {
		return err
	}
	var batches []*batch
	history := &History{log: l, zone: served, head: after.head, cache: map[uint64][]batch{}}
	err = history.visitBackward(ctx, position{after.head.NextSegment, after.head.BatchCount}, func(current *batch, _ uint64) bool {
		if current.Number >= before.head.SealedCount {
			batches = append(batches, current)
		}
		return current.Number > before.head.SealedCount
	})
	if errors.Is(err, ErrNoHistory) {
		return ErrConcurrentChange
	} else if err != nil {
		return err
	}
	hasGap := after.head.IsInterrupted || slices.ContainsFunc(batches, func(current *batch) bool { return current.Seal != nil && current.Seal.IsPartial })
	if hasGap || after.cursor.Generation != before.cursor.Generation || before.head.SealedCount+uint64(len(batches)) != after.head.BatchCount {
		return ErrConcurrentChange
	}
	slices.Reverse(batches)
	if batches, err = history.readParts(ctx, batches); errors.Is(err, ErrNoHistory) {
		return ErrConcurrentChange
	} else if err != nil {
		return err
	}
	return cmp.Or(visitChanges(batches, served, visit), visitEvents(after.unpublished, served, visit))
}

// addChange uses only the first change of each record, so a repeated event has no effect.
func (v *View) addChange(event *journal.Event, record *zone.Record, increment int) {
	stripe := v.changed[event.Key]
	if stripe == nil {
		stripe = &changedStripe{isChanged: map[string]bool{}}
		v.changed[event.Key] = stripe
	}
	if identity := string(record.AppendIdentity(nil)); !stripe.isChanged[identity] {
		if stripe.isChanged[identity] = true; increment < 0 {
			stripe.restored = append(stripe.restored, *record)
		}
	}
}

func (s *changedStripe) undo(records []zone.Record) []zone.Record {
	if s == nil {
		return records
	}
	kept := slices.DeleteFunc(
		slices.Clone(records),
		func(record zone.Record) bool { return s.isChanged[string(record.AppendIdentity(nil))] },
	)
	kept = append(kept, s.restored...)
	slices.SortFunc(kept, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
	return kept
}

// Undo takes the records of transaction.ReadJournaledValue for what a pin shows at key, and returns those of the
// serial. It may run concurrently for different keys.
func (v *View) Undo(key kv.Key, records []zone.Record) []zone.Record {
	stripe := v.changed[key]
	if stripe != nil {
		stripe.isVisited = true
	}
	return stripe.undo(records)
}

// ListUnvisited returns the serial's records of the keys that the pins lack.
func (v *View) ListUnvisited() (records []zone.Record) {
	for _, key := range slices.SortedFunc(maps.Keys(v.changed), kv.Key.Compare) {
		if stripe := v.changed[key]; !stripe.isVisited {
			records = append(records, stripe.undo(nil)...)
		}
	}
	return records
}
