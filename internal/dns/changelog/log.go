// Package changelog gives each zone a serial that names one content, and keeps the changes between serials.
//
// No update touches the serial, because a shared counter would serialize them. One [Sequencer] follows
// the shards' journals instead, in rounds:
//
//  1. It reads the new journal records, and selects whole transactions from them in order (package journal).
//  2. It stores that choice in the cursor, by compare-and-swap. This excludes a competing sequencer, and
//     lets a successor repeat the rest of the round with the same result.
//  3. It appends the changes to the history of each zone. For a very busy zone it has the shards do that; see delegation.go.
//  4. It raises the serial in the apex stripe of each zone whose content has changed.
//
// Step 4 is an ordinary write, so it need not wait for step 2, and a later round finds it in the journal.
// A round that contains a change of
// the SOA record seals the zone's history: the new serial names the content up to the end of that round.
// An update of the SOA record, and each delta of a secondary zone, seal the history in the same way.
//
// Lookups show a change before it has a serial. A full transfer therefore reads the stripes, and undoes
// the changes that follow the last seal (see [Log.OpenView]).
package changelog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

const (
	// valueFormat is the second byte of every value of this package. The rest is CBOR.
	valueFormat = 1
	// cursorSuffix is below journal.FirstRecord.
	cursorSuffix = 1
	// parallelTaskCount is the number of zones, or of shards, that are processed at once.
	parallelTaskCount = 256
	// maxBatchWrites and maxBatchWriteBytes keep the round after a long outage from overloading the shards.
	maxBatchWrites     = 1024
	maxBatchWriteBytes = 16 << 20
	// retryBatchWriteBytes replaces maxBatchWriteBytes after a failure.
	retryBatchWriteBytes = 2 << 20
)

// Log reads the changelog. It blocks only in its fields, and is safe for concurrent use.
type Log struct {
	Store   kv.Store
	Scanner kv.Scanner
	Catalog *catalog.Catalog
	// IsSequential starts no goroutines, as the simulator requires.
	IsSequential bool
}

// cursor describes the sequencer's last round. All earlier rounds are in the histories.
type cursor struct {
	// Generation changes when journal records are lost, which invalidates every history.
	Generation uint64 `cbor:"1,keyasint"`
	Round      uint64 `cbor:"2,keyasint"`
	// Time is in Unix microseconds.
	Time int64 `cbor:"3,keyasint"`
	// The round consists of the events that are in To and not in From.
	From journal.Cut `cbor:"4,keyasint"`
	To   journal.Cut `cbor:"5,keyasint"`
	// Trimmed holds the positions before which the journals have no record.
	Trimmed []uint64 `cbor:"6,keyasint"`
	// Changed lists, in order, the zones that have an event in the round.
	Changed []kv.ZoneID `cbor:"7,keyasint,omitempty"`
	// Unsealed lists the zones that needed a new serial before the round.
	Unsealed []kv.ZoneID `cbor:"8,keyasint,omitempty"`
	// A zone that was served at StartVersion may have changed before the generation began, and so needs a
	// new serial. Those with an ID below NextInherited have got it, or are in Unsealed.
	StartVersion  kv.CatalogVersion `cbor:"9,keyasint"`
	NextInherited kv.ZoneID         `cbor:"10,keyasint"`
	// IsStarting says that a transaction which locked before the generation began may be unfinished. The
	// journals do not show such locks, so a serial could divide it.
	IsStarting bool `cbor:"12,keyasint,omitempty"`
	// ChunkSize, unless 0, says that the round is appended in chunks of that weight; see weighEvent.
	ChunkSize int `cbor:"13,keyasint,omitempty"`
	// Oversized lists the zones of a round with a ChunkSize that lose their history, because no transfer could deliver their events.
	Oversized []kv.ZoneID `cbor:"14,keyasint,omitempty"`
	// Delegated lists, in order, the zones whose changes of the round are in parts. The suffixes of each zone's parts count from
	// FirstPart, which is random. Both need kv.Format4.
	Delegated []kv.ZoneID `cbor:"15,keyasint,omitempty"`
	FirstPart uint64      `cbor:"16,keyasint,omitempty"`
	// IsBusy is a hint that the next round needs a pause.
	IsBusy bool `cbor:"17,keyasint,omitempty"`

	// version is that of the stored value; 0 if there is none.
	version kv.Index
}

type storedValue interface {
	cursor | head | []batch | apexCopy | deletionRecord | int64
}

var errMalformed = errors.New("malformed value in the changelog")

var decodingMode, _ = cbor.DecOptions{MaxArrayElements: kv.MaxValueSize}.DecMode()

func encodeValue[T storedValue](value *T) []byte {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append([]byte{byte(kv.TagChangelog), valueFormat}, encoded...)
}

// decodeValue leaves value unchanged if encoded is empty.
func decodeValue[T storedValue](encoded []byte, value *T) error {
	switch {
	case len(encoded) == 0:
		return nil
	case len(encoded) < 2 || encoded[0] != byte(kv.TagChangelog) || encoded[1] != valueFormat:
		return fmt.Errorf("%w: %T has the unknown format %x", errMalformed, value, encoded[:min(len(encoded), 2)])
	}
	if err := decodingMode.Unmarshal(encoded[2:], value); err != nil {
		return fmt.Errorf("%w: %T: %w", errMalformed, value, err)
	}
	return nil
}

func (l *Log) getJournals() journal.Journals {
	state := l.Catalog.GetState()
	return journal.Journals{Store: l.Store, ShardCount: state.ShardCount, Format: state.GetFormat(), MaxBytes: maxHistoryRead, RunAll: l.runAll}
}

func (l *Log) readCursor(ctx context.Context) (*cursor, error) {
	// A read-only cluster has no sequencer, so its history may lack acknowledged updates.
	if err := l.Catalog.ConfirmConverted(ctx); err != nil {
		return nil, err
	}
	results, err := l.getJournals().ReadValues(ctx, []kv.Key{l.getJournals().MakeKey(1, cursorSuffix)})
	if err != nil {
		return nil, fmt.Errorf("read the changelog's cursor: %w", err)
	}
	current := &cursor{version: results[0].Version}
	return current, decodeValue(results[0].Value, current)
}

// writeCursor replaces the stored cursor of next.version, and updates that field.
func (l *Log) writeCursor(ctx context.Context, next *cursor) error {
	result := l.Store.Write(ctx, newSwap(l.getJournals().MakeKey(1, cursorSuffix), next.version, encodeValue(next)))[0]
	next.version = result.Version
	return checkSwap(&result)
}

func newSwap(key kv.Key, version kv.Index, value []byte) kv.Write {
	return kv.Write{
		Kind: kv.WriteCompareAndSwap, Class: kv.ClassSystem, CatalogVersion: kv.AnyCatalog, Key: key, ExpectedVersion: version, Data: value,
		SkipsArbiter: true,
	}
}

// writeInBatches bounds the writes in flight, and stops after the first batch with an error of check. It repeats a large batch
// that has failed in smaller ones, so a compare-and-swap can meet its own value.
func (l *Log) writeInBatches(ctx context.Context, writes []kv.Write, check func(*kv.WriteResult) error) (err error) {
	for sizeLimit := maxBatchWriteBytes; len(writes) > 0 && err == nil; {
		count, size := 0, 0
		for ; count < min(len(writes), maxBatchWrites) && size < sizeLimit; count++ {
			size += len(writes[count].Data)
			for _, item := range writes[count].Items {
				size += len(item.Value)
			}
		}
		results := l.Store.Write(ctx, writes[:count]...)
		hasFailed := slices.ContainsFunc(results, func(result kv.WriteResult) bool { return result.Err != nil })
		if hasFailed && size > retryBatchWriteBytes && sizeLimit > retryBatchWriteBytes {
			sizeLimit = retryBatchWriteBytes
			continue
		}
		for _, result := range results {
			err = cmp.Or(err, check(&result))
		}
		writes = writes[count:]
	}
	return err
}

func checkSwap(result *kv.WriteResult) error {
	if result.Err == nil && result.Outcome != kv.Applied {
		return errSuperseded
	}
	return result.Err
}

// Start returns once the shards journal their changes. An import calls it first, so that its zone has an
// exact history from the imported serial on.
func (l *Log) Start(ctx context.Context) error {
	_, err := l.readOrCreateCursor(ctx)
	return err
}

func (l *Log) readOrCreateCursor(ctx context.Context) (*cursor, error) {
	current, err := l.readCursor(ctx)
	if err != nil || current.version != 0 {
		return current, err
	}
	if err := l.startGeneration(ctx, current); err != nil && !errors.Is(err, errSuperseded) {
		return nil, err
	}
	return l.readCursor(ctx)
}

// startGeneration replaces previous by a cursor at the present ends of the journals.
func (l *Log) startGeneration(ctx context.Context, previous *cursor) error {
	journals := l.getJournals()
	if err := journals.Create(ctx); err != nil {
		return fmt.Errorf("create the journals: %w", err)
	}
	ends, err := journals.ReadEnds(ctx)
	if err != nil {
		return err
	}
	state, err := l.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	id := l.Store.NewID()
	next := &cursor{
		Generation: binary.BigEndian.Uint64(id[:]) | 1, From: journal.Cut{Ends: ends}, To: journal.Cut{Ends: ends},
		Trimmed: slices.Clone(ends), StartVersion: state.Version, version: previous.version,
	}
	for index, position := range previous.Trimmed {
		next.Trimmed[index] = min(position, ends[index])
	}
	unfinished, err := l.listParticipants(ctx)
	if err != nil {
		return err
	}
	next.IsStarting = len(unfinished) > 0
	return l.writeCursor(ctx, next)
}

func (l *Log) listParticipants(ctx context.Context) ([]kv.Key, error) {
	state := l.Catalog.GetState()
	// A new cluster has no transactions, and need not pin its shards.
	if state.CountZones() == 0 {
		return nil, nil
	}
	pin, err := l.Catalog.PinShards(ctx)
	defer l.Scanner.ReleasePin(ctx, pin)
	if err != nil {
		return nil, fmt.Errorf("list the unfinished transactions: %w", err)
	}
	keys, errs := make([][]kv.Key, state.ShardCount), make([]error, state.ShardCount)
	l.runAll(state.ShardCount, func(index int) {
		errs[index] = l.Scanner.ScanPinned(ctx, kv.ShardID(index+1), pin, kv.TransactionZone, func(items []kv.Item) error {
			for _, item := range items {
				if transaction.IsParticipantKey(item.Key) {
					keys[index] = append(keys[index], item.Key)
				}
			}
			return nil
		})
	})
	return slices.Concat(keys...), cmp.Or(errs...)
}

// runAll calls task for each index below count, and returns when all calls have ended.
func (l *Log) runAll(count int, task func(index int)) {
	var group errgroup.Group
	group.SetLimit(parallelTaskCount)
	for index := range count {
		if l.IsSequential {
			task(index)
		} else {
			group.Go(func() error { task(index); return nil })
		}
	}
	_ = group.Wait() // No task returns an error.
}

// areFinished reports whether none of the participants exists, and the journals show all their changes.
func (l *Log) areFinished(ctx context.Context, participants []kv.Key) (bool, error) {
	results, err := l.getJournals().ReadValues(ctx, participants)
	l.skipDamagedParticipants(ctx, results)
	// Later transactions reuse the keys, so they may never be absent all at once.
	for index, result := range results {
		if err == nil && result.Value == nil {
			participants[index] = transaction.GetUnusedRecordKey(participants[index])
		}
	}
	if err != nil || slices.ContainsFunc(results, func(result kv.ReadResult) bool { return result.Value != nil }) {
		return false, err
	}
	err = l.getJournals().WaitUntilVisible(ctx, participants)
	return err == nil, err
}

var errSuperseded = errors.New("another sequencer has advanced the changelog")
