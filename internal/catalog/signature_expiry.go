package catalog

import (
	"context"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// SignatureExpiry says when a signature expires, and from when its renewal is overdue. Both are in Unix seconds.
type SignatureExpiry struct{ ExpiresAt, OverdueAt int64 }

// HasStaticSignatures reports whether the zone is signed, but neither the cluster nor a primary renews its signatures.
// Its records then cannot change.
func (z *Zone) HasStaticSignatures() bool {
	return z.Layout.Chain != nil && z.Signing == nil && !z.IsSecondary()
}

// HasForeignSignatures reports whether the zone is signed, but not by the cluster. Zone.FirstExpiry then applies.
func (z *Zone) HasForeignSignatures() bool {
	return z.HasStaticSignatures() || z.Layout.Chain != nil && z.IsSecondary()
}

// SetFirstExpiry sets Zone.FirstExpiry. It has no effect if the zone has been replaced or deleted.
func (o *zoneOperations) SetFirstExpiry(ctx context.Context, id kv.ZoneID, expiry SignatureExpiry) error {
	_, _, err := o.submit(ctx, &setFirstExpiry{ID: id, Expiry: expiry})
	return err
}

type setFirstExpiry struct {
	ID     kv.ZoneID
	Expiry SignatureExpiry
}

func (c *setFirstExpiry) apply(state *State) error {
	if served := state.FindZoneByID(c.ID); served == nil || !served.HasForeignSignatures() {
		return errUnchanged
	}
	return state.modifyZone(c.ID, func(entry *Zone) error {
		entry.FirstExpiry = &c.Expiry
		return nil
	})
}

// SignatureStatus summarizes the signed zones.
type SignatureStatus struct {
	// EarliestExpiry is a lower bound of the expiry of every signature, and EarliestZone the zone that sets it.
	EarliestExpiry time.Time `json:"earliest_expiry"`
	EarliestZone   string    `json:"earliest_zone"`
	// OverdueZoneCount counts the zones with a signature that should have been renewed.
	OverdueZoneCount int `json:"overdue_zone_count"`
	// OverdueZone is the one of them that expires first, at OverdueExpiry. ExpiredZoneCount of them have expired.
	OverdueZone      string    `json:"overdue_zone,omitempty"`
	OverdueExpiry    time.Time `json:"overdue_expiry,omitzero"`
	ExpiredZoneCount int       `json:"expired_zone_count"`
	// UnexpiredZones lists the overdue zones that have not expired yet, sorted by name.
	UnexpiredZones []string `json:"overdue_unexpired_zones,omitempty"`
}

// GetSignatureStatus returns nil if there is no such zone.
func (s *State) GetSignatureStatus(now time.Time) (status *SignatureStatus) {
	for served := range s.VisitZones {
		expiry := served.FirstExpiry
		if signing := served.Signing; signing != nil {
			// Renewal is due with half of the validity left.
			expiry = &SignatureExpiry{signing.EarliestExpiry, signing.EarliestExpiry - signing.Policy.ValiditySeconds*3/8}
		} else if expiry == nil {
			continue
		}
		if status == nil {
			status = new(SignatureStatus)
		}
		if status.EarliestZone == "" || expiry.ExpiresAt < status.EarliestExpiry.Unix() {
			status.EarliestExpiry, status.EarliestZone = time.Unix(expiry.ExpiresAt, 0).UTC(), served.Name.String()
		}
		if now.Unix() > expiry.OverdueAt {
			if status.OverdueZoneCount++; status.OverdueZone == "" || expiry.ExpiresAt < status.OverdueExpiry.Unix() {
				status.OverdueExpiry, status.OverdueZone = time.Unix(expiry.ExpiresAt, 0).UTC(), served.Name.String()
			}
		}
		if now.Unix() > expiry.ExpiresAt {
			status.ExpiredZoneCount++
		} else if now.Unix() > expiry.OverdueAt {
			status.UnexpiredZones = append(status.UnexpiredZones, served.Name.String())
		}
	}
	if status != nil {
		slices.Sort(status.UnexpiredZones)
	}
	return status
}
