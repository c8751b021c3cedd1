package meta

import (
	"context"
	"fmt"
	"maps"

	"github.com/stripedns/stripedns/internal/model"
)

// WriteRequirements lists what every front end must know before an update is written to a zone.
type WriteRequirements struct {
	// FlaggedAnchors lists the anchors that the update may give a wildcard, DNAME or cut.
	FlaggedAnchors []Name
	// ChangesSOA says that the update may change the SOA record, so that it must not be cached.
	ChangesSOA bool
}

// getVersion returns the catalog version since which zone meets the requirements, if it does.
func (r *WriteRequirements) getVersion(zone *Zone) (version model.CatalogVersion, isMet bool) {
	for _, anchor := range r.FlaggedAnchors {
		flag, _ := zone.GetAnchorFlag(anchor)
		if flag == 0 {
			return 0, false
		}
		version = max(version, flag)
	}
	if !r.ChangesSOA {
		return version, true
	}
	return max(version, zone.SOAVersion), len(zone.SOA) == 0 && !zone.IsSOALocked
}

// IsWritable reports, without I/O, whether zone meets the requirements and this is published.
// The write must carry the version of the State that zone came from.
func (c *Catalog) IsWritable(zone *Zone, requirements *WriteRequirements) bool {
	version, isMet := requirements.getVersion(zone)
	return isMet && c.IsPublished(version)
}

// PrepareWrite records and publishes the requirements. The caller then routes again under the
// cached State and checks IsWritable. It returns ErrNotFound if the zone was replaced or deleted.
func (c *Catalog) PrepareWrite(ctx context.Context, id model.ZoneID, requirements *WriteRequirements) error {
	version, state, err := c.submit(ctx, &prepareWrite{ID: id, Requirements: *requirements})
	if err != nil {
		return err
	}
	if zone := state.FindZoneByID(id); zone == nil || c.IsWritable(zone, requirements) {
		return nil
	}
	if err := c.Publish(ctx, version); err != nil {
		return err
	}
	// The record only saves other front ends from publishing again, so a failure does not matter.
	_, _, _ = c.submit(ctx, &recordPublication{Version: version})
	return nil
}

// CacheSOA puts a zone's SOA record back into the catalog. It publishes a lock, which fences the
// updates that were routed while the SOA was uncached, and then calls readSOA for a linearizable
// read of the record. It returns ErrConflict if an update of the SOA broke the lock meanwhile.
func (c *Catalog) CacheSOA(ctx context.Context, id model.ZoneID, readSOA func(context.Context) ([]byte, error)) error {
	lockVersion, _, err := c.submitAndPublish(ctx, &lockSOA{ID: id})
	if err != nil {
		return err
	}
	record, err := readSOA(ctx)
	if err != nil {
		return err
	}
	_, _, err = c.submitAndPublish(ctx, &cacheSOA{ID: id, LockVersion: lockVersion, SOA: record})
	return err
}

// modifyZone replaces a served zone by a shallow copy that modify has changed.
func (s *State) modifyZone(id model.ZoneID, modify func(*Zone) error) error {
	served := s.FindZoneByID(id)
	if served == nil {
		return fmt.Errorf("zone with ID %d %w", id, ErrNotFound)
	}
	zone := *served
	if err := modify(&zone); err != nil {
		return err
	}
	s.putZone(&zone)
	return nil
}

func (z *Zone) flagAnchors(anchors []Name, version model.CatalogVersion) error {
	z.SplitPoints = maps.Clone(z.SplitPoints)
	for _, anchor := range anchors {
		switch flag, isAnchor := z.GetAnchorFlag(anchor); {
		case !isAnchor:
			return fmt.Errorf("%s is not the apex or a split point of zone %s: %w", anchor, z.Name, ErrInvalid)
		case flag != 0:
		case anchor == z.Name:
			z.ApexFlag = version
		default:
			z.SplitPoints[anchor] = version
		}
	}
	return nil
}

type prepareWrite struct {
	ID           model.ZoneID
	Requirements WriteRequirements
}

func (c *prepareWrite) apply(state *State) error {
	return state.modifyZone(c.ID, func(zone *Zone) error {
		if _, isMet := c.Requirements.getVersion(zone); isMet {
			return errUnchanged
		}
		if c.Requirements.ChangesSOA {
			zone.SOA, zone.IsSOALocked, zone.SOAVersion = nil, false, state.Version
		}
		return zone.flagAnchors(c.Requirements.FlaggedAnchors, state.Version)
	})
}

type lockSOA struct{ ID model.ZoneID }

func (c *lockSOA) apply(state *State) error {
	return state.modifyZone(c.ID, func(zone *Zone) error {
		if len(zone.SOA) > 0 {
			return fmt.Errorf("cached SOA of zone %s %w", zone.Name, ErrExists)
		}
		zone.IsSOALocked, zone.SOAVersion = true, state.Version
		return nil
	})
}

type cacheSOA struct {
	ID          model.ZoneID
	LockVersion model.CatalogVersion
	SOA         []byte
}

func (c *cacheSOA) apply(state *State) error {
	return state.modifyZone(c.ID, func(zone *Zone) error {
		if !zone.IsSOALocked || zone.SOAVersion != c.LockVersion {
			return fmt.Errorf("caching the SOA of zone %s %w", zone.Name, ErrConflict)
		}
		zone.SOA, zone.IsSOALocked, zone.SOAVersion = c.SOA, false, state.Version
		return nil
	})
}
