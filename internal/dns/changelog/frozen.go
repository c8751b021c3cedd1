package changelog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
)

// Updates wait for the last step of a rebuild, so that step does not wait for a serial. It reads the last changes from the
// journals, and they get the first serial of the new copy. catalog.State.IsSerialFrozen keeps the sequencer from using that serial.

// errReplaced ends the wait for a serial that a zone will never get.
var errReplaced = fmt.Errorf("%w, and the zone was replaced or deleted meanwhile: %w", ErrNotSealed, catalog.ErrConflict)

// checkNotRebuilt returns errReplaced once the zone id is no longer served.
func (l *Log) checkNotRebuilt(ctx context.Context, id kv.ZoneID) error {
	state := l.Catalog.GetState()
	if served := state.FindZoneByID(id); served != nil && state.IsStaged(served.Name) {
		_, _ = l.Catalog.Refresh(ctx) // Without the metadata group, no rebuild ends.
	}
	if l.Catalog.GetState().IsZoneDead(id) {
		return errReplaced
	}
	return nil
}

// ReadLastChanges returns the deltas from serial to the last seal, and the sum of all later changes without the SOA record. The zone's
// freeze must be published. It waits only until the committed transactions have released their locks, and returns ErrNotSealed
// after about timeout.
func (l *Log) ReadLastChanges(ctx context.Context, served *catalog.Zone, serial uint32, timeout time.Duration) (*History, Delta, error) {
	for poll := l.newPoller(timeout); ; {
		history, unsealed, err := l.tryReadLastChanges(ctx, served, serial)
		if !errors.Is(err, ErrNotSealed) && !errors.Is(err, ErrConcurrentChange) && !errors.Is(err, journal.ErrLost) {
			return history, unsealed, err
		}
		if err := poll.sleep(ctx); err != nil {
			return nil, Delta{}, err
		}
	}
}

func (l *Log) tryReadLastChanges(ctx context.Context, served *catalog.Zone, serial uint32) (history *History, unsealed Delta, _ error) {
	before, err := l.readCursorAndHead(ctx, served.ID)
	if err == nil {
		err = l.checkFirstSerial(ctx, before, served.ID)
	}
	if err == nil {
		err = l.checkReleased(ctx, before.cursor, served.ID)
	}
	if err == nil {
		unsealed, err = sumChanges(func(visit recordVisitor) error { return l.visitChangesSince(ctx, served, before, false, visit) })
	}
	if err != nil {
		return nil, Delta{}, err
	}
	history, unsealed = &History{}, Delta{Removed: unsealed.Removed[1:], Added: unsealed.Added[1:]}
	switch last := before.head.Serial; {
	case before.head.precedesFirstSeal(served, before.cursor) && len(unsealed.Removed)+len(unsealed.Added) > 0:
		err = ErrNotSealed // The start of the generation is no serial, as in OpenView.
	case last != nil && *last != serial:
		history, err = l.OpenHistory(ctx, served, &serial, last)
	}
	return history, unsealed, err
}

// checkReleased returns ErrNotSealed while the journals have the commit of a transaction of the zone, but not all its changes.
func (l *Log) checkReleased(ctx context.Context, current *cursor, id kv.ZoneID) error {
	journals := l.getJournals()
	journals.MaxBytes = maxUnpublishedRead
	pass, err := journals.ReadPass(ctx)
	if err != nil {
		return err
	}
	events, err := journals.ReadUnpublished(ctx, &current.To, pass, false)
	if errors.Is(err, journal.ErrBacklog) {
		return ErrNotSealed // The sequencer will publish them.
	}
	if err == nil && !journal.AreComplete(slices.DeleteFunc(events, func(event journal.Event) bool { return event.Key.Zone() != id })) {
		return ErrNotSealed
	}
	return err
}

// WaitUntilPublished returns once the history has every change of the zone id, whose freeze must be published. No later change can then
// join its present serial. After about timeout, it returns ErrNotSealed.
func (l *Log) WaitUntilPublished(ctx context.Context, id kv.ZoneID, timeout time.Duration) error {
	for poll := l.newPoller(timeout); ; {
		state, err := l.readZoneState(ctx, id, poll)
		if err != nil || len(state.unpublished) == 0 {
			return err
		}
		if err := poll.sleep(ctx); err != nil {
			return err
		}
	}
}

// MayRaiseSerial reports whether a frozen zone whose updates all have a serial may still get another, because that one is ambiguous.
// It returns true if it cannot tell. The caller must read the serial afterwards.
func (l *Log) MayRaiseSerial(ctx context.Context, id kv.ZoneID) bool {
	state, err := l.readCursorAndHead(ctx, id)
	return err != nil || state.head.IsSerialAmbiguous
}
