package catalog

import (
	"cmp"
	"context"

	"github.com/stripedns/stripedns/internal/kv"
)

// ZoneLabels are the settings of a PowerDNS zone that clients of the API write and expect to read back.
// They have no effect.
type ZoneLabels struct {
	Kind       string `cbor:",omitempty" json:"kind,omitempty"`
	Account    string `cbor:",omitempty" json:"account,omitempty"`
	SOAEditAPI string `cbor:",omitempty" json:"soa_edit_api,omitempty"`
}

// LabelChange replaces each of the ZoneLabels whose field is not nil.
type LabelChange struct {
	Kind, Account, SOAEditAPI *string `cbor:",omitempty"`
}

// ApplyTo returns labels after the change.
func (c *LabelChange) ApplyTo(labels ZoneLabels) ZoneLabels {
	return ZoneLabels{
		Kind: *cmp.Or(c.Kind, &labels.Kind), Account: *cmp.Or(c.Account, &labels.Account), SOAEditAPI: *cmp.Or(c.SOAEditAPI, &labels.SOAEditAPI),
	}
}

// SetZoneLabels returns once every front end reads the new labels.
func (o *zoneOperations) SetZoneLabels(ctx context.Context, name Name, labels ZoneLabels) error {
	_, err := o.submitAndPublish(ctx, &setZoneLabels{Name: name, Labels: labels})
	return err
}

// ChangeZoneLabels is SetZoneLabels for some of the labels.
func (o *zoneOperations) ChangeZoneLabels(ctx context.Context, name Name, change LabelChange) error {
	_, err := o.submitAndPublish(ctx, &setZoneLabels{Name: name, Change: &change})
	return err
}

type setZoneLabels struct {
	Name   Name
	Labels ZoneLabels
	// Change, unless nil, applies instead of Labels.
	Change *LabelChange `cbor:",omitempty"`
}

func (c *setZoneLabels) apply(state *State) error {
	return state.modifyNamedZone(c.Name, func(zone *Zone) error {
		if c.Change != nil {
			zone.Labels = c.Change.ApplyTo(zone.Labels)
		} else {
			zone.Labels = c.Labels
		}
		return nil
	})
}

// SetAuditNeeded sets Zone.NeedsAudit. It has no effect if the zone has been replaced or deleted.
func (o *zoneOperations) SetAuditNeeded(ctx context.Context, id kv.ZoneID, isNeeded bool) error {
	_, _, err := o.submit(ctx, &setAuditNeeded{ID: id, IsNeeded: isNeeded})
	return err
}

type setAuditNeeded struct {
	ID       kv.ZoneID
	IsNeeded bool
}

func (c *setAuditNeeded) apply(state *State) error {
	served := state.FindZoneByID(c.ID)
	if served == nil || served.NeedsAudit == c.IsNeeded {
		return errUnchanged
	}
	return state.modifyZone(c.ID, func(zone *Zone) error {
		zone.NeedsAudit = c.IsNeeded
		return nil
	})
}
