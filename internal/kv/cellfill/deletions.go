package cellfill

import (
	"errors"
	"sort"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// A server remembers one deletion for each keysPerDeletion keys of a shard, and at least minDeletionCount.
const (
	keysPerDeletion  = 8
	minDeletionCount = 4096
)

// A server that may remember the deletions is awaited for awaitFactor timeouts, and again after awaitAgainFactor.
const awaitFactor, awaitAgainFactor = 5, 60

// ErrDeletionsUnknown means that no trusted server remembers what a partial fill must delete.
var ErrDeletionsUnknown = errors.New("no server remembers the deletions that the member has missed")

type deletion struct {
	key     kv.Key
	version kv.Index
}

// Deletions remembers the recent deletions of one shard, of which a scan of its table shows nothing. The zero value is ready.
type Deletions struct {
	// list has, in the order of the versions, each key that the entries above floor and up to last have left deleted.
	list        []deletion
	floor, last kv.Index
}

// Add takes the records of the entries above after, up to and including last, in the order of their versions. It forgets the
// earlier deletions if entries are missing in between. keyCount is the size of the shard.
func (d *Deletions) Add(after, last kv.Index, records []kv.KeyedRecord, keyCount int) {
	if after != d.last {
		*d = Deletions{floor: after}
	}
	for index := range records {
		if record := &records[index]; record.Kind == kv.Tombstone && record.Key.IsInCells() {
			d.list = append(d.list, deletion{record.Key, record.Version})
		}
	}
	if excess := len(d.list) - max(keyCount/keysPerDeletion, minDeletionCount); excess > 0 {
		d.floor, d.list = d.list[excess-1].version, d.list[excess:]
	}
	d.last = last
}

// hasAll reports whether the list has every deletion above since of a table at applied.
func (d *Deletions) hasAll(since, applied kv.Index) bool {
	return since >= applied || d.last == applied && since >= d.floor
}

// readPage adds the deletions above since and up to base to page. It ends between two versions, because one entry can delete many keys.
func (d *Deletions) readPage(since, base kv.Index, pageBytes int, page *cellwire.FragmentWriter) (isLast bool) {
	for _, deleted := range d.list[sort.Search(len(d.list), func(index int) bool { return d.list[index].version > since }):] {
		if deleted.version > base {
			break
		}
		if len(page.Fragments) >= pageBytes && deleted.version > since {
			return false
		}
		page.Add(deleted.key, deleted.version, nil)
		since = deleted.version
	}
	return true
}

// chooseDeletionSource returns the first server that has offered the deletions, or nil. It sets Err if a quorum of the core serves the shard
// without remembering them, and no other server is awaited.
func (f *Fill) chooseDeletionSource(now time.Duration) []source {
	var undecided []kv.ServerID
	unknownCount := 0
	for _, c := range f.search.candidates {
		switch {
		case !c.hasAnswered || c.status == cellwire.FillBehind:
			undecided = append(undecided, c.server)
		case c.status == cellwire.FillServed:
			return []source{c.source}
		default:
			delete(f.env.awaitedSince, c.server)
			if c.origin == homeGroup && c.status == cellwire.FillLacksDeletions {
				unknownCount++
			}
		}
	}
	if unknownCount >= kv.Quorum && !f.env.awaitServers(now, undecided) {
		f.Err = ErrDeletionsUnknown
	}
	return nil
}

// awaitServers reports whether one of servers, which are silent or behind, still has time. The fills of all shards share that time.
func (e *Environment) awaitServers(now time.Duration, servers []kv.ServerID) (isAwaited bool) {
	for _, server := range servers {
		if since, isKnown := e.awaitedSince[server]; !isKnown || now-since > awaitAgainFactor*e.Timeout {
			e.awaitedSince[server] = now
		}
		isAwaited = isAwaited || now-e.awaitedSince[server] < awaitFactor*e.Timeout
	}
	return isAwaited
}

// finishDeletionPage returns the tombstones of the page. After the last, the fill searches for the sources of its scan.
func (f *Fill) finishDeletionPage(now time.Duration) []kv.KeyedRecord {
	tombstones := f.sources[0].records
	for index := range tombstones {
		tombstones[index].Kind, f.deletedUpTo = kv.Tombstone, tombstones[index].Version
	}
	if f.page.IsLast {
		f.needsDeletions, f.sources, f.excluded = false, nil, nil
	}
	f.page, f.DueAt = nil, max(now, f.resumeAt)
	return tombstones
}
