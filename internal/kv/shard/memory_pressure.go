package shard

import "time"

// memoryCheckBytes is the size of the log entries after which a server checks its memory. A check reads several files in /proc.
const memoryCheckBytes = 1 << 20

// memoryPressure follows whether the server is short of memory. It then reports DiskRefusesImports, because
// the members of a shard hold the same amount, and an import would stop them all together.
type memoryPressure struct {
	isShort        bool
	uncheckedBytes int
	checkedAt      time.Duration
}

// checkMemory runs after memoryCheckBytes of entries, and once per slow tick while memory is short.
func (h *Host) checkMemory() {
	m := &h.memory
	isDue := m.uncheckedBytes >= memoryCheckBytes || (m.isShort && h.now-m.checkedAt >= h.tuning.getSlowTick())
	if !isDue || h.options.HasMemory == nil {
		return
	}
	wasShort := m.isShort
	if *m = (memoryPressure{isShort: !h.options.HasMemory(0), checkedAt: h.now}); m.isShort != wasShort {
		h.ReportDiskPressure()
		if m.isShort {
			h.options.Logger.Warn("memory is nearly exhausted; refusing imports")
		}
	}
}

// getPressure returns the pressure of the disk, raised by a lack of memory.
func (s *serverStore) getPressure() DiskPressure {
	if s.memory.isShort {
		return max(s.disk.GetPressure(), DiskRefusesImports)
	}
	return s.disk.GetPressure()
}
