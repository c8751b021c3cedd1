package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// reseedGap is the number of versions that Reseed skips, so that no version or zone ID of the lost
// part of the log is used again.
const reseedGap = 1 << 16

// detachedGap is the same for AddServerWithoutLog. It is smaller, so that Reseed also supersedes such a State that no server has adopted.
const detachedGap = reseedGap / 8

// Reseed restarts the log from the cached State, after a recovery of the metadata group. Fetch the
// State of every server first: changes that none of them has cached are lost. Pending changes are
// committed, since their author may have reported success.
func (c *Catalog) Reseed(ctx context.Context) error {
	if _, _, err := c.readLog(ctx); err != nil && !errors.Is(err, ErrLogLost) && !errors.Is(err, ErrCorrupt) {
		return err
	}
	results, err := c.store.Read(ctx, headKey)
	if err != nil {
		return fmt.Errorf("read the metadata group: %w", err)
	}
	previous, err := decodeHead(results[0].Value)
	if err != nil {
		previous = &head{}
	}
	state := *c.GetState()
	state.Version = max(state.Version, previous.Tail.getNextVersion()) + reseedGap
	state.recentCommands = nil
	checkpoint, err := c.writeCheckpoint(ctx, &state)
	if err != nil {
		return err
	}
	result := c.store.Write(ctx, kv.Write{
		Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: headKey, ExpectedVersion: results[0].Version,
		Data: encodeTagged(headFormat, &head{Checkpoint: checkpoint, Tail: commandRange{FirstVersion: state.Version + 1}}),
	})[0]
	if result.Outcome != kv.Applied {
		return fmt.Errorf("replace the head of the catalog log: %w", cmp.Or(result.Err, ErrConflict))
	}
	c.cache.Install(&state)
	c.deleteBlobs(ctx, slices.Concat(previous.Checkpoint, previous.Segments))
	for _, change := range state.ListPendingChanges() {
		if _, err := c.completeChange(ctx, change.Name, change.Version); err != nil {
			return fmt.Errorf("complete the change of zone %s: %w", change.Name, err)
		}
	}
	return c.Publish(ctx, c.GetState().Version)
}

// AddServerWithoutLog returns a State with a further server, for a cluster whose metadata group cannot be recovered without that
// server. Its version exceeds those of the lost log, so a process that installs it gets ErrLogLost until Reseed.
func (s *State) AddServerWithoutLog(server Server) (*State, error) {
	state := *s
	state.Version, state.recentCommands = s.Version+detachedGap, nil
	return &state, (&addServer{Server: server}).apply(&state)
}
