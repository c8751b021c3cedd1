package catalog

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/kv"
)

// The copies of a private key are outside the catalog. A command that adds a key or removes a signer therefore counts them
// first, and carries the version that it had read before. It fails if the signers or the keys have changed since.

// KeyVersions holds the last versions that invalidated a count of copies.
type KeyVersions struct {
	SignerRemovedAt kv.CatalogVersion `cbor:",omitempty"`
	KeyAddedAt      kv.CatalogVersion `cbor:",omitempty"`
}

// ListSignedZones returns the zones that the cluster signs, including those of pending changes.
func (s *State) ListSignedZones() []*Zone {
	zones := s.ListZones()
	for _, change := range s.ListPendingChanges() {
		zones = append(zones, change.Zone)
	}
	return slices.DeleteFunc(zones, func(entry *Zone) bool { return entry == nil || entry.Signing == nil })
}

// admitKeys records that next, which may be nil, becomes the state of zone name. If a signer has left since a new key
// was stored, the error wraps cause.
func (s *State) admitKeys(name Name, next *zonekeys.Signing, cause error) error {
	if next == nil {
		return nil
	}
	var known []zonekeys.SigningKey
	if served := s.FindZone(name); served != nil && served.Signing != nil {
		known = served.Signing.Keys
	}
	for _, key := range next.Keys {
		isKnown := slices.ContainsFunc(known, func(old zonekeys.SigningKey) bool { return old.NeedsPrivateKey() && bytes.Equal(old.Data, key.Data) })
		if isKnown || !key.NeedsPrivateKey() {
			continue
		}
		if next.KeysStoredAfter < s.KeyVersions.SignerRemovedAt {
			return fmt.Errorf("a signer was removed after the new keys of zone %s were stored, so repeat the command: %w", name, cause)
		}
		s.KeyVersions.KeyAddedAt = s.Version
	}
	return nil
}

// checkKeyCopies returns ErrConflict if server id is a signer, and a count of the copies after version countedAfter is outdated.
func (s *State) checkKeyCopies(id kv.ServerID, countedAfter kv.CatalogVersion) error {
	changedAt := max(s.KeyVersions.SignerRemovedAt, s.KeyVersions.KeyAddedAt)
	if slices.Contains(s.Signers, id) && (countedAfter == 0 || countedAfter < changedAt) && len(s.ListSignedZones()) > 0 {
		return fmt.Errorf("removal of signer %d %w", id, ErrConflict)
	}
	return nil
}

// recordSignerRemoval has no effect unless server id is a signer.
func (s *State) recordSignerRemoval(id kv.ServerID) {
	if slices.Contains(s.Signers, id) {
		s.KeyVersions.SignerRemovedAt = s.Version
	}
}
