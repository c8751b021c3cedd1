// Package deletionlimit enforces a credential's access.DeletionLimit.
//
// A deletion is a name, or a delegation with its glue, at which an update can remove an existing RRset (count.go). Each credential
// has one counter in the store, which all front ends share. A front end adds to it before it writes the update, and subtracts again only if
// the update is certainly not applied. A failure therefore makes the count too high, and never too low.
package deletionlimit

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

// The formats. All numbers are unsigned varints, and times are Unix seconds.
//
//	counter   = TagDeletionCount counterFormat (interval_end count)...
//	operation = OperationCount is_refund cutoff interval_end count limit
//	output    = "" | used_count
const (
	// OperationCount is the first byte of the operation that Evaluate handles. It needs kv.Format4.
	OperationCount byte = 0xf0
	counterFormat  byte = 1
	// A period has intervalsPerPeriod intervals, and a deletion counts from the end of its interval.
	intervalsPerPeriod = 60
	// maxIntervalCount bounds a counter whose front ends' clocks differ. Beyond it, the oldest interval joins the next.
	maxIntervalCount = 4 * intervalsPerPeriod
)

// ErrExceeded means that an update is not applied because its credential has deleted too much.
var ErrExceeded = errors.New("the limit on deletions is reached")

type interval struct{ end, count uint64 }

// counter is sorted by time.
type counter []interval

// parseCounter returns the intervals that end after cutoff.
func parseCounter(value []byte, cutoff uint64) (intervals counter) {
	for r := wire.MakeReader(value[min(len(value), 2):]); r.HasMore(); {
		if next := (interval{r.ReadNumber(), r.ReadNumber()}); next.end > cutoff && next.count > 0 {
			intervals = append(intervals, next)
		}
	}
	return intervals
}

func (c counter) encode() []byte {
	w := wire.Writer{byte(kv.TagDeletionCount), counterFormat}
	for _, current := range c {
		w.PutNumbers(current.end, current.count)
	}
	return w
}

func (c counter) sumCounts() (sum uint64) {
	for _, current := range c {
		sum += current.count
	}
	return sum
}

// Evaluate evaluates an OperationCount. If the limit refuses it, it outputs the count so far.
func Evaluate(entry kv.Entry, value, operation []byte) kv.Evaluation {
	r := wire.MakeReader(operation[1:])
	isRefund, cutoff, end, count, limit := r.ReadNumber() != 0, r.ReadNumber(), r.ReadNumber(), r.ReadNumber(), r.ReadNumber()
	if !r.IsComplete() || entry.GetKey().Zone() != kv.CredentialZone {
		return kv.Evaluation{CancelsWrite: true}
	}
	intervals := parseCounter(value, cutoff)
	index, isFound := slices.BinarySearchFunc(intervals, end, func(current interval, end uint64) int { return cmp.Compare(current.end, end) })
	switch usedCount := intervals.sumCounts(); {
	case isRefund && !isFound:
		return kv.Evaluation{}
	case isRefund:
		intervals[index].count -= min(count, intervals[index].count)
	case count > limit || usedCount > limit-count:
		return kv.Evaluation{Output: binary.AppendUvarint(nil, usedCount)}
	case isFound:
		intervals[index].count += count
	default:
		if intervals = slices.Insert(intervals, index, interval{end, count}); len(intervals) > maxIntervalCount {
			intervals[1].count += intervals[0].count
			intervals = intervals[1:]
		}
	}
	return kv.Evaluation{Changed: true, Value: intervals.encode()}
}

// Charge is the deletions of one update.
type Charge struct {
	Key   kv.Key
	Limit access.DeletionLimit
	Time  time.Time
	Count int
}

func getCutoff(limit access.DeletionLimit, now time.Time) uint64 {
	return uint64(max(now.Add(-limit.Period).Unix(), 0))
}

func (c *Charge) write(ctx context.Context, store kv.Store, isRefund uint64) kv.WriteResult {
	intervalSeconds := max(uint64(c.Limit.Period/time.Second)/intervalsPerPeriod, 1)
	end := (uint64(c.Time.Unix())/intervalSeconds + 1) * intervalSeconds
	operation := wire.Writer{OperationCount}
	operation.PutNumbers(isRefund, getCutoff(c.Limit, c.Time), end, uint64(c.Count), uint64(c.Limit.Count))
	// Deletions free space, so a full disk must not refuse them.
	return store.Write(ctx, kv.Write{
		Kind: kv.WriteEvaluate, Class: kv.ClassCleanup, CatalogVersion: kv.AnyCatalog, Key: c.Key, Data: operation, SkipsArbiter: true,
	})[0]
}

// Add counts the deletions, or returns ErrExceeded and counts none.
func (c *Charge) Add(ctx context.Context, store kv.Store) error {
	switch result := c.write(ctx, store, 0); {
	case result.Err != nil:
		return fmt.Errorf("count the deletions: %w", result.Err)
	case result.Outcome != kv.Applied:
		return fmt.Errorf("count the deletions: the outcome is %d, expected %d", result.Outcome, kv.Applied)
	case len(result.Output) > 0:
		usedCount, _ := binary.Uvarint(result.Output)
		return fmt.Errorf("%w: the update has %d, and %d of %v are used", ErrExceeded, c.Count, usedCount, c.Limit)
	default:
		return nil
	}
}

// Refund undoes Add. After a failure, the deletions stay counted for their period.
func (c *Charge) Refund(ctx context.Context, store kv.Store) { c.write(ctx, store, 1) }

// Usage is a limit, and the deletions that count against it.
type Usage struct {
	MaxCount      uint32 `json:"count"`
	PeriodSeconds int64  `json:"period_seconds"`
	UsedCount     uint64 `json:"used"`
}

// ReadUsage returns nil if credential has no limit in state.
func ReadUsage(ctx context.Context, store kv.Store, state *catalog.State, credential *access.Credential, now time.Time) (*Usage, error) {
	limit := state.GetDeletionLimit(credential)
	if !limit.IsSet() {
		return nil, nil
	}
	results, err := store.Read(ctx, state.MakeCredentialKey(credential))
	if err != nil {
		return nil, fmt.Errorf("read the deletions of %s %q: %w", credential.Kind, credential.Name, err)
	}
	return &Usage{limit.Count, int64(limit.Period / time.Second), parseCounter(results[0].Value, getCutoff(limit, now)).sumCounts()}, nil
}
