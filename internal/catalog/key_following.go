package catalog

import (
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// A standby cluster follows the keys of later backups until its first own change. The keys alone do not show every such change, so
// Zone.KeyBackup records it. That record changes in the same catalog command as the keys, so no failure separates the two.

// commandSentinel is in KeyBackup.Keys from a command on the zone's keys until a restore takes those of an archive, or a
// backup of the cluster itself replaces the record.
const commandSentinel KeyDigest = 1

func (b *KeyBackup) hasCommandSentinel() bool {
	return b != nil && slices.Contains(b.Keys, commandSentinel)
}

func (b *KeyBackup) withCommandSentinel(isSet bool) KeyBackup {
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

// markKeyCommand returns the record of a zone after an operator's change of its keys, their policy or its chain. b may be nil.
func (b *KeyBackup) markKeyCommand() *KeyBackup {
	if b == nil {
		return nil
	}
	return new(b.withCommandSentinel(true))
}

// SetSigningByCommand is SetSigning for a change by an operator, after which the zone no longer follows the keys of later backups.
func (o *zoneOperations) SetSigningByCommand(ctx context.Context, id kv.ZoneID, next *Signing) error {
	return o.submitSigning(ctx, id, next, true)
}

// MayBeOwnBackup reports whether backup is of this cluster, or of an earlier release, whose backups identify no cluster.
func (s *State) MayBeOwnBackup(backup *KeyBackup) bool {
	return backup.ClusterID == "" || backup.ClusterID == string(s.HashSecret.GetClusterID())
}

// chooseKeyBackup returns Zone.KeyBackup after the commit of change. present is that of the served or deleted zone, or nil.
func (s *State) chooseKeyBackup(change *PendingChange, present *KeyBackup) *KeyBackup {
	switch restored := change.Zone.KeyBackup; {
	case change.IsKeyCommand:
		return present.markKeyCommand()
	case restored == nil:
		return present
	case present != nil && present.CreatedAt > restored.CreatedAt && present.ClusterID == restored.ClusterID && s.MayBeOwnBackup(restored):
		// The cluster may have reverted its own keys. The record of the older backup would let a restore of the newer one undo that.
		return new(present.withCommandSentinel(false))
	default:
		return restored
	}
}
