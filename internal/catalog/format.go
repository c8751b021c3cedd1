package catalog

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

// These are the numbers of leading commandTypes that each earlier format has.
const (
	format1CommandCount = 20
	format2CommandCount = 36
)

// GetFormat returns the highest format that processes may write. It never decreases.
func (s *State) GetFormat() kv.Format { return max(s.Format, kv.Format1) }

// RaiseFormat irreversibly lets every process write format. The caller has checked that all of them
// support it. One that does not can no longer read the catalog, and so answers SERVFAIL.
func (o *fleetOperations) RaiseFormat(ctx context.Context, format kv.Format) error {
	version, err := o.submitAndPublish(ctx, &raiseFormat{Format: format})
	if err == nil && format >= kv.Format3 {
		o.notePublication(ctx, version)
	}
	return err
}

// checkFormat refuses a command that a process of the cluster's format might apply differently.
func (s *State) checkFormat(entry command) error {
	if s.GetFormat() < kv.Format3 && getCommandKind(entry) >= format2CommandCount {
		return kv.ErrUpgradeRequired
	}
	if s.GetFormat() >= kv.Format2 {
		return nil
	}
	switch typed := entry.(type) {
	case *raiseFormat:
		return nil
	case *putCredential:
		if typed.Credential.Scope.needsFormat2() {
			return fmt.Errorf("scope of %s %q: %w", typed.Credential.Kind, typed.Credential.Name, kv.ErrUpgradeRequired)
		}
	}
	if getCommandKind(entry) >= format1CommandCount {
		return kv.ErrUpgradeRequired
	}
	return nil
}

type raiseFormat struct{ Format kv.Format }

func (c *raiseFormat) apply(state *State) error {
	if c.Format <= state.GetFormat() {
		return errUnchanged
	}
	if state.GetFormat() == kv.Format1 {
		state.Receipts.NeedsSigningTime = true
		for _, served := range state.ListZones() {
			changed := *served
			changed.NeedsAudit = true
			state.putZone(&changed)
		}
	}
	if state.GetFormat() < kv.Format3 && c.Format >= kv.Format3 {
		state.FormatVersion = state.Version
	}
	state.Format = c.Format
	return nil
}

// checkSupported refuses a State whose format is newer than this build.
func (s *State) checkSupported() error {
	if s.Format > kv.LatestFormat {
		return fmt.Errorf("the cluster has format %d, but this build supports at most %d: %w", s.Format, kv.LatestFormat, ErrCorrupt)
	}
	return nil
}
