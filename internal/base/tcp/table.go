package tcp

import (
	"container/list"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
)

// descriptorShareDivisor leaves two fifths of the descriptors to the storage and the peers when the tables of the DNS, HTTP
// and peer ports are full. The storage stops the process if it cannot open a file.
const descriptorShareDivisor = 5

// Policy configures a Table. Its functions are called with the table locked.
type Policy[C comparable] struct {
	MaxCount, MaxCountPerClient int
	// IsBusy protects a connection from eviction. If it is nil, no connection is busy. After a result of true, Add skips the
	// connection until the next MarkActive, so the owner must call that once the connection is idle.
	IsBusy func(C) bool
	// Evict ends a connection that the table has removed. It must not block.
	Evict func(C)
}

// Table tracks open connections. It is safe for concurrent use.
type Table[C comparable] struct {
	policy   Policy[C]
	maxCount atomic.Int64

	mutex   sync.Mutex
	entries map[C]*entry
	// candidates lists the connections that are not known to be busy, from the least to the most recently active.
	candidates list.List
	byClient   map[netip.Prefix]*clientConnections
}

type clientConnections struct {
	count int
	// candidates is the client's part of Table.candidates.
	candidates list.List
}

type entry struct {
	client netip.Prefix
	// element and clientElement are nil while the connection is no candidate.
	element, clientElement *list.Element
}

// NewTable returns an empty table. It lowers MaxCount to the table's share of the file descriptors.
func NewTable[C comparable](policy Policy[C]) *Table[C] {
	t := &Table[C]{policy: policy, entries: map[C]*entry{}, byClient: map[netip.Prefix]*clientConnections{}}
	t.SetLimits(policy.MaxCount, policy.MaxCountPerClient)
	return t
}

// SetLimits replaces those of the policy for further connections.
func (t *Table[C]) SetLimits(maxCount, maxCountPerClient int) {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	if share := limit.Cur / descriptorShareDivisor; uint64(maxCount) > share {
		slog.Warn("RLIMIT_NOFILE lowers a limit on connections", "rlimit", limit.Cur, "configured", maxCount, "effective", share)
		maxCount = int(share)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.maxCount.Store(int64(maxCount))
	t.policy.MaxCountPerClient = maxCountPerClient
}

// Add registers connection. At a limit it evicts an idle connection, or returns false if it finds
// none. MaxCountPerClient does not apply to the zero value of client.
func (t *Table[C]) Add(connection C, client netip.Prefix) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if own := t.byClient[client]; client.IsValid() && own != nil && own.count >= t.policy.MaxCountPerClient && !t.evictOldestLocked(&own.candidates) {
		return false
	}
	if len(t.entries) >= t.GetMaxCount() && !t.evictOldestLocked(&t.candidates) {
		return false
	}
	if t.byClient[client] == nil {
		t.byClient[client] = new(clientConnections)
	}
	t.byClient[client].count++
	t.entries[connection] = &entry{client: client}
	t.markActiveLocked(connection)
	return true
}

// evictOldestLocked evicts the least recently active idle connection. It drops the busy ones before that from the candidates, so
// that a flood of accepts examines each only once.
func (t *Table[C]) evictOldestLocked(candidates *list.List) bool {
	for candidates.Len() > 0 {
		connection := candidates.Front().Value.(C)
		if t.evictIfIdleLocked(connection) {
			return true
		}
		t.dropCandidateLocked(t.entries[connection])
	}
	return false
}

func (t *Table[C]) dropCandidateLocked(found *entry) {
	if found.element != nil {
		t.candidates.Remove(found.element)
		t.byClient[found.client].candidates.Remove(found.clientElement)
		found.element, found.clientElement = nil, nil
	}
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
	t.markActiveLocked(connection)
}

func (t *Table[C]) markActiveLocked(connection C) {
	switch found := t.entries[connection]; {
	case found == nil:
	case found.element == nil:
		found.element, found.clientElement = t.candidates.PushBack(connection), t.byClient[found.client].candidates.PushBack(connection)
	default:
		t.candidates.MoveToBack(found.element)
		t.byClient[found.client].candidates.MoveToBack(found.clientElement)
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
	t.dropCandidateLocked(found)
	if t.byClient[found.client].count--; t.byClient[found.client].count == 0 {
		delete(t.byClient, found.client)
	}
}

// GetMaxCount returns the effective Policy.MaxCount. It takes no lock.
func (t *Table[C]) GetMaxCount() int { return int(t.maxCount.Load()) }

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
