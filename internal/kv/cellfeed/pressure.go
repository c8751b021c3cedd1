package cellfeed

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// pressureLifetime spans several repetitions of a report. A refused write causes no report, so a pressure must end by itself.
const pressureLifetime = 2 * time.Second

// GetPressure returns the highest memory pressure of any member, and the highest that a quorum of some generation cannot avoid.
func (f *Feed) GetPressure(now time.Duration) (ofAnyMember, ofQuorum cellwire.MemoryPressure) {
	for _, g := range f.gates {
		pressures := make([]cellwire.MemoryPressure, 0, kv.GroupSize)
		for _, m := range g.members {
			switch {
			case now-m.reportedAt < pressureLifetime:
				pressures, ofAnyMember = append(pressures, m.pressure), max(ofAnyMember, m.pressure)
			case !m.peer.isSilent(now, f.sender.tuning):
				pressures = append(pressures, cellwire.HasMemory)
			}
		}
		if len(pressures) >= kv.Quorum {
			slices.Sort(pressures)
			ofQuorum = max(ofQuorum, pressures[kv.Quorum-1])
		}
	}
	return ofAnyMember, ofQuorum
}
