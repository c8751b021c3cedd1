package catalog

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxFlaggedSplitRecords bounds zone.Layout.FlaggedSplitRecords. Every process copies that map for each command that adds to it.
const maxFlaggedSplitRecords = 8192

// minReserveFactor is the multiple of its own duration that must remain until the deadline for PrepareWrite to wait for notePublication.
// That and the update together take about twice as many round trips as the preparation.
const minReserveFactor = 4

// WriteRequirements lists what every front end must know before an update is written to a zone.
type WriteRequirements struct {
	// FlaggedSplitPoints lists the split points that the update may give a wildcard, DNAME or cut.
	FlaggedSplitPoints []Name `cbor:"FlaggedAnchors"`
	// ChangesSOA says that the update may change the SOA record, so that it must not be cached.
	ChangesSOA bool
	// Serial, unless nil, is the serial of that change. It needs kv.Format4.
	Serial *uint32 `cbor:",omitempty"`
}

// getVersion returns the catalog version since which entry meets the requirements, if it does.
func (r *WriteRequirements) getVersion(entry *Zone) (version kv.CatalogVersion, isMet bool) {
	for _, splitPoint := range r.FlaggedSplitPoints {
		if !entry.Layout.IsFlaggedInCatalog([]byte(splitPoint)) {
			return 0, false
		}
		version = entry.FlagVersion
	}
	if !r.ChangesSOA {
		return version, true
	}
	return max(version, entry.SOAVersion), entry.SOA == nil && !entry.IsSOALocked && entry.coversSerial(r.Serial)
}

// IsWritable reports, without I/O, whether entry meets the requirements and this is published.
// The write must carry the version of the State that entry came from.
func (o *zoneOperations) IsWritable(entry *Zone, requirements *WriteRequirements) bool {
	version, isMet := requirements.getVersion(entry)
	return isMet && o.IsPublished(version)
}

// PrepareWrite records and publishes the requirements. The caller then routes again under the
// cached State and checks IsWritable. It returns ErrNotFound if the zone was replaced or deleted.
func (o *zoneOperations) PrepareWrite(ctx context.Context, id kv.ZoneID, requirements *WriteRequirements) error {
	startedAt := o.options.Now()
	// The command makes lookups depend on a split point's shard, and the update fails anyway unless every shard acknowledges it.
	if err := o.probeShards(ctx); err != nil {
		return fmt.Errorf("reach every shard before changing the zone's catalog entry: %w", err)
	}
	version, state, err := o.submit(ctx, &prepareWrite{ID: id, Requirements: *requirements})
	if err != nil {
		return err
	}
	if entry := state.FindZoneByID(id); entry == nil || o.IsWritable(entry, requirements) {
		return nil
	}
	if err := o.Publish(ctx, version); err != nil {
		return err
	}
	now := o.options.Now()
	if deadline, hasDeadline := ctx.Deadline(); !hasDeadline || o.options.DisableSharing || deadline.Sub(now) > minReserveFactor*now.Sub(startedAt) {
		o.notePublication(ctx, version)
		return nil
	}
	// The update needs the remaining time, and does not depend on this command.
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), roundTimeout)
		defer cancel()
		o.notePublication(ctx, version)
	}()
	return nil
}

// CacheSOA puts a zone's SOA record back into the catalog. It publishes a lock, which fences the
// updates that were routed while the SOA was uncached, and then calls readSOA for a linearizable
// read of the record. It returns ErrConflict if an update of the SOA broke the lock meanwhile.
func (o *zoneOperations) CacheSOA(ctx context.Context, id kv.ZoneID, readSOA func(context.Context) (zone.SOA, error)) error {
	lockVersion, err := o.submitAndPublish(ctx, &lockSOA{ID: id})
	if err != nil {
		return err
	}
	record, err := readSOA(ctx)
	if err != nil {
		return err
	}
	_, err = o.submitAndPublish(ctx, &cacheSOA{ID: id, LockVersion: lockVersion, SOA: record})
	return err
}

// modifyZone replaces a served zone by a shallow copy that modify has changed.
func (s *State) modifyZone(id kv.ZoneID, modify func(*Zone) error) error {
	served := s.FindZoneByID(id)
	if served == nil {
		return fmt.Errorf("zone with ID %d %w", id, ErrNotFound)
	}
	entry := *served
	if err := modify(&entry); err != nil {
		return err
	}
	s.putZone(&entry)
	return nil
}

// modifyNamedZone is modifyZone for the zone whose apex is name.
func (s *State) modifyNamedZone(name Name, modify func(*Zone) error) error {
	served := s.FindZone(name)
	if served == nil {
		return fmt.Errorf("zone %s %w", name, ErrNotFound)
	}
	return s.modifyZone(served.ID, modify)
}

func (z *Zone) newSplitPointError(splitPoint Name) error {
	return fmt.Errorf("%s is not the apex or a split point of zone %s: %w", splitPoint, z.Name, ErrInvalid)
}

func (z *Zone) flagSplitPoints(splitPoints []Name, version kv.CatalogVersion) error {
	var unflagged [][]byte
	splitRecordCount := len(z.Layout.FlaggedSplitRecords)
	for _, splitPoint := range splitPoints {
		// The catalog does not know which names have split records, and a flag on any other name has no effect.
		if splitPoint.Validate() != nil || !splitPoint.IsWithin(z.Name) {
			return z.newSplitPointError(splitPoint)
		}
		if z.Layout.IsFlaggedInCatalog([]byte(splitPoint)) {
			continue
		}
		if z.FlagVersion = version; z.Layout.NeedsSplitRecord([]byte(splitPoint)) {
			splitRecordCount++
		}
		if splitRecordCount > maxFlaggedSplitRecords {
			z.Layout.FlagsAllSplitRecords = true
		}
		if !z.Layout.IsFlaggedInCatalog([]byte(splitPoint)) {
			unflagged = append(unflagged, []byte(splitPoint))
		}
	}
	z.Layout = z.Layout.WithFlag(unflagged...)
	return nil
}

type prepareWrite struct {
	ID           kv.ZoneID
	Requirements WriteRequirements
}

func (c *prepareWrite) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		if _, isMet := c.Requirements.getVersion(entry); isMet {
			return errUnchanged
		}
		if c.Requirements.ChangesSOA {
			if entry.SOA != nil {
				entry.FormerSOA = entry.SOA
			}
			entry.SOA, entry.IsSOALocked, entry.SOAVersion = nil, false, state.Version
			if !entry.coversSerial(c.Requirements.Serial) {
				entry.RaisedSerial = c.Requirements.Serial
			}
		}
		return entry.flagSplitPoints(c.Requirements.FlaggedSplitPoints, state.Version)
	})
}

type lockSOA struct{ ID kv.ZoneID }

func (c *lockSOA) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		if entry.SOA != nil {
			return fmt.Errorf("cached SOA of zone %s %w", entry.Name, ErrExists)
		}
		entry.IsSOALocked, entry.SOAVersion = true, state.Version
		return nil
	})
}

type cacheSOA struct {
	ID          kv.ZoneID
	LockVersion kv.CatalogVersion
	SOA         zone.SOA
}

func (c *cacheSOA) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		if !entry.IsSOALocked || entry.SOAVersion != c.LockVersion {
			return fmt.Errorf("caching the SOA of zone %s %w", entry.Name, ErrConflict)
		}
		entry.SOA, entry.FormerSOA, entry.RaisedSerial, entry.IsSOALocked, entry.SOAVersion = &c.SOA, nil, nil, false, state.Version
		return entry.validate()
	})
}
