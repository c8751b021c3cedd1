package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// freezeRenewalInterval separates the reservation renewals of an import that replaces a served zone.
	freezeRenewalInterval = 500 * time.Millisecond
	// maxConcurrentRenewals keeps that interval if a renewal takes up to this many intervals.
	maxConcurrentRenewals = 6
	// freezeTimeout is how long an update waits for such a renewal before it aborts the import.
	freezeTimeout      = 2 * time.Second
	freezePollInterval = 20 * time.Millisecond
	// maxCountedPoll keeps a stall of the metadata group, which stops the awaited command too, from counting against that command.
	maxCountedPoll = 500 * time.Millisecond
	// lastStepTimeout is how long an update waits for the last step of a rebuild. It leaves the update 3 s of its 5 s.
	lastStepTimeout = 2 * time.Second
	// idleFreezeTimeout is the time without a renewal after which AbortExpired ends a last step, so that the zone gets serials again.
	idleFreezeTimeout = 5 * time.Second
)

// ErrZoneFrozen means that an update is refused because the replacement of its zone would discard it.
var ErrZoneFrozen = errors.New("an import is replacing the zone: repeat the update when it has finished")

// FindFreeze returns the reservation of an import that will replace the served zone name, or nil. While
// there is one, the zone is frozen: no update may be routed to it.
func (s *State) FindFreeze(name Name) *Staging {
	index := slices.IndexFunc(s.Stagings, func(staging Staging) bool { return staging.Name == name && !staging.AllowsUpdates })
	if index < 0 || s.FindZone(name) == nil {
		return nil
	}
	return &s.Stagings[index]
}

// IsSerialFrozen reports whether a rebuild of the zone is in its last step, and so has taken the next serial for its copy.
func (s *State) IsSerialFrozen(name Name) bool {
	return slices.ContainsFunc(s.Stagings, func(staging Staging) bool { return staging.Name == name && staging.IsEnding })
}

// IsStaged reports whether an import of the zone is in progress, whether or not it has frozen the zone.
func (s *State) IsStaged(name Name) bool {
	return slices.ContainsFunc(s.Stagings, func(staging Staging) bool { return staging.Name == name })
}

// StageCopy is StageZone for a copy of a served zone, whose updates continue until FreezeOriginal. An import of that zone
// makes the copy fail, so StageCopy aborts a crashed one, as an update does.
func (o *zoneOperations) StageCopy(ctx context.Context, name Name) (*StagedZone, error) {
	for _, staging := range o.GetState().Stagings {
		if staging.Name != name || staging.AllowsUpdates || staging.IsEnding {
			continue
		}
		if err := o.WaitUntilWritable(ctx, &staging); err != nil && !errors.Is(err, ErrZoneFrozen) {
			return nil, err
		}
	}
	return o.stageZone(ctx, &stageZone{Name: name, MayReplace: true, AllowsUpdates: true})
}

// FreezeOriginal is Freeze for StageCopy. It fails unless the zone with the ID original is still served.
func (z *StagedZone) FreezeOriginal(ctx context.Context, original kv.ZoneID) error {
	_, err := z.catalog.submitAndPublish(ctx, &freezeOriginal{ID: z.ID, Original: original})
	return err
}

// FreezeOriginalExtended is FreezeOriginal with Staging.IsExtended. The caller must follow it with Commit, Abort or UnfreezeOriginal.
func (z *StagedZone) FreezeOriginalExtended(ctx context.Context, original kv.ZoneID) error {
	_, err := z.catalog.submitAndPublish(ctx, &freezeOriginal{ID: z.ID, Original: original, IsExtended: true})
	return err
}

// UnfreezeOriginal lets the original take updates again.
func (z *StagedZone) UnfreezeOriginal(ctx context.Context) error {
	_, _, err := z.catalog.submit(ctx, &unfreezeOriginal{ID: z.ID})
	return err
}

type freezeOriginal struct {
	ID, Original kv.ZoneID
	IsExtended   bool `cbor:",omitempty"`
}

func (c *freezeOriginal) apply(state *State) error {
	index := state.findStaging(c.ID)
	if index < 0 || state.FindZoneByID(c.Original) == nil {
		return fmt.Errorf("the reservation of the rebuild expired, or the zone was replaced or deleted: %w", ErrAborted)
	}
	state.Stagings = slices.Clone(state.Stagings)
	state.Stagings[index].AllowsUpdates, state.Stagings[index].IsEnding, state.Stagings[index].IsExtended = false, true, c.IsExtended
	return nil
}

// unfreezeOriginal undoes freezeOriginal, unless the copy is already proposed.
type unfreezeOriginal struct{ ID kv.ZoneID }

func (c *unfreezeOriginal) apply(state *State) error {
	index := state.findStaging(c.ID)
	if index < 0 || !state.Stagings[index].IsEnding || state.FindPendingChange(state.Stagings[index].Name) != nil {
		return errUnchanged
	}
	state.Stagings = slices.Clone(state.Stagings)
	state.Stagings[index].AllowsUpdates, state.Stagings[index].IsEnding, state.Stagings[index].IsExtended = true, false, false
	return nil
}

// IsUnfrozen reports whether the cached State lets the original take updates. Commit then fails without an effect.
func (z *StagedZone) IsUnfrozen() bool {
	state := z.catalog.GetState()
	index := state.findStaging(z.ID)
	return index >= 0 && state.Stagings[index].AllowsUpdates
}

// Freeze returns once every shard rejects the updates that were routed before the zone was staged.
// The served zone then keeps its content until the import commits or loses its reservation.
func (z *StagedZone) Freeze(ctx context.Context) error {
	return z.catalog.Publish(ctx, z.catalog.GetState().Version)
}

// WaitUntilWritable returns nil once the cached State no longer has freeze. A short import ends meanwhile.
// If the import renews its reservation instead, the result is ErrZoneFrozen, unless it is in its last step.
// If it does neither, it has probably crashed, and WaitUntilWritable aborts it. It only
// ends the freeze of a last step, and the rebuild repeats that step. It also does so after lastStepTimeout, unless the freeze is extended.
func (o *zoneOperations) WaitUntilWritable(ctx context.Context, freeze *Staging) error {
	lastStepDeadline := o.options.Now().Add(lastStepTimeout)
	for waited := time.Duration(0); waited < freezeTimeout; {
		startedAt := o.options.Now()
		state, err := o.Refresh(ctx)
		if err != nil {
			return err
		}
		index := state.findStaging(freeze.ID)
		switch {
		case index < 0 || state.Stagings[index].AllowsUpdates || state.FindPendingChange(freeze.Name) != nil:
			return nil
		case freeze.IsEnding && !state.Stagings[index].IsExtended && o.options.Now().After(lastStepDeadline):
			return o.endFreeze(ctx, freeze)
		case waited == 0:
			freeze = &state.Stagings[index] // The caller's State may predate the last renewal.
		case state.Stagings[index].Deadline == freeze.Deadline:
		case freeze.IsEnding:
			freeze, waited = &state.Stagings[index], 0
		default:
			return fmt.Errorf("zone %s: %w", freeze.Name, ErrZoneFrozen)
		}
		if err := o.store.Sleep(ctx, freezePollInterval); err != nil {
			return err
		}
		waited += o.measurePoll(startedAt, freezePollInterval)
	}
	return o.endFreeze(ctx, freeze)
}

// endFreeze keeps the reservation of a rebuild, so that a paused command can continue.
func (o *zoneOperations) endFreeze(ctx context.Context, freeze *Staging) error {
	var entry command = &abortStaging{ID: freeze.ID, IfDeadline: freeze.Deadline}
	if freeze.IsEnding {
		entry = &unfreezeOriginal{ID: freeze.ID}
	}
	_, _, err := o.submit(ctx, entry)
	return err
}

// measurePoll returns the time that a read of the catalog and a sleep of interval have taken since startedAt, up to maxCountedPoll.
func (o *zoneOperations) measurePoll(startedAt time.Time, interval time.Duration) time.Duration {
	return min(max(o.options.Now().Sub(startedAt), interval), maxCountedPoll)
}
