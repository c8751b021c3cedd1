package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

// reseedGap is the number of versions that Reseed skips, so that no version or zone ID of the lost
// part of the log is used again.
const reseedGap = 1 << 16

// detachedGap is the same for AddServerWithoutLog. It is smaller, so that Reseed also supersedes such a State that no server has adopted.
const detachedGap = reseedGap / 8

// reseedAttempts bounds the attempts of Reseed while other processes append to a recovered log.
const reseedAttempts = 20

// ReseedFlag is stored by the recovery of the metadata group, and deleted by Reseed. The recovered log can
// be readable, and yet lack its last commands or the parts that only a process with an older State reads.
var ReseedFlag = kv.Item{Key: kv.LastKey(kv.CatalogZone), Value: []byte{headFormat}}

// Reseed restarts the log from the cached State, after a recovery of the metadata group. Fetch the
// State of every server first: changes that none of them has cached are lost. Pending changes are
// committed, since their author may have reported success. stopped is as for DeclareStopped, at any format.
func (c *Catalog) Reseed(ctx context.Context, stopped ...kv.ServerID) error {
	state, err := c.RestartLog(ctx, stopped)
	if err != nil {
		return err
	}
	c.deleteBlobs(ctx, []blob{{Key: ReseedFlag.Key}})
	for _, change := range state.ListPendingChanges() {
		if _, err := c.completeChange(ctx, change.Name, change.Version); err != nil {
			return fmt.Errorf("complete the change of zone %s: %w", change.Name, err)
		}
	}
	return c.Publish(ctx, c.GetState().Version)
}

// RestartLog is the part of Reseed that needs no data shard. The log then takes commands, but NeedsReseed stays true.
func (c *Catalog) RestartLog(ctx context.Context, stopped []kv.ServerID) (*State, error) {
	state, err := c.replaceLog(ctx, stopped)
	for attempt := 1; errors.Is(err, ErrConflict) && attempt < reseedAttempts; attempt++ {
		state, err = c.replaceLog(ctx, stopped)
	}
	return state, err
}

// replaceLog returns ErrConflict if another process has changed the log meanwhile.
func (c *Catalog) replaceLog(ctx context.Context, stopped []kv.ServerID) (*State, error) {
	// The head is read first, so that the State includes every command that the write below replaces.
	results, err := c.store.Read(ctx, headKey)
	if err != nil {
		return nil, fmt.Errorf("read the metadata group: %w", err)
	}
	if err := c.readRemainingLog(ctx); err != nil {
		return nil, err
	}
	previous, err := decodeHead(results[0].Value)
	if err != nil {
		previous = &head{}
	}
	state := *c.GetState()
	state.Version = max(state.Version, previous.Tail.getNextVersion()) + reseedGap
	state.recentCommands = nil
	state.recordStoppedWitnesses(stopped...)
	checkpoint, err := c.writeCheckpoint(ctx, &state)
	if err != nil {
		return nil, err
	}
	result := c.store.Write(ctx, kv.Write{
		Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: headKey, ExpectedVersion: results[0].Version,
		Data: schema.EncodeTagged(headFormat, &head{Checkpoint: checkpoint, Tail: commandRange{FirstVersion: state.Version + 1}}),
	})[0]
	if result.Outcome != kv.Applied {
		if result.Err == nil {
			c.deleteBlobs(ctx, checkpoint)
		}
		return nil, fmt.Errorf("replace the head of the catalog log: %w", cmp.Or(result.Err, ErrConflict))
	}
	c.cache.Install(&state)
	c.deleteBlobs(ctx, slices.Concat(previous.Checkpoint, previous.Segments))
	return &state, nil
}

// readRemainingLog is readLog for a log that may be incomplete, in which case the cached State stays.
func (l *commandLog) readRemainingLog(ctx context.Context) error {
	if _, _, err := l.readLog(ctx); !errors.Is(err, ErrLogLost) && !errors.Is(err, ErrCorrupt) {
		return err
	}
	return nil
}

// ReadFunc is the type of kv.Store.Read.
type ReadFunc func(context.Context, ...kv.Key) ([]kv.ReadResult, error)

// redirectedStore is a kv.Store whose reads go to another source.
type redirectedStore struct {
	kv.Store
	read ReadFunc
}

func (s redirectedStore) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	return s.read(ctx, keys...)
}

// ReplayFrozenLog returns state with the later commands of the log that read returns, as Reseed would apply them. It installs nothing.
func (c *Catalog) ReplayFrozenLog(ctx context.Context, state *State, read ReadFunc) (*State, error) {
	log := newCommandLog(redirectedStore{Store: c.store, read: read}, NewCache(state), Options{})
	if err := log.readRemainingLog(ctx); err != nil {
		return nil, err
	}
	return log.GetState(), nil
}

// NeedsReseed reports whether the metadata group is known to have been recovered without a Reseed.
func (c *Catalog) NeedsReseed(ctx context.Context) bool {
	if _, err := c.Refresh(ctx); err != nil {
		return errors.Is(err, ErrLogLost)
	}
	results, err := c.store.Read(ctx, ReseedFlag.Key)
	return err == nil && results[0].Value != nil
}

// HasIntactLog reports whether the metadata group answers and awaits no Reseed. If so, it has refreshed the cached State.
func (c *Catalog) HasIntactLog(ctx context.Context) bool {
	// The flag is read first, because Reseed deletes it after it has replaced the head.
	results, err := c.store.Read(ctx, ReseedFlag.Key)
	if err != nil || results[0].Value != nil {
		return false
	}
	_, err = c.Refresh(ctx)
	return err == nil
}

// IsReseededSince reports whether Reseed has restarted the log after version.
func (s *State) IsReseededSince(version kv.CatalogVersion) bool {
	return s.Version >= version+reseedGap
}

// AddServerWithoutLog returns a State with further servers, for a cluster whose metadata group cannot be recovered without
// them. Its version exceeds those of the lost log, so a process that installs it gets ErrLogLost until Reseed.
// It also discards the later commands of a log that is not lost, so only the recovery of that group may pass the result on.
func (s *State) AddServerWithoutLog(servers ...Server) (*State, error) {
	state := *s
	state.Version, state.recentCommands = s.Version+detachedGap, nil
	for _, server := range servers {
		if err := (&addServer{Server: server}).apply(&state); err != nil {
			return nil, fmt.Errorf("add server %d, the replacement of server %d: %w", server.ID, server.Replaces, err)
		}
		state.recordStoppedWitnesses(server.Replaces)
	}
	return &state, nil
}
