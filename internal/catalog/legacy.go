package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// This file is the conversion from the formats below kv.MinFormat, and the only code that tells them apart. Such a cluster is
// read-only until RaiseFormat. The files named legacy.go in other packages parse what it has stored, and
// zoneio.Cluster.RunMigrations stores its zones again afterwards.

// GetStoredFormat returns the format that the cluster was created with or raised to. Unlike GetFormat, it may be below kv.MinFormat.
func (s *State) GetStoredFormat() kv.Format { return max(s.Format, kv.Format1) }

// CheckConverted returns an error that wraps kv.ErrUpgradeRequired while the cluster is read-only.
func (s *State) CheckConverted() error {
	if s.Format >= kv.MinFormat {
		return nil
	}
	return fmt.Errorf("the cluster is read-only at storage format %d: %w", s.GetStoredFormat(), kv.ErrUpgradeRequired)
}

// ConfirmConverted is State.CheckConverted, but reads the log before it returns an error.
func (l *commandLog) ConfirmConverted(ctx context.Context) error {
	if l.GetState().CheckConverted() == nil {
		return nil
	}
	state, err := l.Refresh(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster's storage format: %w", err)
	}
	return state.CheckConverted()
}

// CompleteConversion follows RaiseFormat. It refuses the copies of the updates that have no receipt.
func (o *fleetOperations) CompleteConversion(ctx context.Context, clockLead time.Duration) error {
	if !o.GetState().Receipts.NeedsSigningTime {
		return nil
	}
	return o.RefuseEarlierMessages(ctx, time.Time{}, clockLead)
}

// isAllowedBeforeConversion lists what a read-only cluster needs to finish its pending changes, to take a backup, to
// replace a server and to withdraw a credential.
func isAllowedBeforeConversion(entry command) bool {
	switch entry.(type) {
	case *raiseFormat, *recordPublication, *commitChange, *abortChange, *abortStaging, *unfreezeOriginal,
		*raiseBarrier, *releaseBarrier, *raiseBarriers, *releaseBarriers, *recordKeyBackups,
		*addServer, *setDraining, *removeServer, *recordGroups, *setSigner, *addGateway, *removeGateway,
		*revokeCredential, *revokeCertificate, *advanceDatagramSecrets, *recordAdminCertificate:
		return true
	default:
		return false
	}
}

// applyCommand is command.apply under the rules of the state's format. The log of a converted cluster can still begin
// with earlier commands, and every build must derive the same State from them.
func (s *State) applyCommand(entry command) error {
	if s.Format >= kv.MinFormat {
		return entry.apply(s)
	}
	previous := *s
	err := s.applyLegacyCommand(entry, &previous)
	s.KeyVersions, s.DeletedEntries = previous.KeyVersions, previous.DeletedEntries
	return err
}

// applyLegacyCommand omits the checks and reverts the effects that kv.Format3 has added. previous is a copy of s.
func (s *State) applyLegacyCommand(entry command, previous *State) error {
	switch c := entry.(type) {
	case *raiseFormat:
		return s.convert(c)
	case *proposeChange:
		unchecked := *c
		unchecked.IgnoresProtection = true
		return unchecked.apply(s)
	case *commitChange:
		return s.applyLegacyCommit(c, previous)
	case *prepareWrite:
		return s.applyLegacyPreparation(c, previous)
	case *removeServer:
		unchecked := *c
		unchecked.KeysCountedAfter = s.Version
		return unchecked.apply(s)
	case *setSigning:
		if err := c.apply(s); err != nil {
			return err
		}
		return s.modifyZone(c.ID, func(changed *Zone) error {
			changed.Signing = c.Signing.WithMaxTTL(previous.FindZoneByID(c.ID).Signing.MaxTTL)
			changed.Signing.Version = s.Version
			return nil
		})
	case *setFirstExpiry:
		if served := s.FindZoneByID(c.ID); served != nil && served.IsSecondary() {
			return errUnchanged
		}
	case *configureZone:
		if served := s.FindZoneByID(c.ID); served != nil && !served.IsSecondary() && c.PromotingImport != 0 {
			// The second of two promotions succeeded.
			secondary := *served
			secondary.Settings = served.GetSettings().withPrimary(&Primary{})
			s.putZone(&secondary)
		}
	}
	return entry.apply(s)
}

func (s *State) applyLegacyCommit(c *commitChange, previous *State) error {
	if err := c.apply(s); err != nil {
		return err
	}
	if previous.FindZone(c.Name) == nil {
		s.Receipts.RetiredZones, s.Receipts.ExpiryFloor = previous.Receipts.RetiredZones, previous.Receipts.ExpiryFloor
	}
	if created := s.FindZone(c.Name); created != nil {
		undated := *created
		undated.ImportedAt = 0
		s.putZone(&undated)
	}
	return nil
}

func (s *State) applyLegacyPreparation(c *prepareWrite, previous *State) error {
	if err := c.apply(s); err != nil {
		return err
	}
	before, splitPoints := previous.FindZoneByID(c.ID), c.Requirements.FlaggedSplitPoints
	if index := slices.IndexFunc(splitPoints, func(name Name) bool { return !before.IsSplitPoint(name) }); index >= 0 && s.Format < kv.Format2 {
		return before.newSplitPointError(splitPoints[index])
	}
	return s.modifyZone(c.ID, func(changed *Zone) error {
		if changed.FormerSOA = nil; changed.Layout.FlagsAllSplitRecords {
			var names [][]byte
			for _, splitPoint := range splitPoints {
				names = append(names, []byte(splitPoint))
			}
			changed.Layout = before.Layout.WithFlag(names...)
		}
		return nil
	})
}

// convert marks what the background services must do for the earlier format.
func (s *State) convert(c *raiseFormat) error {
	if c.Format <= s.GetStoredFormat() {
		return errUnchanged
	}
	if s.Format < kv.Format2 {
		s.Receipts.NeedsSigningTime = true
		for _, served := range s.ListZones() {
			changed := *served
			changed.NeedsAudit = true
			s.putZone(&changed)
		}
	}
	if s.Format = c.Format; c.Format >= kv.MinFormat {
		s.FormatVersion = s.Version
	}
	return nil
}
