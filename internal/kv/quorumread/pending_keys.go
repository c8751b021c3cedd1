package quorumread

import (
	"encoding/binary"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// pendingKeyLifetime is the time for which a key counts as pending after a relay has said so.
	pendingKeyLifetime = 100 * time.Millisecond
	pendingKeyCount    = 64
)

// pendingKeyTable is a direct-mapped table of the keys that a relay has lately deferred. A popular name that changes often is always pending,
// and a read of the members would only cost its lookups a round trip. A wrong entry costs a hop, because the relay reads the members itself.
type pendingKeyTable [pendingKeyCount]struct {
	tag   uint64
	until MonotonicTime
}

func getKeyTag(key kv.Key) uint64 { return binary.BigEndian.Uint64(key[8:]) }

func (t *pendingKeyTable) add(key kv.Key, now MonotonicTime) {
	entry := &t[getKeyTag(key)%pendingKeyCount]
	entry.tag, entry.until = getKeyTag(key), now.Add(pendingKeyLifetime)
}

func (t *pendingKeyTable) contains(key kv.Key, now MonotonicTime) bool {
	entry := &t[getKeyTag(key)%pendingKeyCount]
	return entry.tag == getKeyTag(key) && now < entry.until
}

// tryForwardPending passes the first read of a pending key to a healthy member. All front ends of the cell choose the same one for the keys of
// one home group, so its datagrams to the core serve them all. It returns false if that member is this server.
func (q *Reader) tryForwardPending(r *read, healthy kv.SlotSet) bool {
	slot := healthy.FindNext(r.route.deferringSlot)
	if r.role != roleFrontEnd || healthy == 0 || r.route.local.Contains(slot) {
		return false
	}
	q.forwarder.forwardRead(r, slot)
	return true
}
