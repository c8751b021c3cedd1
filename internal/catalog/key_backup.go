package catalog

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// maxDeletedEntries bounds State.DeletedEntries.
	maxDeletedEntries = 128
	// keyBackupsPerCommand keeps a recordKeyBackups command below maxCommandSize.
	keyBackupsPerCommand = 128
	// phasesSentinel is in each KeyBackup.Keys that has phase digests. Earlier builds have recorded none.
	phasesSentinel KeyDigest = 0
)

// KeyDigest identifies a public key, or a public key in one phase.
type KeyDigest uint64

// KeyBackup describes the newest backup that is known to hold keys of a zone.
type KeyBackup struct {
	Zone Name
	// Keys has the result of Signing.ListKeyDigests, the phase digests and the split records. One list holds all, so that every build stores them.
	Keys []KeyDigest
	// CreatedAt is the time of the backup, or that of its restore if the cluster may have reverted its own keys to those of the backup.
	CreatedAt UnixMilli
	// ClusterID names the cluster that made the backup, unless an earlier release did. Only its backups are ordered by CreatedAt.
	ClusterID string `cbor:",omitempty"`
	// ManualKeys is the result of Signing.listManualKeyDigests, a subset of Keys. It is empty in the records of some earlier builds.
	ManualKeys []KeyDigest `cbor:",omitempty"`
}

// NewKeyBackup describes a backup that the cluster clusterID has made of a zone with the keys saved.
func NewKeyBackup(name Name, saved *Signing, clusterID string, createdAt UnixMilli) KeyBackup {
	return KeyBackup{
		Zone: name, Keys: slices.Concat(saved.ListKeyDigests(), saved.listPhaseDigests(), []KeyDigest{phasesSentinel}),
		CreatedAt: createdAt, ClusterID: clusterID, ManualKeys: saved.listManualKeyDigests(),
	}
}

// Matches reports whether signing has the keys of the backup, except for the automatic steps of the rollovers that were under way in it.
// It is false after a command that changes the keys, and after the start of a scheduled rollover.
func (b *KeyBackup) Matches(signing *Signing) bool {
	if b.hasCommandSentinel() {
		return false
	}
	published, manual := signing.ListKeyDigests(), b.ManualKeys
	if len(manual) == 0 {
		manual = b.Keys
	}
	if !slices.Contains(b.Keys, phasesSentinel) {
		return containsAllDigests(b.Keys, published) && containsAllDigests(published, manual)
	}
	return containsAllDigests(b.Keys, signing.listPhaseDigests()) && containsAllDigests(published, manual)
}

func containsAllDigests(superset, subset []KeyDigest) bool {
	return !slices.ContainsFunc(subset, func(digest KeyDigest) bool { return !slices.Contains(superset, digest) })
}

func makeKeyDigest(data []byte) KeyDigest {
	digest := sha256.Sum256(data)
	return KeyDigest(binary.BigEndian.Uint64(digest[:]))
}

// ListKeyDigests returns the keys without which a restored zone may fail validation, and one digest of the offline signatures.
// A key counts from its publication, because a zone that is restored with an earlier state does not serve it.
func (s *Signing) ListKeyDigests() (digests []KeyDigest) {
	for _, key := range s.Keys {
		if key.IsPublished() {
			digests = append(digests, makeKeyDigest(key.Data))
		}
	}
	return s.appendSignatureDigest(digests)
}

func (s *Signing) appendSignatureDigest(digests []KeyDigest) []KeyDigest {
	if len(s.OfflineSignatures) == 0 {
		return digests
	}
	return append(digests, makeKeyDigest(encodeTagged(0, s.OfflineSignatures)))
}

// listPhaseDigests returns a digest of each key with its phase, and one of the offline signatures. A phase is a sequence of states that
// a key passes through automatically. The successor of the ZSK has none before its rollover starts, because each cluster generates its
// own. A withdrawn ZSK has none either, because it only awaits its removal.
func (s *Signing) listPhaseDigests() (digests []KeyDigest) {
	for _, key := range s.Keys {
		phase := key.State
		switch {
		case key.State == KeyWithdrawn, !key.IsKSK && key.State == KeyPending && key.DueAt != 0:
			continue
		case !key.IsKSK && key.State != KeyForeign:
			phase = 0
		case key.State == KeyPublished || key.State == KeyReady:
			phase = KeyPending
		}
		digests = append(digests, makeKeyDigest(slices.Concat([]byte{'p', byte(phase)}, key.Data)))
	}
	return s.appendSignatureDigest(digests)
}

// listManualKeyDigests returns the digests that only an operator removes. It omits the zone's own ZSKs and the retired KSKs,
// which a rollover removes automatically.
func (s *Signing) listManualKeyDigests() []KeyDigest {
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
func (o *zoneOperations) RecordKeyBackups(ctx context.Context, backups []KeyBackup) error {
	for chunk := range slices.Chunk(backups, keyBackupsPerCommand) {
		if _, _, err := o.submit(ctx, &recordKeyBackups{Backups: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// mergeKeyBackup returns the record to store for backup. A zone that still follows the backups of another cluster than that of backup,
// as in a standby cluster that makes its own, keeps its record. That only gains the served keys that backup holds.
// The commandSentinel passes on to the record unless isOwn, because only the cluster's own backup includes the effect of the command.
func (z *Zone) mergeKeyBackup(backup KeyBackup, isOwn bool) KeyBackup {
	if z.KeyBackup.hasCommandSentinel() {
		return backup.withCommandSentinel(!isOwn)
	}
	if z.Signing == nil || z.KeyBackup == nil || z.KeyBackup.ClusterID == backup.ClusterID || !z.KeyBackup.Matches(z.Signing) {
		return backup
	}
	merged := *z.KeyBackup
	for _, digest := range z.Signing.ListKeyDigests() {
		if slices.Contains(backup.Keys, digest) && !slices.Contains(merged.Keys, digest) {
			merged.Keys = append(slices.Clip(merged.Keys), digest)
		}
	}
	return merged
}

type recordKeyBackups struct{ Backups []KeyBackup }

func (c *recordKeyBackups) apply(state *State) error {
	clusterID := string(state.HashSecret.GetClusterID())
	for _, backup := range c.Backups {
		served := state.FindZone(backup.Zone)
		if served == nil {
			continue
		}
		if backup = served.mergeKeyBackup(backup, backup.ClusterID == clusterID); !served.keepsKeyBackup(&backup) {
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
	if next != nil && next.Signing == nil ||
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
