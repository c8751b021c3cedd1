package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxDeletedEntries bounds State.DeletedEntries.
	maxDeletedEntries = 128
	// keyBackupsPerCommand keeps a recordKeyBackups command below maxCommandSize.
	keyBackupsPerCommand = 256
)

// KeyDigest identifies a public key.
type KeyDigest uint64

// KeyBackup describes the newest backup that is known to hold keys of a zone.
type KeyBackup struct {
	Zone      Name
	Keys      []KeyDigest
	CreatedAt UnixMilli
	// ClusterID names the cluster that made the backup, unless an earlier release did. Only its backups are ordered by CreatedAt.
	ClusterID string `cbor:",omitempty"`
	// ManualKeys is the result of Signing.ListManualKeyDigests, a subset of Keys.
	ManualKeys []KeyDigest `cbor:",omitempty"`
}

// ListKeyDigests returns the keys without which a restored zone may fail validation, and one digest of the offline signatures.
// A key counts from its publication, because a zone that is restored with an earlier state does not serve it.
func (s *Signing) ListKeyDigests() (digests []KeyDigest) {
	addDigest := func(data []byte) {
		digest := sha256.Sum256(data)
		digests = append(digests, KeyDigest(binary.BigEndian.Uint64(digest[:])))
	}
	for _, key := range s.Keys {
		if key.IsPublished() {
			addDigest(key.Data)
		}
	}
	if len(s.OfflineSignatures) > 0 {
		addDigest(encodeTagged(0, s.OfflineSignatures))
	}
	return digests
}

// ListManualKeyDigests returns the digests that only an operator removes. It omits the zone's own ZSKs and the retired KSKs,
// which a rollover removes automatically.
func (s *Signing) ListManualKeyDigests() []KeyDigest {
	manual := s.Clone()
	manual.Keys = slices.DeleteFunc(manual.Keys, func(key SigningKey) bool {
		return key.State == KeyRetired || !key.IsKSK && key.State != KeyForeign
	})
	return manual.ListKeyDigests()
}

// LacksKeyBackup reports whether the cluster signs the zone with a key that is in no recorded backup.
func (z *Zone) LacksKeyBackup() bool {
	return z.Signing != nil && slices.ContainsFunc(z.Signing.ListKeyDigests(), func(digest KeyDigest) bool {
		return z.KeyBackup == nil || !slices.Contains(z.KeyBackup.Keys, digest)
	})
}

// RecordKeyBackups sets Zone.KeyBackup of each zone, unless that is newer, or is of another cluster and has the zone's keys.
// It has no effect before kv.Format3.
func (o *zoneOperations) RecordKeyBackups(ctx context.Context, backups []KeyBackup) error {
	if o.GetState().GetFormat() < kv.Format3 {
		return nil
	}
	for chunk := range slices.Chunk(backups, keyBackupsPerCommand) {
		if _, _, err := o.submit(ctx, &recordKeyBackups{Backups: chunk}); err != nil {
			return err
		}
	}
	return nil
}

type recordKeyBackups struct{ Backups []KeyBackup }

func (c *recordKeyBackups) apply(state *State) error {
	for _, backup := range c.Backups {
		if served := state.FindZone(backup.Zone); served != nil && !served.keepsKeyBackup(&backup) {
			changed := *served
			changed.KeyBackup = &backup
			state.putZone(&changed)
		}
	}
	return nil
}

func (z *Zone) keepsKeyBackup(other *KeyBackup) bool {
	if z.KeyBackup != nil && z.KeyBackup.ClusterID == other.ClusterID {
		return z.KeyBackup.CreatedAt > other.CreatedAt
	}
	return z.Signing != nil && !z.LacksKeyBackup()
}

// FindDeletedEntry returns the keys, chain, settings and labels that a zone had at its deletion, or nil. Its Version is that of the
// last deletion, and its Signing.Version that of the deletion of the signed zone.
func (s *State) FindDeletedEntry(name Name) *Zone {
	index := slices.IndexFunc(s.DeletedEntries, func(entry Zone) bool { return entry.Name == name })
	if index < 0 {
		return nil
	}
	return &s.DeletedEntries[index]
}

// updateDeletedEntries records a change from previous to next, either of which may be nil. A zone that takes the name without
// private keys may be a placeholder until the restore. It leaves the entry, and its deletion replaces at most the settings.
func (s *State) updateDeletedEntries(name Name, previous, next *Zone) {
	if s.GetFormat() < kv.Format3 || next != nil && next.Signing == nil ||
		next == nil && (previous == nil || previous.Signing == nil && previous.Settings == nil) {
		return
	}
	signed := previous
	if next == nil && previous.Signing == nil {
		signed = s.FindDeletedEntry(name)
	}
	s.DeletedEntries = slices.DeleteFunc(slices.Clone(s.DeletedEntries), func(entry Zone) bool { return entry.Name == name })
	if next != nil {
		return
	}
	entry := Zone{Name: name, Version: s.Version, Labels: previous.Labels, Settings: previous.Settings}
	if signed != nil && signed.Signing != nil {
		if entry.Signing, entry.KeyBackup = signed.Signing.Clone(), signed.KeyBackup; signed == previous {
			entry.Signing.Version = s.Version
		}
		entry.Layout = zone.Layout{Apex: signed.Layout.Apex, Chain: signed.Layout.Chain}
	}
	s.DeletedEntries = appendBounded(s.DeletedEntries, entry, maxDeletedEntries)
}

// AssumeImportsCommitted returns a State in which every pending import is served. An import is proposed only after all of
// its stripes are stored, and every shard learns of the proposal, but perhaps only the metadata group of the commit.
// The result is not a version of the log, so it must not reach a shared Cache.
func (s *State) AssumeImportsCommitted() (*State, error) {
	assumed := *s
	for _, change := range s.ListPendingChanges() {
		if change.Zone == nil {
			continue
		}
		if err := (&commitChange{Name: change.Name, Version: change.Version}).apply(&assumed); err != nil {
			return nil, err
		}
	}
	return &assumed, nil
}
