package zoneio

import "sync"

const (
	// maxSharedHistoryBytes bounds the deltas that the incremental transfers of this process hold for their clients.
	// A transfer may exceed it only while no other holds any.
	maxSharedHistoryBytes = 128 << 20
	// maxUncountedHistoryBytes exempts the usual delta.
	maxUncountedHistoryBytes = 1 << 20
)

var historyMemory struct {
	sync.Mutex
	byteCount int
}

// historyReservation is the part of historyMemory that one transfer holds.
type historyReservation struct{ byteCount int }

// TryGrow implements changelog.MemoryBudget.
func (r *historyReservation) TryGrow(size int) bool {
	if size <= maxUncountedHistoryBytes {
		return true
	}
	historyMemory.Lock()
	defer historyMemory.Unlock()
	otherBytes := historyMemory.byteCount - r.byteCount
	if otherBytes > 0 && otherBytes+size > maxSharedHistoryBytes {
		return false
	}
	historyMemory.byteCount, r.byteCount = otherBytes+size, size
	return true
}

// Release implements changelog.MemoryBudget.
func (r *historyReservation) Release() {
	historyMemory.Lock()
	defer historyMemory.Unlock()
	historyMemory.byteCount, r.byteCount = historyMemory.byteCount-r.byteCount, 0
}
