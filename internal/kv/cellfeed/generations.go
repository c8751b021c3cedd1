package cellfeed

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// startValidity is the multiple of Tuning.MaxRetryDelay for which a report shows that a server runs.
const startValidity = 4

// State is the part of a shard's replicated state that concerns cells. It is immutable, and part of the disk format.
type State struct {
	// CatalogVersion is that of the plan behind Groups. No older plan changes them, so no generation is activated twice.
	CatalogVersion kv.CatalogVersion `cbor:"1,keyasint,omitzero"`
	// Groups lists the active generations.
	Groups []kv.Group `cbor:"2,keyasint,omitempty"`
}

// SetPlan takes the server's present catalog. The generations that it has ended count for no entry from now on, earlier ones included.
func (f *Feed) SetPlan(plan kv.CellPlan) {
	previous := f.plan.CatalogVersion
	if f.plan = plan; plan.CatalogVersion != previous {
		f.removeGates(func(g *gate) bool { return plan.HasEnded(g.generation) })
	}
}

// NeedsEntry reports whether a member waits for a fence, which any further entry provides.
func (f *Feed) NeedsEntry() bool {
	return slices.ContainsFunc(f.members, func(m *member) bool { return m.fence > f.last })
}

// GetNextState returns the state that the leader should propose, or nil if the log ends with the right one.
// A generation is activated only when a quorum of it runs, so that a cell which was never started blocks no update.
// While the plan has a retired group, the log records the plan's version. That proves that no leader will activate the group later.
func (f *Feed) GetNextState(now time.Duration) *State {
	needsVersion := len(f.plan.Retired) > 0 && f.plan.CatalogVersion > f.state.CatalogVersion
	if f.plan.CatalogVersion < f.state.CatalogVersion || slices.Equal(f.plan.Groups, f.state.Groups) && !needsVersion {
		return nil
	}
	next := &State{CatalogVersion: f.plan.CatalogVersion}
	for _, group := range f.plan.Groups {
		if slices.Contains(f.state.Groups, group) || f.hasStarted(now, group) && !slices.Contains(f.plan.Suspended, group.Epoch) {
			next.Groups = append(next.Groups, group)
		}
	}
	if slices.Equal(next.Groups, f.state.Groups) && !needsVersion {
		return nil
	}
	return next
}

func (f *Feed) recordStart(now time.Duration, server kv.ServerID) {
	if slices.ContainsFunc(f.plan.Groups, func(group kv.Group) bool { return slices.Contains(group.Servers[:], server) }) {
		f.startedAt[server] = now
	}
}

func (f *Feed) hasStarted(now time.Duration, group kv.Group) bool {
	tuning, runningCount := f.sender.tuning, 0
	for _, server := range group.Servers {
		m := f.findMember(server)
		if startedAt, isKnown := f.startedAt[server]; isKnown && now-startedAt < startValidity*tuning.MaxRetryDelay ||
			m != nil && m.nonce != 0 && !m.peer.isSilent(now, tuning) {
			runningCount++
		}
	}
	return runningCount >= kv.Quorum
}

// changeState makes next the state after the entry at index, and returns the generations that this deactivates by an invalidation.
func (f *Feed) changeState(index kv.Index, next State) (ending []kv.Generation) {
	for _, g := range f.gates {
		if g.last == maxIndex && !slices.ContainsFunc(next.Groups, func(group kv.Group) bool { return group.Epoch == g.generation }) {
			g.last, ending = index, append(ending, g.generation)
		}
	}
	for _, group := range next.Groups {
		if !slices.Contains(f.state.Groups, group) && !f.plan.HasEnded(group.Epoch) {
			f.addGate(index, group)
		}
	}
	f.state = next
	return ending
}

func (f *Feed) addGate(after kv.Index, group kv.Group) {
	added := &gate{generation: group.Epoch, after: after, last: maxIndex}
	for slot, server := range group.Servers {
		m := f.findMember(server)
		if m == nil {
			m = &member{server: server, slot: kv.Slot(slot), peer: f.sender.getPeer(server), held: after}
			f.members = append(f.members, m)
		}
		added.members[slot] = m
	}
	f.gates, f.dueAt = append(f.gates, added), 0
}

func (f *Feed) removeGates(isRemoved func(*gate) bool) {
	gateCount := len(f.gates)
	if f.gates = slices.DeleteFunc(f.gates, isRemoved); len(f.gates) < gateCount {
		// The farthest distance may have fallen.
		f.dueAt = 0
		f.members = slices.DeleteFunc(f.members, func(m *member) bool {
			return !slices.ContainsFunc(f.gates, func(g *gate) bool { return g.members[m.slot] == m })
		})
	}
}
