package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxTailSize keeps the fragments of a typical head within one datagram.
	maxTailSize = 2 << 10
	// maxSegmentCount bounds the head and the number of reads of a process that starts at genesis.
	maxSegmentCount = 64
	// minCheckpointInterval is the least size of the segments that a checkpoint replaces.
	minCheckpointInterval = 32 << 10
	checkpointChunkSize   = 256 << 10
	// compactionStride makes one of this many concurrent writers compact a tail that is too large.
	compactionStride = 16
)

var errNotAppended = errors.New("the metadata group did not accept the command")

// commandLog reads the log of commands in shard 0 into the cache, and appends to it.
type commandLog struct {
	store   kv.Store
	cache   *Cache
	options Options
	// requestedVersion is the highest version that a caller of WaitForVersion has asked for.
	requestedVersion atomic.Uint64
	// settledIndex is the result of GetSettledIndex.
	settledIndex atomic.Uint64
	// isCompacting keeps the concurrent commands of one process from each writing a large checkpoint.
	isCompacting atomic.Bool
	observations observations
	agreedClock  atomic.Pointer[AgreedClock]

	refreshes, limitedRefreshes, fetches sharedRounds
	counters                             counters
}

func newCommandLog(store kv.Store, cache *Cache, options Options) *commandLog {
	l := &commandLog{store: store, cache: cache, options: options}
	l.observations.values = map[observedValue]observation{}
	l.refreshes = sharedRounds{execute: l.readLatest, isDisabled: options.DisableSharing}
	l.limitedRefreshes = sharedRounds{execute: l.readLatest, isDisabled: options.DisableSharing, interval: limitedRefreshInterval}
	l.fetches = sharedRounds{execute: l.fetchRequested, isDisabled: options.DisableSharing}
	return l
}

// readLog performs a linearizable read of the log and installs the result.
func (l *commandLog) readLog(ctx context.Context) (*State, *head, error) {
	for incompleteVersion := kv.Index(0); ; {
		l.counters.logReads.Add(1)
		knownVersion := l.GetState().Version
		results, err := l.store.Read(ctx, headKey)
		if err != nil {
			return nil, nil, fmt.Errorf("read the metadata group: %w", err)
		}
		log, err := decodeHead(results[0].Value)
		if err != nil {
			return nil, nil, err
		}
		if lastVersion := log.Tail.getNextVersion() - 1; lastVersion < knownVersion {
			return nil, nil, fmt.Errorf("the log ends at version %d, but version %d is cached: %w", lastVersion, knownVersion, ErrLogLost)
		}
		state, err := l.replayLog(ctx, log)
		if err == nil {
			if state = l.cache.Install(state); !state.Datagram.IsRotating() {
				raiseVersion(&l.settledIndex, results[0].Version)
			}
			return state, log, nil
		}
		// A blob is deleted only after a checkpoint has changed the head.
		if !errors.Is(err, ErrLogLost) || results[0].Version == incompleteVersion {
			return nil, nil, err
		}
		incompleteVersion = results[0].Version
	}
}

// replayLog applies the part of the log that the cached State lacks.
func (l *commandLog) replayLog(ctx context.Context, log *head) (*State, error) {
	state := l.cache.GetState()
	missing := slices.DeleteFunc(slices.Concat(log.Checkpoint, log.Segments), func(part blob) bool {
		return part.LastVersion <= state.Version
	})
	values, err := l.readBlobs(ctx, missing)
	if err != nil {
		return nil, err
	}
	if chunkCount := len(log.Checkpoint); chunkCount > 0 && len(missing) == chunkCount+len(log.Segments) {
		values = append([][]byte{slices.Concat(values[:chunkCount]...)}, values[chunkCount:]...)
	}
	for _, value := range values {
		if state, err = state.applyEncoded(value); err != nil {
			return nil, err
		}
	}
	return state.applyCommands(log.Tail.FirstVersion, log.Tail.Commands)
}

func (l *commandLog) readBlobs(ctx context.Context, blobs []blob) ([][]byte, error) {
	if len(blobs) == 0 {
		return nil, nil
	}
	keys := listKeys(blobs)
	results, err := l.store.Read(ctx, keys...)
	if err != nil {
		return nil, fmt.Errorf("read the metadata group: %w", err)
	}
	values := make([][]byte, len(results))
	for index, result := range results {
		if result.Value == nil {
			return nil, ErrLogLost
		}
		values[index] = result.Value
	}
	return values, nil
}

// modifyHead runs operation at the leader and returns the log's version after it.
func (l *commandLog) modifyHead(ctx context.Context, operation *headOperation) (kv.CatalogVersion, error) {
	result := l.store.Write(ctx, kv.Write{
		Kind: kv.WriteEvaluate, CatalogVersion: kv.AnyCatalog, Key: headKey, Data: schema.EncodeTagged(OperationTag, operation),
	})[0]
	if result.Err != nil {
		return 0, fmt.Errorf("write to the metadata group: %w", result.Err)
	}
	if len(result.Output) != 8 {
		return 0, errNotAppended
	}
	return kv.CatalogVersion(binary.BigEndian.Uint64(result.Output)), nil
}

// submit appends entry to the log and returns its version, a State that includes it, and its
// result. If entry would fail or change nothing, it is not appended and the version is the State's.
func (l *commandLog) submit(ctx context.Context, entry command) (kv.CatalogVersion, *State, error) {
	state, log, err := l.readLog(ctx)
	if err != nil {
		return 0, nil, err
	}
	encoded, err := state.prepareCommand(ctx, entry)
	if err == nil {
		encoded, err = l.markGatewayCommand(state, encoded)
	}
	if err != nil {
		return 0, nil, err
	}
	if _, err := state.tryCommand(entry); errors.Is(err, errUnchanged) {
		return state.Version, state, nil
	} else if err != nil {
		return 0, nil, err
	}
	version, err := l.modifyHead(ctx, &headOperation{Command: encoded})
	if errors.Is(err, errNotAppended) {
		// The head is full, or the leader runs a version that does not know the command.
		l.compactLog(ctx, state, log)
		version, err = l.modifyHead(ctx, &headOperation{Command: encoded})
	}
	if err != nil {
		return 0, nil, err
	}
	l.counters.commands.Add(1)
	if state, log, err = l.readLog(ctx); err != nil {
		return 0, nil, fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, err)
	}
	switch entry.(type) {
	case *freezeOriginal, *proposeChange:
		// Updates now wait for the next command of the caller, which compacts the log instead.
		return version, state, state.getCommandResult(version)
	}
	if (version%compactionStride == 0 || version+1 == log.Tail.getNextVersion()) && l.isCompacting.CompareAndSwap(false, true) {
		defer l.isCompacting.Store(false)
		l.compactLog(ctx, state, log)
	}
	return version, state, state.getCommandResult(version)
}

// prepareCommand returns the encoded command that applies entry on behalf of the author of ctx.
func (s *State) prepareCommand(ctx context.Context, entry command) ([]byte, error) {
	if err := s.checkFormat(entry); err != nil {
		return nil, err
	}
	bound, err := s.bindAuthor(ctx, entry)
	if err != nil {
		return nil, err
	}
	return encodeCommand(bound)
}

// compactLog moves a large tail into a segment, or replaces the whole log by a checkpoint once the
// segments are as large as the last one. It ignores failures: the next writer compacts again.
// state must include log.
func (l *commandLog) compactLog(ctx context.Context, state *State, log *head) {
	tail := schema.EncodeTagged(commandsFormat, &log.Tail)
	if len(tail) <= maxTailSize || l.options.IsGateway {
		return
	}
	operation := &headOperation{FirstVersion: log.Tail.FirstVersion}
	var obsolete []blob
	var err error
	if len(log.Segments) >= maxSegmentCount || sumSizes(log.Segments) > max(sumSizes(log.Checkpoint), minCheckpointInterval) {
		operation.IsCheckpoint, obsolete = true, slices.Concat(log.Checkpoint, log.Segments)
		operation.Blobs, err = l.writeCheckpoint(ctx, state)
	} else {
		operation.Blobs, err = l.writeBlobs(ctx, [][]byte{tail}, log.Tail.getNextVersion()-1)
	}
	if err != nil {
		return
	}
	if _, err := l.modifyHead(ctx, operation); err == nil {
		l.deleteBlobs(ctx, obsolete)
	} else if errors.Is(err, errNotAppended) {
		l.deleteBlobs(ctx, operation.Blobs)
	}
}

func (l *commandLog) writeCheckpoint(ctx context.Context, state *State) ([]blob, error) {
	return l.writeBlobs(ctx, slices.Collect(slices.Chunk(state.Encode(), checkpointChunkSize)), state.Version)
}

func (l *commandLog) writeBlobs(ctx context.Context, values [][]byte, lastVersion kv.CatalogVersion) ([]blob, error) {
	blobs, writes := make([]blob, len(values)), make([]kv.Write, len(values))
	for index, value := range values {
		key := kv.Key(l.store.NewID())
		binary.BigEndian.PutUint32(key[:], uint32(kv.CatalogZone))
		blobs[index] = blob{Key: key, Size: len(value), LastVersion: lastVersion}
		writes[index] = kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, Data: value}
	}
	for _, result := range l.store.Write(ctx, writes...) {
		if result.Outcome != kv.Applied {
			l.deleteBlobs(ctx, blobs)
			return nil, fmt.Errorf("write to the metadata group: %w", cmp.Or(result.Err, ErrConflict))
		}
	}
	return blobs, nil
}

func (l *commandLog) deleteBlobs(ctx context.Context, blobs []blob) {
	if len(blobs) == 0 {
		return
	}
	writes := make([]kv.Write, len(blobs))
	keys := listKeys(blobs)
	results, err := l.store.Read(ctx, keys...)
	if err != nil {
		return
	}
	for index, result := range results {
		writes[index] = kv.Write{
			Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: keys[index], ExpectedVersion: result.Version,
		}
	}
	l.store.Write(ctx, writes...)
}

func sumSizes(blobs []blob) (size int) {
	for _, part := range blobs {
		size += part.Size
	}
	return size
}

func listKeys(blobs []blob) []kv.Key {
	keys := make([]kv.Key, len(blobs))
	for index, part := range blobs {
		keys[index] = part.Key
	}
	return keys
}

func (l *commandLog) getDeadline(timeout time.Duration) UnixMilli {
	return UnixMilli(l.options.Now().Add(timeout).UnixMilli())
}
