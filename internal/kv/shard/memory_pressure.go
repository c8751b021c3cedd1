package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

const (
	// memoryCheckBytes is the size of the log entries and pages after which a server checks its memory. A check reads several files in /proc.
	memoryCheckBytes = 1 << 20
	// ImportMemoryReserve is the available memory below which a server takes no import and no shard.
	ImportMemoryReserve = 128 << 20
	// GrowthMemoryReserve is that for updates that add data, and updateMemoryReserve that for all updates.
	GrowthMemoryReserve = 32 << 20
	updateMemoryReserve = 16 << 20
)

// memoryPressure follows whether the server is short of memory. It then reports the same levels as for its disk, because
// the members of a shard hold the same amount, and would all stop together.
type memoryPressure struct {
	level          DiskPressure
	uncheckedBytes int
	checkedAt      time.Duration
}

// checkMemory measures after memoryCheckBytes, and once per slow tick unless the server is idle and has memory. Other processes
// can use that up meanwhile, so a leader measures before it evaluates the first load of an import.
func (h *Host) checkMemory() {
	m := &h.memory
	hasWrites := func(r *replica) bool { return r.leader != nil && r.leader.writes.hasWork() }
	if m.uncheckedBytes >= memoryCheckBytes ||
		h.now-m.checkedAt >= h.tuning.getSlowTick() && (m.uncheckedBytes > 0 || h.IsShortOfMemory() || slices.ContainsFunc(h.replicas, hasWrites)) {
		h.measureMemory()
	}
}

func measurePressure(hasMemory func(recordCount, reserveBytes int) bool) DiskPressure {
	switch {
	case hasMemory == nil || hasMemory(0, ImportMemoryReserve):
		return PressureNone
	case hasMemory(0, GrowthMemoryReserve):
		return PressureRefusesImports
	case hasMemory(0, updateMemoryReserve):
		return PressureRefusesGrowth
	default:
		return PressureRefusesUpdates
	}
}

// MeasureCellPressure applies the same reserves to the server of a cell. That keeps no log, so a deletion always fits.
func MeasureCellPressure(hasMemory func(recordCount, reserveBytes int) bool) cellwire.MemoryPressure {
	return cellwire.MemoryPressure(min(measurePressure(hasMemory), PressureRefusesGrowth))
}

func (h *Host) measureMemory() {
	previous, level := h.memory.level, measurePressure(h.options.HasMemory)
	if h.memory = (memoryPressure{level: level, checkedAt: h.now}); level != previous {
		h.ReportDiskPressure()
	}
	if level > previous {
		h.options.Logger.Warn("memory is nearly exhausted; refusing imports and further shards", "refuses_updates", level >= PressureRefusesGrowth)
	}
}

// IsShortOfMemory reports whether the last measurement found less than ImportMemoryReserve.
func (h *Host) IsShortOfMemory() bool { return h.memory.level != PressureNone }

// getPressure returns the pressure of the disk, raised by a lack of memory.
func (s *serverStore) getPressure() DiskPressure { return max(s.disk.GetPressure(), s.memory.level) }
