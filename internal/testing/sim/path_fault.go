package sim

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// pathFaultPhaseRate is the share of the seeds with cells that run runPathFaultPhase.
const pathFaultPhaseRate = 0.5

// runPathFaultPhase requires service while one server of the converged core has lost its path, in one direction or in both,
// to one cell, to all cells, or to another server of the core. It restarts one server of a cell, whose fence needs a leader that hears it.
func (s *simulation) runPathFaultPhase() {
	faulty, cell := event.Choose(s.Random, s.Servers...), event.Choose(s.Random, s.Cells...)
	var peers []world.Node
	if s.DrawChance(0.25) {
		for len(peers) == 0 {
			if other := event.Choose(s.Random, s.Servers...); other != faulty {
				peers = append(peers, other.GetNode())
			}
		}
	} else {
		for _, server := range event.Choose(s.Random, cell.Servers, s.CellServers) {
			peers = append(peers, server.GetNode())
		}
	}
	direction := event.Choose(s.Random, "to", "from", "to and from")
	for _, peer := range peers {
		if direction != "from" {
			s.Network.SetLink(faulty.GetNode(), peer, world.Disconnected)
		}
		if direction != "to" {
			s.Network.SetLink(peer, faulty.GetNode(), world.Disconnected)
		}
	}
	event.Choose(s.Random, cell.Servers...).Restart()
	s.RunFor(s.DrawDuration(8 * s.Config.Tuning.ElectionTimeout))
	s.requireProgress(fmt.Sprintf("service without the paths of server %d %s %v", faulty.ID, direction, peers), s.workload.Probe)
	s.requireServingCells()
	s.Counts["probes during a path fault"]++
	s.Heal()
	s.AwaitConvergence()
}
