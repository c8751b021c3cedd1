package catalog

import (
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// maxDeletedEntries bounds State.DeletedEntries.
	maxDeletedEntries = 128
	// keyBackupsPerCommand keeps a recordKeyBackups command below maxCommandSize.
	keyBackupsPerCommand = 128
)

// LacksKeyBackup reports whether the cluster signs the zone with a key that is in no recorded backup.
func (z *Zone) LacksKeyBackup() bool {
	return z.Signing != nil && z.KeyBackup.LacksKey(z.Signing)
}

// RecordKeyBackups sets Zone.KeyBackup of each zone, unless that is newer, or is of another cluster and has the zone's keys.
func (o *zoneOperations) RecordKeyBackups(ctx context.Context, backups []zonekeys.KeyBackup) error {
	for chunk := range slices.Chunk(backups, keyBackupsPerCommand) {
		if _, _, err := o.submit(ctx, &recordKeyBackups{Backups: chunk}); err != nil {
			return err
		}
	}
	return nil
}

type recordKeyBackups struct{ Backups []zonekeys.KeyBackup }

func (c *recordKeyBackups) apply(state *State) error {
	clusterID := string(state.HashSecret.GetClusterID())
	for _, backup := range c.Backups {
		served := state.FindZone(backup.Zone)
		if served == nil {
			continue
		}
		backup = served.KeyBackup.Merge(backup, served.Signing, backup.ClusterID == clusterID)
		if !served.KeyBackup.IsPreferred(&backup, served.Signing) {
			changed := *served
			changed.KeyBackup = &backup
			state.putZone(&changed)
		}
	}
	return nil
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
	if next == nil && previous != nil {
		s.recordDeletedSerial(previous)
	}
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
