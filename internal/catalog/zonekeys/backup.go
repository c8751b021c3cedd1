package zonekeys

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/schema"
)

// KeyDigest identifies a public key, or a public key in one phase.
type KeyDigest uint64

// KeyBackup describes the newest backup that is known to hold keys of a zone.
type KeyBackup struct {
	Zone schema.Name
	// Keys has the result of Signing.ListKeyDigests, the phase digests and the sentinels. One list holds all, so that every build stores them.
	Keys []KeyDigest
	// CreatedAt is the time of the backup, or that of its restore if the cluster may have reverted its own keys to those of the backup.
	CreatedAt schema.UnixMilli
	// ClusterID names the cluster that made the backup, unless an earlier release did. Only its backups are ordered by CreatedAt.
	ClusterID string `cbor:",omitempty"`
	// ManualKeys is the result of Signing.listManualKeyDigests, a subset of Keys. It is empty in the records of some earlier builds.
	ManualKeys []KeyDigest `cbor:",omitempty"`
}

// NewKeyBackup describes a backup that the cluster clusterID has made of a zone with the keys saved.
func NewKeyBackup(name schema.Name, saved *Signing, clusterID string, createdAt schema.UnixMilli) KeyBackup {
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
	return append(digests, makeKeyDigest(schema.EncodeTagged(0, s.OfflineSignatures)))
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

// Merge returns the record to store for backup in a zone that has b and signing, either of which may be nil.
// A zone that still follows the backups of another cluster than that of backup,
// as in a standby cluster that makes its own, keeps its record. That only gains the served keys that backup holds.
// The commandSentinel passes on to the record unless isOwn, because only the cluster's own backup includes the effect of the command.
func (b *KeyBackup) Merge(backup KeyBackup, signing *Signing, isOwn bool) KeyBackup {
	if b.hasCommandSentinel() {
		return backup.WithCommandSentinel(!isOwn)
	}
	if signing == nil || b == nil || b.ClusterID == backup.ClusterID || !b.Matches(signing) {
		return backup
	}
	merged := *b
	for _, digest := range signing.ListKeyDigests() {
		if slices.Contains(backup.Keys, digest) && !slices.Contains(merged.Keys, digest) {
			merged.Keys = append(slices.Clip(merged.Keys), digest)
		}
	}
	return merged
}

// IsPreferred reports whether a zone that has b and signing, either of which may be nil, keeps b in place of other.
func (b *KeyBackup) IsPreferred(other *KeyBackup, signing *Signing) bool {
	if b != nil && b.ClusterID == other.ClusterID {
		return b.CreatedAt > other.CreatedAt
	}
	return signing != nil && !b.LacksKey(signing)
}

// phasesSentinel is in each KeyBackup.Keys that has phase digests. Earlier builds have recorded none.
const phasesSentinel KeyDigest = 0

// commandSentinel is in KeyBackup.Keys from a command on the zone's keys until a restore takes those of an archive, or a
// backup of the cluster itself replaces the record.
const commandSentinel KeyDigest = 1

func (b *KeyBackup) hasCommandSentinel() bool {
	return b != nil && slices.Contains(b.Keys, commandSentinel)
}

// WithCommandSentinel returns a copy with or without the sentinel of a command on the zone's keys.
func (b *KeyBackup) WithCommandSentinel(isSet bool) KeyBackup {
	changed := *b
	changed.Keys = slices.DeleteFunc(slices.Clone(b.Keys), func(digest KeyDigest) bool { return digest == commandSentinel })
	if isSet {
		changed.Keys = append(changed.Keys, commandSentinel)
	}
	return changed
}

// KeyOrigin says why an import sets the keys or the chain of a zone.
type KeyOrigin struct {
	// Backup, unless nil, describes the archive whose keys the import restores. The zone then follows the later backups of that cluster.
	Backup *KeyBackup
	// IsCommand says that an operator changes the chain.
	IsCommand bool
}

// MarkKeyCommand returns the record of a zone after an operator's change of its keys, their policy or its chain. b may be nil.
func (b *KeyBackup) MarkKeyCommand() *KeyBackup {
	if b == nil {
		return nil
	}
	return new(b.WithCommandSentinel(true))
}

// LacksKey reports whether signing has a key that b, which may be nil, lacks.
func (b *KeyBackup) LacksKey(signing *Signing) bool {
	return slices.ContainsFunc(signing.ListKeyDigests(), func(digest KeyDigest) bool { return b == nil || !slices.Contains(b.Keys, digest) })
}
