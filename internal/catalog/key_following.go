package catalog

import (
	"context"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/kv"
)

// A standby cluster follows the keys of later backups until its first own change. The keys alone do not show every such change, so
// Zone.KeyBackup records it. That record changes in the same catalog command as the keys, so no failure separates the two.

// SetSigningByCommand is SetSigning for a change by an operator, after which the zone no longer follows the keys of later backups.
func (o *zoneOperations) SetSigningByCommand(ctx context.Context, id kv.ZoneID, next *zonekeys.Signing) error {
	return o.submitSigning(ctx, id, next, true)
}

// MayBeOwnBackup reports whether backup is of this cluster, or of an earlier release, whose backups identify no cluster.
func (s *State) MayBeOwnBackup(backup *zonekeys.KeyBackup) bool {
	return backup.ClusterID == "" || backup.ClusterID == string(s.HashSecret.GetClusterID())
}

// chooseKeyBackup returns Zone.KeyBackup after the commit of change. present is that of the served or deleted zone, or nil.
func (s *State) chooseKeyBackup(change *PendingChange, present *zonekeys.KeyBackup) *zonekeys.KeyBackup {
	switch restored := change.Zone.KeyBackup; {
	case change.IsKeyCommand:
		return present.MarkKeyCommand()
	case restored == nil:
		return present
	case present != nil && present.CreatedAt > restored.CreatedAt && present.ClusterID == restored.ClusterID && s.MayBeOwnBackup(restored):
		// The cluster may have reverted its own keys. The record of the older backup would let a restore of the newer one undo that.
		return new(present.WithCommandSentinel(false))
	default:
		return restored
	}
}
