package cellmember

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// A server measures its memory after memoryCheckBytes of payloads, and every memoryCheckInterval unless it is idle and has memory.
const (
	memoryCheckBytes    = 1 << 20
	memoryCheckInterval = time.Second
)

// memoryGuard follows whether the server is short of memory. The servers of all cells hold the same amount, and would run out together.
type memoryGuard struct {
	pressure       cellwire.MemoryPressure
	uncheckedBytes int
	dueAt          time.Duration
}

// GetMemoryPressure returns the result of the last measurement.
func (m *Member) GetMemoryPressure() cellwire.MemoryPressure { return m.memory.pressure }

// checkMemory returns the time of the next measurement that no payload causes.
func (m *Member) checkMemory() (next time.Duration) {
	g, measure := &m.memory, m.options.MeasureMemory
	if measure != nil && (g.uncheckedBytes >= memoryCheckBytes || m.now >= g.dueAt && (g.uncheckedBytes > 0 || g.pressure != cellwire.HasMemory)) {
		previous := g.pressure
		if *g = (memoryGuard{pressure: measure(), dueAt: m.now + memoryCheckInterval}); g.pressure > previous {
			m.options.Logger.Warn("memory is nearly exhausted; refusing imports", "refuses_updates_and_fills", g.pressure == cellwire.RefusesGrowth)
		}
	}
	if g.pressure == cellwire.HasMemory {
		return never
	}
	return g.dueAt
}
