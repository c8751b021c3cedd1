package catalog

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

// ErrZoneExpired means that a secondary zone is not answered, because its data may be outdated.
var ErrZoneExpired = errors.New("the zone has expired: its primary has not answered for the EXPIRE time of the SOA record")

// ZoneSettings says with which other servers a zone is exchanged. The settings survive a replacement.
type ZoneSettings struct {
	// Primary is nil unless the zone is a secondary, which accepts no update.
	Primary *Primary         `cbor:",omitempty" json:"primary,omitempty"`
	Notify  NotifyList       `cbor:",omitzero" json:"notify,omitzero"`
	Access  AddressLists     `cbor:",omitzero" json:"access,omitzero"`
	History HistoryRetention `cbor:",omitzero" json:"history,omitzero"`
	// IsProtected is nil for the default. Use Zone.IsProtected.
	IsProtected *bool `cbor:",omitzero" json:"protected,omitempty"`
}

// Primary is the server that a secondary zone follows.
type Primary struct {
	// Addresses are tried in order.
	Addresses []netip.AddrPort `json:"addresses"`
	// KeyName is in presentation format, and empty for transfers without TSIG.
	KeyName   string `cbor:",omitempty" json:"key_name,omitempty"`
	Algorithm string `cbor:",omitempty" json:"algorithm,omitempty"`
	Secret    []byte `cbor:",omitempty" json:"secret,omitempty"`
	// IsWithheld says that Secret is a hash, and that only the servers have the secret, as for access.Credential. It needs kv.Format5.
	IsWithheld bool `cbor:",omitempty" json:"withheld,omitempty"`
	// TLSName, unless empty, selects TLS and is the name in the primary's certificate.
	TLSName string `cbor:",omitempty" json:"tls_name,omitempty"`
	// TLSAuthorities holds the trusted certificates as PEM. If it is empty, each server trusts those of its system.
	TLSAuthorities []byte `cbor:",omitempty" json:"tls_authorities,omitempty"`
}

// GetKey returns the primary's TSIG key in the form that package tsigstore takes. It is no credential of the cluster.
func (p *Primary) GetKey() *access.Credential {
	return &access.Credential{Kind: access.TSIGKey, Name: p.KeyName, Algorithm: p.Algorithm, Secret: p.Secret, IsWithheld: p.IsWithheld}
}

// NotifyList names the secondaries that get NOTIFY.
type NotifyList struct {
	Addresses []netip.AddrPort `json:"addresses"`
	// KeyName names the TSIG key that signs the messages, if any.
	KeyName string `cbor:",omitempty" json:"key_name,omitempty"`
}

// AddressLists holds the client networks of a zone's transfers and RFC 2136 updates.
type AddressLists struct {
	// Transfer and Update, unless empty, restrict where a signed request may come from.
	Transfer []netip.Prefix `cbor:",omitempty" json:"transfer,omitempty"`
	Update   []netip.Prefix `cbor:",omitempty" json:"update,omitempty"`
	// UnsignedTransfer lists the networks that may transfer the zone without a key.
	UnsignedTransfer []netip.Prefix `cbor:",omitempty" json:"unsigned_transfer,omitempty"`
}

func containsAddress(networks []netip.Prefix, address netip.Addr) bool {
	return slices.ContainsFunc(networks, func(network netip.Prefix) bool { return network.Contains(address.Unmap().WithZone("")) })
}

// AllowsTransfer reports whether client may transfer the zone.
func (a *AddressLists) AllowsTransfer(client netip.Addr, isSigned bool) bool {
	return containsAddress(a.UnsignedTransfer, client) || isSigned && (len(a.Transfer) == 0 || containsAddress(a.Transfer, client))
}

// AllowsUpdate reports whether client may send a signed update.
func (a *AddressLists) AllowsUpdate(client netip.Addr) bool {
	return len(a.Update) == 0 || containsAddress(a.Update, client)
}

// IsEqual treats an empty list and a nil one as equal.
func (s *ZoneSettings) IsEqual(other *ZoneSettings) bool {
	return bytes.Equal(s.encodeNormalized(), other.encodeNormalized())
}

func (s *ZoneSettings) encodeNormalized() []byte {
	rest := *s
	rest.Notify, rest.Access = NotifyList{}, AddressLists{}
	return slices.Concat(schema.EncodeTagged(0, &rest), schema.EncodeTagged(0, &s.Notify), schema.EncodeTagged(0, &s.Access))
}

func (s *ZoneSettings) withPrimary(primary *Primary) *ZoneSettings {
	changed := *s
	changed.Primary = primary
	return &changed
}

var defaultSettings ZoneSettings

// GetSettings returns the zone's settings, which the caller must not modify.
func (z *Zone) GetSettings() *ZoneSettings {
	if z.Settings == nil {
		return &defaultSettings
	}
	return z.Settings
}

// IsSecondary reports whether the zone follows a primary.
func (z *Zone) IsSecondary() bool { return z.GetSettings().Primary != nil }

// SetNotifyList replaces the secondaries of a zone.
func (o *zoneOperations) SetNotifyList(ctx context.Context, id kv.ZoneID, list NotifyList) error {
	_, err := o.submitAndPublish(ctx, &configureZone{ID: id, Notify: &list})
	return err
}

// AddressListChange replaces each of the AddressLists whose field is not nil.
type AddressListChange struct {
	Transfer, Update, UnsignedTransfer *[]netip.Prefix `cbor:",omitempty"`
}

func (c *AddressListChange) applyTo(lists AddressLists) AddressLists {
	return AddressLists{
		Transfer:         *cmp.Or(c.Transfer, &lists.Transfer),
		Update:           *cmp.Or(c.Update, &lists.Update),
		UnsignedTransfer: *cmp.Or(c.UnsignedTransfer, &lists.UnsignedTransfer),
	}
}

// ChangeAddressLists returns once no front end accepts an update or begins a transfer that the new lists exclude.
func (o *zoneOperations) ChangeAddressLists(ctx context.Context, id kv.ZoneID, change AddressListChange) error {
	_, err := o.submitAndPublish(ctx, &configureZone{ID: id, AccessChange: &change})
	return err
}

// SetExpired sets Zone.IsExpired of a secondary zone.
func (o *zoneOperations) SetExpired(ctx context.Context, id kv.ZoneID, isExpired bool) error {
	_, err := o.submitAndPublish(ctx, &configureZone{ID: id, IsExpired: &isExpired})
	return err
}

// Promote makes the secondary zone that z has frozen a primary, and releases z. It returns ErrAborted if
// the freeze has ended, since the zone may then have changed.
func (z *StagedZone) Promote(ctx context.Context, id kv.ZoneID) error {
	_, err := z.catalog.submitAndPublish(ctx, &configureZone{ID: id, PromotingImport: z.ID})
	return err
}

// configureZone changes the settings whose fields are set.
type configureZone struct {
	ID              kv.ZoneID
	Notify          *NotifyList        `cbor:",omitempty"`
	Access          *AddressLists      `cbor:",omitempty"`
	IsExpired       *bool              `cbor:",omitempty"`
	PromotingImport kv.ZoneID          `cbor:"PromotingLease,omitempty"`
	AccessChange    *AddressListChange `cbor:",omitempty"`
}

func (c *configureZone) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		settings := *entry.GetSettings()
		if c.Notify != nil {
			settings.Notify = *c.Notify
		}
		if c.Access != nil {
			settings.Access = *c.Access
		}
		if c.AccessChange != nil {
			settings.Access = c.AccessChange.applyTo(settings.Access)
		}
		if c.IsExpired != nil {
			entry.IsExpired = *c.IsExpired && settings.Primary != nil
		}
		if c.PromotingImport != 0 {
			if state.findStaging(c.PromotingImport) < 0 || state.FindPendingChange(entry.Name) != nil || settings.Primary == nil {
				return fmt.Errorf("promotion of zone %s %w", entry.Name, ErrAborted)
			}
			state.removeStaging(c.PromotingImport)
			settings.Primary, entry.IsExpired, entry.FirstExpiry = nil, false, nil
		}
		entry.Settings = &settings
		return nil
	})
}
