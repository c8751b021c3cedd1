package verify

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// Errors that mark a wrong answer.
var (
	// ErrUnwritten means that no update wrote the answer's content.
	ErrUnwritten = errors.New("content was never written")
	// ErrStale means that the content had been replaced before the lookup was sent.
	ErrStale = errors.New("content is stale")
	// ErrLate means that the content comes from an earlier run, and replaced other content during this one. The update
	// that wrote it was not acknowledged, or is not known to have been, so it may have taken effect that late.
	ErrLate = errors.New("content of an earlier run appeared late")
	// ErrVersionDecreased means that an earlier lookup reported a higher version.
	ErrVersionDecreased = errors.New("version decreased")
)

// Times are durations since the start of the run, on the monotonic clock.
const (
	beforeRun time.Duration = math.MinInt64
	// endOfEarlierRuns is the time by which their updates are expected to have taken effect, if they ever do.
	endOfEarlierRuns time.Duration = -1
	never            time.Duration = math.MaxInt64
)

const (
	partitionCount = 256
	// maxVersionCount bounds the versions remembered for one name.
	maxVersionCount = 1024
)

// Interval encloses one request: Start is read before it is sent, End after its response arrives.
type Interval struct{ Start, End time.Duration }

// Writer identifies one generator process of a run. It alone updates the names whose index modulo
// Count equals Index.
type Writer struct {
	Run          uint32
	Index, Count int
}

// History checks that the lookups and updates of each name are linearizable.
//
// Every update writes a distinct value. Take all operations that wrote or returned a value: it had
// been written by the earliest of their ends, and was still current at the latest of their starts.
// If firstEnd(a) < lastStart(b), then a precedes b. A register's history is linearizable exactly
// when no two values precede each other (Gibbons and Korach, "Testing Shared Memories"), so each
// response is checked as it arrives, with no search. An update with an unknown outcome has no end
// until a lookup returns it, and therefore may take effect at any later time of its run.
//
// Only names that were updated use memory. It is safe for concurrent use.
type History struct {
	writer Writer
	// tracked has one bit for each name of the master file that is in partitions.
	tracked    []atomic.Uint64
	partitions [partitionCount]partition
}

type partition struct {
	mutex sync.Mutex
	names map[uint32]*nameHistory
}

type nameHistory struct {
	// values is sorted by lastStart.
	values       []*value
	lastSequence uint32
	// lastUpdateStart is valid if lastSequence is not 0.
	lastUpdateStart time.Duration
	// versions increases in version.
	versions []versionObservation
}

type value struct {
	stamp               registry.Stamp
	firstEnd, lastStart time.Duration
	rejected            bool
	// isEarlier says that an earlier run wrote the value, and isSaved that Save includes it.
	isEarlier, isSaved bool
	// update is nil unless this process wrote the value.
	update *Update
}

// getExpectedEnd returns the time by which v must have been written, given a first end of its operations.
func (v *value) getExpectedEnd(firstEnd time.Duration) time.Duration {
	if v.isEarlier && firstEnd != never {
		return min(firstEnd, endOfEarlierRuns)
	}
	return firstEnd
}

type versionObservation struct {
	version dnswire.Version
	end     time.Duration
}

// Update is one update message, which changes its names atomically.
type Update struct {
	// Changes has one element for each name.
	Changes []Change
}

// Change is the value that an Update writes to one name.
type Change struct {
	Index uint32
	value *value
}

// Stamp returns the stamp to write.
func (c Change) Stamp() registry.Stamp { return c.value.stamp }

// NewHistory returns an empty history for a zone of nameCount names.
func NewHistory(nameCount int, writer Writer) *History {
	h := &History{writer: writer, tracked: make([]atomic.Uint64, nameCount/64+1)}
	for i := range h.partitions {
		h.partitions[i].names = map[uint32]*nameHistory{}
	}
	return h
}

// lockName returns the history of the name at index with its mutex held.
func (h *History) lockName(index uint32) (*nameHistory, *sync.Mutex) {
	p := &h.partitions[index%partitionCount]
	p.mutex.Lock()
	name := p.names[index]
	if name == nil {
		name = &nameHistory{}
		p.names[index] = name
		if index < registry.FirstCreatedIndex {
			h.tracked[index/64].Or(1 << (index % 64))
		}
	}
	return name, &p.mutex
}

// BeginUpdate records an update of the distinct names at indexes. Call it before sending.
func (h *History) BeginUpdate(start time.Duration, indexes ...uint32) *Update {
	update := &Update{Changes: make([]Change, len(indexes))}
	// Changes is complete before a lookup can reach it through any of its values.
	for i, index := range indexes {
		update.Changes[i] = Change{Index: index, value: &value{firstEnd: never, lastStart: start, isSaved: true, update: update}}
	}
	for _, change := range update.Changes {
		name, mutex := h.lockName(change.Index)
		name.lastSequence++
		name.lastUpdateStart = start
		change.value.stamp = registry.Stamp{Run: h.writer.Run, Sequence: name.lastSequence}
		name.insertValue(change.value)
		mutex.Unlock()
	}
	return update
}

// ConfirmUpdate records that update was applied by end. An error names a lookup that contradicts it.
func (h *History) ConfirmUpdate(update *Update, end time.Duration) (err error) {
	for _, change := range update.Changes {
		name, mutex := h.lockName(change.Index)
		err = errors.Join(err, name.observeValue(change.value, Interval{beforeRun, end}))
		mutex.Unlock()
	}
	return err
}

// RejectUpdate records that update was not applied. An error means that a lookup has returned it.
func (h *History) RejectUpdate(update *Update) (err error) {
	for _, change := range update.Changes {
		_, mutex := h.lockName(change.Index)
		change.value.rejected = true
		if change.value.firstEnd != never {
			err = fmt.Errorf("rejected update %+v was visible: %w", change.value.stamp, ErrUnwritten)
		}
		mutex.Unlock()
	}
	return err
}

// CheckLookup records that a lookup of the existing name at index returned stamp, and returns an
// error if that is wrong. version is zero if the response had none.
func (h *History) CheckLookup(index uint32, stamp registry.Stamp, version dnswire.Version, lookup Interval) error {
	if stamp == (registry.Stamp{}) && index < registry.FirstCreatedIndex && h.tracked[index/64].Load()&(1<<(index%64)) == 0 {
		return nil
	}
	name, mutex := h.lockName(index)
	returned, err := h.findValue(name, index, stamp)
	if err != nil {
		mutex.Unlock()
		return err
	}
	isFirstObservation := returned.firstEnd == never
	// The version comes first, since it tells a stale read from a late update whoever wrote the values.
	if err = name.checkVersion(version, lookup); err == nil {
		err = name.observeValue(returned, lookup)
	}
	if err == nil {
		name.observeVersion(version, lookup)
	}
	mutex.Unlock()
	if err == nil && isFirstObservation && returned.update != nil && len(returned.update.Changes) > 1 {
		// The update is atomic, so its other names have changed too.
		return h.ConfirmUpdate(returned.update, lookup.End)
	}
	return err
}

func (h *History) findValue(name *nameHistory, index uint32, stamp registry.Stamp) (*value, error) {
	if index >= registry.FirstCreatedIndex && stamp.Run != h.writer.Run {
		return nil, fmt.Errorf("a name of run %d has the value %+v: %w", h.writer.Run, stamp, ErrUnwritten)
	}
	isOwn := stamp.Run == h.writer.Run && int(index)%h.writer.Count == h.writer.Index
	if isOwn && (stamp.Sequence == 0 || stamp.Sequence > name.lastSequence) {
		return nil, fmt.Errorf("update %+v was not sent: %w", stamp, ErrUnwritten)
	}
	for _, candidate := range slices.Backward(name.values) {
		if candidate.stamp != stamp {
			continue
		}
		if candidate.rejected {
			return nil, fmt.Errorf("update %+v was rejected: %w", stamp, ErrUnwritten)
		}
		return candidate, nil
	}
	// The master file precedes every update. Other generators write at unknown times.
	foreign := &value{stamp: stamp, firstEnd: never, lastStart: beforeRun, isEarlier: stamp.Run != h.writer.Run}
	if stamp == (registry.Stamp{}) {
		foreign.firstEnd = beforeRun
	}
	return foreign, nil
}

// IsUpdatedSince reports whether this process has sent an update of the name at index at or after start.
func (h *History) IsUpdatedSince(index uint32, start time.Duration) bool {
	p := &h.partitions[index%partitionCount]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	name := p.names[index]
	return name != nil && name.lastSequence > 0 && name.lastUpdateStart >= start
}

// ListUpdatedNames returns the indexes of the names that this process tried to update.
func (h *History) ListUpdatedNames() (indexes []uint32) {
	for i := range h.partitions {
		p := &h.partitions[i]
		p.mutex.Lock()
		for index, name := range p.names {
			if name.lastSequence > 0 {
				indexes = append(indexes, index)
			}
		}
		p.mutex.Unlock()
	}
	return indexes
}

// observeValue adds an operation to v. A contradicting operation is not recorded, so that it does
// not make later, correct answers look wrong.
func (n *nameHistory) observeValue(v *value, operation Interval) error {
	firstEnd, lastStart := min(v.firstEnd, operation.End), max(v.lastStart, operation.Start)
	var err error
	for _, other := range slices.Backward(n.values) {
		if other.lastStart <= v.getExpectedEnd(firstEnd) {
			break
		}
		if other == v || other.getExpectedEnd(other.firstEnd) >= lastStart {
			continue
		}
		describe := func(cause error) error {
			return fmt.Errorf("value %+v%s was returned to a lookup sent at %v, but %+v was visible at %v and current at %v: %w",
				v.stamp, v.describeOutcome(), lastStart, other.stamp, other.firstEnd, other.lastStart, cause)
		}
		if firstEnd < other.lastStart && other.firstEnd < lastStart {
			return describe(ErrStale)
		} else if err == nil {
			err = describe(ErrLate)
		}
	}
	if err != nil {
		return err
	}
	v.firstEnd = firstEnd
	if lastStart > v.lastStart {
		n.removeValue(v)
		v.lastStart = lastStart
		n.insertValue(v)
	}
	return nil
}

// describeOutcome says what is known of the update of an earlier run that wrote v.
func (v *value) describeOutcome() string {
	switch {
	case !v.isEarlier || v.stamp == (registry.Stamp{}):
		return ""
	case !v.isSaved:
		return " (outcome not recorded here)"
	case v.firstEnd > endOfEarlierRuns:
		return " (not acknowledged)"
	default:
		return fmt.Sprintf(" (acknowledged or read at %v)", v.firstEnd)
	}
}

// insertValue and removeValue search from the end, where the values in use are.
func (n *nameHistory) insertValue(v *value) {
	position := len(n.values)
	for position > 0 && n.values[position-1].lastStart > v.lastStart {
		position--
	}
	n.values = slices.Insert(n.values, position, v)
}

func (n *nameHistory) removeValue(v *value) {
	for position, candidate := range slices.Backward(n.values) {
		if candidate.lastStart < v.lastStart {
			return
		}
		if candidate == v {
			n.values = slices.Delete(n.values, position, position+1)
			return
		}
	}
}

func (n *nameHistory) checkVersion(version dnswire.Version, lookup Interval) error {
	if version.IsZero() {
		return nil
	}
	for _, earlier := range slices.Backward(n.versions) {
		if version.Compare(earlier.version) >= 0 {
			break
		}
		if earlier.end < lookup.Start {
			return fmt.Errorf("version %v was returned to a lookup sent at %v, but %v at %v: %w",
				version, lookup.Start, earlier.version, earlier.end, ErrVersionDecreased)
		}
	}
	return nil
}

func (n *nameHistory) observeVersion(version dnswire.Version, lookup Interval) {
	if !version.IsZero() && (len(n.versions) == 0 || n.versions[len(n.versions)-1].version.Compare(version) < 0) {
		n.versions = append(n.versions[max(0, len(n.versions)-maxVersionCount+1):], versionObservation{version, lookup.End})
	}
}
