package readclient

import "time"

// A host that withholds most of a machine's CPU time stalls its loop, and its network stack, again and again. Everything is then late,
// although the loop keeps up on average. A cell's server does not take such a delay for an overload. See
// journal/starved-servers.md.
const (
	// A wake-up that is minStall late is a stall. A full batch takes less.
	minStall = 10 * time.Millisecond
	// stallsPerAllowance covers the stalls that one lookup meets, and a series of long ones.
	stallsPerAllowance = 8
	// maxStallAllowance leaves a lookup the time to end within its timeout. It is also the period of the average.
	maxStallAllowance = 600 * time.Millisecond
)

// stallMeter averages, over time, the length of the stall that the loop is in. One stall therefore counts little.
type stallMeter struct{ mean time.Duration }

// recordTick takes the lateness of a wake-up after a tick of that length.
func (m *stallMeter) recordTick(tick, lateness time.Duration) {
	stall := min(lateness, maxStallAllowance/4)
	weight := min(tick+stall, maxStallAllowance)
	if stall < minStall {
		stall = 0
	}
	m.mean += (stall - m.mean) * weight / maxStallAllowance
}

func (m *stallMeter) getAllowance() time.Duration {
	return min(stallsPerAllowance*m.mean, maxStallAllowance)
}

// GetStallAllowance returns the delay that the stalls of this machine explain, or 0 outside a cell. The caller holds the lock.
func (l *ReadLoop) GetStallAllowance() time.Duration { return l.stalls.getAllowance() }

func (l *ReadLoop) measureStall(lateness time.Duration) {
	if l.tick != 0 && l.client.options.Router.GetCellSize() != 0 {
		l.stalls.recordTick(l.tick, lateness)
	} else {
		l.stalls = stallMeter{}
	}
	l.reader.SetStallAllowance(l.stalls.getAllowance())
}
