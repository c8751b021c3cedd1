package tcp

import (
	"container/list"
	"log/slog"
	"net/netip"
	"sync"
	"syscall"
)

// meanScanLimit bounds the connections that an eviction examines on average, and so the cost of a flood of
// accepts while all connections are busy. A single eviction may examine all.
const meanScanLimit = 32

// descriptorShareDivisor leaves two fifths of the descriptors to the storage and the peers when the tables of the DNS, HTTP
// and peer ports are full. The storage stops the process if it cannot open a file.
const descriptorShareDivisor = 5

// Policy configures a Table. Its functions are called with the table locked.
type Policy[C comparable] struct {
	MaxCount, MaxCountPerClient int
	// IsBusy protects a connection from eviction. If it is nil, no connection is busy.
	IsBusy func(C) bool
	// Evict ends a connection that the table has removed. It must not block.
	Evict func(C)
}

// Table tracks open connections. It is safe for concurrent use.
type Table[C comparable] struct {
	policy Policy[C]

	mutex   sync.Mutex
	entries map[C]entry
	// all and byClient list connections from the least to the most recently active.
	all      list.List
	byClient map[netip.Prefix]*list.List
	// scanDebt is the number of connections that recent evictions have examined beyond meanScanLimit. It is at most MaxCount.
	scanDebt int
}

type entry struct {
	client                 netip.Prefix
	element, clientElement *list.Element
}

// NewTable returns an empty table. It lowers MaxCount to the table's share of the file descriptors.
func NewTable[C comparable](policy Policy[C]) *Table[C] {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	if share := limit.Cur / descriptorShareDivisor; uint64(policy.MaxCount) > share {
		slog.Warn("RLIMIT_NOFILE lowers a limit on connections", "rlimit", limit.Cur, "configured", policy.MaxCount, "effective", share)
		policy.MaxCount = int(share)
	}
	return &Table[C]{policy: policy, entries: map[C]entry{}, byClient: map[netip.Prefix]*list.List{}}
}

// Add registers connection. At a limit it evicts an idle connection, or returns false if it finds
// none. MaxCountPerClient does not apply to the zero value of client.
func (t *Table[C]) Add(connection C, client netip.Prefix) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if own := t.byClient[client]; client.IsValid() && own != nil && own.Len() >= t.policy.MaxCountPerClient && !t.evictOldestLocked(own) {
		return false
	}
	if t.all.Len() >= t.policy.MaxCount && !t.evictOldestLocked(&t.all) {
		return false
	}
	if t.byClient[client] == nil {
		t.byClient[client] = list.New()
	}
	t.entries[connection] = entry{client, t.all.PushBack(connection), t.byClient[client].PushBack(connection)}
	return true
}

// evictOldestLocked evicts the least recently active idle connection. Busy ones count as active.
func (t *Table[C]) evictOldestLocked(candidates *list.List) bool {
	t.scanDebt = max(t.scanDebt-meanScanLimit, 0)
	for range min(candidates.Len(), t.policy.MaxCount-t.scanDebt) {
		t.scanDebt++
		if t.evictIfIdleLocked(candidates.Front().Value.(C)) {
			return true
		}
		candidates.MoveToBack(candidates.Front())
	}
	return false
}

func (t *Table[C]) evictIfIdleLocked(connection C) bool {
	if t.policy.IsBusy != nil && t.policy.IsBusy(connection) {
		return false
	}
	t.removeLocked(connection)
	t.policy.Evict(connection)
	return true
}

// EvictIdle evicts every connection that is not busy.
func (t *Table[C]) EvictIdle() {
	t.ForEach(func(connection C) { t.evictIfIdleLocked(connection) })
}

// MarkActive makes connection the last candidate for eviction.
func (t *Table[C]) MarkActive(connection C) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found, isKnown := t.entries[connection]; isKnown {
		t.all.MoveToBack(found.element)
		t.byClient[found.client].MoveToBack(found.clientElement)
	}
}

// Remove unregisters connection, unless it was evicted or refused.
func (t *Table[C]) Remove(connection C) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(connection)
}

func (t *Table[C]) removeLocked(connection C) {
	found, isKnown := t.entries[connection]
	if !isKnown {
		return
	}
	delete(t.entries, connection)
	t.all.Remove(found.element)
	if t.byClient[found.client].Remove(found.clientElement); t.byClient[found.client].Len() == 0 {
		delete(t.byClient, found.client)
	}
}

// GetMaxCount returns the effective Policy.MaxCount. It takes no lock.
func (t *Table[C]) GetMaxCount() int { return t.policy.MaxCount }

// Len returns the number of registered connections.
func (t *Table[C]) Len() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.entries)
}

// ForEach calls visit for each connection, with the table locked.
func (t *Table[C]) ForEach(visit func(C)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for connection := range t.entries {
		visit(connection)
	}
}
