package catalog

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

// GetFormat returns the highest format that processes may write. It never decreases.
func (s *State) GetFormat() kv.Format { return max(s.Format, kv.MinFormat) }

// RaiseFormat irreversibly lets every process write format. The caller has checked that all of them
// support it. One that does not can no longer read the catalog, and so answers SERVFAIL.
func (o *fleetOperations) RaiseFormat(ctx context.Context, format kv.Format) error {
	version, err := o.submitAndPublish(ctx, &raiseFormat{Format: format})
	if err == nil {
		o.notePublication(ctx, version)
	}
	return err
}

// checkFormat refuses a command that a process of the cluster's format might apply differently.
func (s *State) checkFormat(entry command) error {
	if err := s.CheckConverted(); err != nil && !isAllowedBeforeConversion(entry) {
		return err
	}
	return nil
}

type raiseFormat struct{ Format kv.Format }

func (c *raiseFormat) apply(state *State) error {
	if c.Format <= state.GetFormat() {
		return errUnchanged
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
