package catalog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// barrierTimeout is the longest that a crashed export delays the updates of its zone.
	barrierTimeout = 5 * time.Second
	pinAttempts    = 3
	// barrierInterval separates two barriers of a zone, so that the updates which waited for the first
	// are written before the second. It exceeds pollInterval, within which they learn of the release.
	barrierInterval = 3 * pollInterval
)

// PinZone pins every data shard while a barrier stops the zone's updates, so the pinned views hold the
// zone as it was at one instant during the call. After the scan, check with Refresh that the zone's
// ID is still served: the data of a replaced or deleted zone is purged.
func (o *zoneOperations) PinZone(ctx context.Context, name Name) (zone *Zone, pin kv.PinID, err error) {
	for range pinAttempts {
		if zone, pin, err = o.pinUnderBarrier(ctx, name); !errors.Is(err, ErrAborted) {
			break
		}
	}
	return zone, pin, err
}

func (o *zoneOperations) pinUnderBarrier(ctx context.Context, name Name) (*Zone, kv.PinID, error) {
	if err := o.probeShards(ctx); err != nil {
		return nil, 0, fmt.Errorf("pin zone %s: %w", name, err)
	}
	if err := o.waitForBarrierInterval(ctx, name); err != nil {
		return nil, 0, err
	}
	version, state, err := o.submitHold(ctx, &raiseBarrier{Name: name, Deadline: o.getDeadline(barrierTimeout)})
	if err != nil {
		return nil, 0, err
	}
	zone := state.FindZone(name)
	if zone == nil {
		return nil, 0, fmt.Errorf("zone %s %w", name, ErrNotFound)
	}
	pin, err := o.pinAndRelease(ctx, version, &releaseBarrier{Name: name, Version: version})
	if err != nil {
		return nil, 0, fmt.Errorf("pin zone %s: %w", name, err)
	}
	return zone, pin, nil
}

// PinZones is PinZone for several zones under one barrier, which costs no more than that of one zone. The
// pin shows nothing of a zone that is no longer served.
func (o *zoneOperations) PinZones(ctx context.Context, ids []kv.ZoneID) (kv.PinID, error) {
	if err := o.probeShards(ctx); err != nil {
		return 0, err
	}
	version, _, err := o.submitHold(ctx, &raiseBarriers{IDs: ids, Deadline: o.getDeadline(barrierTimeout)})
	if err != nil {
		return 0, err
	}
	return o.pinAndRelease(ctx, version, &releaseBarriers{IDs: ids, Version: version})
}

// probeShards keeps an export that must fail from stopping updates until its barrier expires.
func (o *zoneOperations) probeShards(ctx context.Context) error {
	keys := make([]kv.Key, o.GetState().ShardCount)
	for index := range keys {
		keys[index] = kv.MakeShardKey(kv.ProbeZone, kv.ShardID(index+1), len(keys), 0)
	}
	_, err := o.store.Read(ctx, keys...)
	return err
}

// pinAndRelease pins every shard under the barrier that version has raised.
func (o *zoneOperations) pinAndRelease(ctx context.Context, version kv.CatalogVersion, release command) (pin kv.PinID, err error) {
	if err = o.Publish(ctx, version); err == nil {
		pin, err = o.PinShards(ctx)
	}
	if err == nil {
		// The release succeeds only if the barrier stood during all the pins.
		version, _, err = o.submit(ctx, release)
	}
	if err != nil {
		_ = o.submitCleanup(ctx, release) // If it fails, the barrier expires.
		return 0, err
	}
	// The publication only spares front ends a read of the metadata group, so a failure does not matter.
	_ = o.Publish(ctx, version)
	return pin, nil
}

// PinShards pins every data shard, each at its own instant during the call, and delays no write. The
// caller releases the pin, also after an error.
func (o *zoneOperations) PinShards(ctx context.Context) (kv.PinID, error) {
	random := o.store.NewID()
	pin := kv.PinID(binary.BigEndian.Uint64(random[:]) | 1)
	_, err := o.writeEveryShard(ctx, kv.Write{Kind: kv.WritePin, Pin: pin})
	return pin, err
}

// waitForBarrierInterval returns once the zone has no barrier, barrierInterval after it last had none.
func (o *zoneOperations) waitForBarrierInterval(ctx context.Context, name Name) error {
	for hasWaited := false; ; hasWaited = true {
		state, err := o.Refresh(ctx)
		if err != nil {
			return err
		}
		zone := state.FindZone(name)
		if zone == nil || len(zone.Barriers) == 0 && hasWaited {
			return nil
		}
		if err := o.WaitForBarriers(ctx, zone); err != nil {
			return err
		}
		if err := o.store.Sleep(ctx, barrierInterval); err != nil {
			return err
		}
	}
}

// WaitForBarriers returns once the barriers that zone lists are gone from the cached State. It
// removes those that have expired.
func (o *zoneOperations) WaitForBarriers(ctx context.Context, zone *Zone) error {
	for len(zone.Barriers) > 0 {
		// A failed Refresh can still install the release, from another server.
		_, err := o.Refresh(ctx)
		current := o.GetState().FindZoneByID(zone.ID)
		isAwaited := func(barrier Barrier) bool { return slices.Contains(zone.Barriers, barrier) }
		if current == nil || !slices.ContainsFunc(current.Barriers, isAwaited) {
			break
		}
		if err != nil {
			return err
		}
		if err := o.submitReleases(ctx, o.listExpiredBarriers(current)); err != nil {
			return err
		}
		if err := o.store.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
	return nil
}

func (o *zoneOperations) listExpiredBarriers(zone *Zone) (releases []command) {
	for _, barrier := range zone.Barriers {
		if o.observeAge(barrier.Version, barrier.Deadline) > barrierTimeout {
			releases = append(releases, &releaseBarrier{Name: zone.Name, Version: barrier.Version})
		}
	}
	return releases
}

type raiseBarrier struct {
	Name     Name
	Deadline UnixMilli
}

func (c *raiseBarrier) apply(state *State) error {
	return state.modifyNamedZone(c.Name, func(zone *Zone) error {
		zone.Barriers = append(slices.Clip(zone.Barriers), Barrier{Version: state.Version, Deadline: c.Deadline})
		return nil
	})
}

type releaseBarrier struct {
	Name    Name
	Version kv.CatalogVersion
}

func (c *releaseBarrier) apply(state *State) error {
	isReleased := func(barrier Barrier) bool { return barrier.Version == c.Version }
	served := state.FindZone(c.Name)
	if served == nil || !slices.ContainsFunc(served.Barriers, isReleased) {
		return fmt.Errorf("the export barrier expired or the zone changed: %w", ErrAborted)
	}
	return state.modifyZone(served.ID, func(zone *Zone) error {
		zone.Barriers = slices.DeleteFunc(slices.Clone(zone.Barriers), isReleased)
		return nil
	})
}

// raiseBarriers is raiseBarrier for each of the zones that is served.
type raiseBarriers struct {
	IDs      []kv.ZoneID
	Deadline UnixMilli
}

func (c *raiseBarriers) apply(state *State) error {
	return state.applyToZones(c.IDs, func(name Name) command { return &raiseBarrier{Name: name, Deadline: c.Deadline} })
}

// releaseBarriers is releaseBarrier for each of the zones that is served. If one barrier has been removed,
// it fails, and the others expire as that one did.
type releaseBarriers struct {
	IDs     []kv.ZoneID
	Version kv.CatalogVersion
}

func (c *releaseBarriers) apply(state *State) error {
	return state.applyToZones(c.IDs, func(name Name) command { return &releaseBarrier{Name: name, Version: c.Version} })
}

func (s *State) applyToZones(ids []kv.ZoneID, makeCommand func(Name) command) error {
	for _, id := range ids {
		if served := s.FindZoneByID(id); served != nil {
			if err := makeCommand(served.Name).apply(s); err != nil {
				return err
			}
		}
	}
	return nil
}
