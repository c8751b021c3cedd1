package catalog

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// A standby cluster follows the keys of later backups until its first own change. The keys alone do not show every such change, nor
// whether an interrupted restore has replaced them. Both facts are entries of KeyBackup.Keys, which every build of kv.Format3 stores.

// commandMarker is in KeyBackup.Keys from a command on the zone's keys until a restore takes those of an archive, or a
// backup of the cluster itself replaces the record.
const commandMarker KeyDigest = 1

func (b *KeyBackup) hasCommandMarker() bool {
	return b != nil && slices.Contains(b.Keys, commandMarker)
}

func (b *KeyBackup) withCommandMarker(isSet bool) KeyBackup {
	changed := *b
	changed.Keys = slices.DeleteFunc(slices.Clone(b.Keys), func(digest KeyDigest) bool { return digest == commandMarker })
	if isSet {
		changed.Keys = append(changed.Keys, commandMarker)
	}
	return changed
}

// listSupersededDigests returns the digests that stand for the phases of keys that a restore is about to replace.
func (s *Signing) listSupersededDigests() []KeyDigest {
	digests := s.listPhaseDigests()
	for index, digest := range digests {
		digests[index] = makeKeyDigest(binary.BigEndian.AppendUint64([]byte{'s'}, uint64(digest)))
	}
	return digests
}

// Supersedes reports whether a restore of the backup has started to replace signing, which has had no own change since.
func (b *KeyBackup) Supersedes(signing *Signing) bool {
	return !b.hasCommandMarker() && containsAllDigests(b.Keys, signing.listSupersededDigests())
}

// RecordKeyCommand must precede each change of served.Signing by an operator. It writes only if the zone has a record without the marker.
func (o *zoneOperations) RecordKeyCommand(ctx context.Context, served *Zone) error {
	if served.KeyBackup == nil || served.KeyBackup.hasCommandMarker() {
		return nil
	}
	return o.submitKeyBackup(ctx, served.KeyBackup.withCommandMarker(true))
}

// RecordSupersedingKeys precedes the import that replaces the keys of served by those of backup. The record is valid for both
// outcomes of that import.
func (o *zoneOperations) RecordSupersedingKeys(ctx context.Context, served *Zone, backup KeyBackup) error {
	savedKeys := slices.DeleteFunc(served.Signing.ListKeyDigests(), func(digest KeyDigest) bool { return !slices.Contains(served.KeyBackup.Keys, digest) })
	backup.Keys = slices.Concat(backup.Keys, savedKeys, served.Signing.listSupersededDigests())
	return o.submitKeyBackup(ctx, backup)
}

// RecordRestoredKeys follows the import that has given served the keys of backup. The zone then follows later backups again.
// It runs even if ctx is done.
func (o *zoneOperations) RecordRestoredKeys(ctx context.Context, served *Zone, backup KeyBackup) error {
	if o.GetState().GetFormat() < kv.Format3 {
		return nil
	}
	backups := []KeyBackup{backup}
	switch present := served.KeyBackup; {
	case present == nil:
	case present.ClusterID != backup.ClusterID:
		// The record of another cluster stays while it has the served keys, as after a failback, so the command first empties it.
		backups = []KeyBackup{{Zone: present.Zone, ClusterID: present.ClusterID, CreatedAt: present.CreatedAt}, backup}
	case present.CreatedAt > backup.CreatedAt:
		backups = []KeyBackup{present.withCommandMarker(false)}
	}
	return o.submitCleanup(ctx, &recordKeyBackups{Backups: backups})
}

// submitKeyBackup changes an existing record, which implies kv.Format3.
func (o *zoneOperations) submitKeyBackup(ctx context.Context, backup KeyBackup) error {
	_, _, err := o.submit(ctx, &recordKeyBackups{Backups: []KeyBackup{backup}})
	return err
}
