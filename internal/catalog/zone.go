package catalog

import (
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Zone is the catalog entry of one import of a zone.
type Zone struct {
	Name Name
	// ID is the catalog version at which the import was staged.
	ID kv.ZoneID
	// Version is the catalog version at which the import became visible.
	Version kv.CatalogVersion
	// ImportedAt is the time of that import, or 0 if it preceded the conversion (legacy.go).
	ImportedAt UnixMilli `cbor:",omitempty"`
	// Layout has Name as its apex.
	Layout zone.Layout
	// FlagVersion is the catalog version that last flagged or mirrored a split point of Layout; 0 if only the import did.
	FlagVersion kv.CatalogVersion `cbor:",omitempty"`
	// SOA is the cached SOA record. If it is nil, read the apex stripe.
	SOA *zone.SOA `cbor:",omitempty"`
	// FormerSOA is the last cached record while SOA is nil. It serves the repair of a lost apex.
	FormerSOA *zone.SOA `cbor:",omitempty"`
	// RaisedSerial, unless nil, is a serial far above that of FormerSOA, which an update may have set since. It needs kv.Format4.
	RaisedSerial *uint32 `cbor:",omitempty"`
	// SOAVersion is the catalog version that last changed SOA or IsSOALocked.
	SOAVersion kv.CatalogVersion `cbor:",omitempty"`
	// IsSOALocked is set while the SOA is read into the cache. Invariant: SOA is then nil.
	IsSOALocked bool `cbor:",omitempty"`
	// Labels survive a replacement of the zone.
	Labels ZoneLabels `cbor:",omitzero"`
	// Settings is nil for the defaults. Use GetSettings.
	Settings *ZoneSettings `cbor:",omitempty"`
	// IsExpired says that a secondary zone has not been refreshed in time, and is answered with SERVFAIL.
	IsExpired bool `cbor:",omitempty"`
	// NeedsAudit says that the zone may hold records which are no longer valid as input.
	NeedsAudit bool `cbor:",omitempty"`
	// Signing is nil unless the cluster signs the zone. Invariant: Layout.Chain is then set.
	Signing *zonekeys.Signing `cbor:",omitempty"`
	// SourceExport is set if the content was imported from an export of this zone. It survives a rebuild.
	SourceExport SourceExport `cbor:",omitzero"`
	// KeyBackup is nil until a backup of the zone's keys is recorded. It survives a replacement of the zone.
	KeyBackup *zonekeys.KeyBackup `cbor:",omitempty"`
	// FirstExpiry is set only if HasForeignSignatures, and once the zone has been scanned.
	FirstExpiry *SignatureExpiry `cbor:",omitempty"`
	// Barriers lists the exports that are pinning shards. While there is one, no update of the
	// zone takes effect and no status record is deleted.
	Barriers []Barrier `cbor:",omitempty"`
}

// SourceExport holds the ID of an export, and the digest of its edited content that was imported. Package zoneio interprets both.
type SourceExport struct{ ID, Digest uint64 }

// Barrier is held by one export.
type Barrier struct {
	// Version is the catalog version that raised the barrier.
	Version kv.CatalogVersion
	// Deadline is on the clock of the export. Earlier releases remove the barrier then, and this one after barrierTimeout.
	Deadline UnixMilli
}

// Staging is the reservation of an import on its zone ID.
type Staging struct {
	ID       kv.ZoneID
	Name     Name
	Deadline UnixMilli
	// AllowsUpdates says that the reservation does not freeze the served zone yet.
	AllowsUpdates bool `cbor:",omitempty"`
	// IsEnding says that the import has frozen the zone only for its last step, for which updates should wait.
	IsEnding bool `cbor:",omitempty"`
	// IsExtended exempts that step from lastStepTimeout for as long as the reservation is renewed.
	IsExtended bool `cbor:",omitempty"`
}

// PendingChange is a creation, replacement or deletion of a zone that is not yet committed.
type PendingChange struct {
	Name Name
	// Version is the catalog version that proposed the change.
	Version  kv.CatalogVersion
	Deadline UnixMilli
	// Author proposed the change. Revoking its credential aborts the change.
	Author access.Author `cbor:",omitzero"`
	// Zone is the new entry; nil for a deletion.
	Zone *Zone `cbor:",omitempty"`
	// SetsOnlyPrimary says that every setting but Primary is that of the served zone at the commit.
	SetsOnlyPrimary bool `cbor:",omitempty"`
	// IsKeyCommand is KeyOrigin.IsCommand. Zone.KeyBackup is KeyOrigin.Backup.
	IsKeyCommand bool `cbor:",omitempty"`
}

// deletedZone keeps the versions of names from decreasing when they return to an enclosing zone.
// It is dropped when that zone is replaced or deleted.
type deletedZone struct {
	Name    Name
	Version kv.CatalogVersion
}

// FindZone returns the served zone whose apex is name, or nil.
func (s *State) FindZone(name Name) *Zone { return s.zones.get(name) }

// FindZoneByID returns the served zone with this ID, or nil.
func (s *State) FindZoneByID(id kv.ZoneID) *Zone { return s.zones.getByID(id) }

// ListZones returns the served zones, sorted by wire-format name.
func (s *State) ListZones() []*Zone { return s.zones.listValues() }

// VisitZones yields the served zones in no particular order, without allocating.
func (s *State) VisitZones(yield func(*Zone) bool) { s.zones.visitValues(yield) }

// CountZones returns the number of served zones.
func (s *State) CountZones() int { return s.zones.count }

// FindPendingChange returns the pending change of the zone whose apex is name, or nil.
func (s *State) FindPendingChange(name Name) *PendingChange { return s.changes.get(name) }

// ListPendingChanges returns the pending changes, sorted by wire-format name.
func (s *State) ListPendingChanges() []*PendingChange { return s.changes.listValues() }

// IsZoneDead reports whether the ID will never be served again, so that its data can be purged.
// It is false for CatalogZone, and for an ID that was assigned after this State.
func (s *State) IsZoneDead(id kv.ZoneID) bool {
	id = id.GetOwnerZone()
	return id != kv.CatalogZone && kv.CatalogVersion(id) <= s.Version &&
		s.FindZoneByID(id) == nil && s.findStaging(id) < 0
}

func (s *State) findStaging(id kv.ZoneID) int {
	return slices.IndexFunc(s.Stagings, func(staging Staging) bool { return staging.ID == id })
}

// IsSplitPoint reports whether name is the apex or a split point.
func (z *Zone) IsSplitPoint(name Name) bool {
	_, isSplitPoint := z.Layout.SplitPoints[string(name)]
	return isSplitPoint || name == z.Name
}
