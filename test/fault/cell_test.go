package fault_test

import (
	"cmp"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const (
	// cellCountVariable gives every scenario that many cells of five servers.
	cellCountVariable = "STRIPEDNS_FAULT_CELLS"
	// maxFaultyDomainCount is the number of failure domains of a cell without which updates must continue.
	maxFaultyDomainCount = 2
)

func getCellCount(t *testing.T) int {
	count, err := strconv.Atoi(cmp.Or(os.Getenv(cellCountVariable), "0"))
	require.NoError(t, err, cellCountVariable)
	return count
}

// listServers returns the servers of the core and of the cells.
func (s *scenario) listServers() []*harness.Process {
	return slices.Concat(s.Nodes, s.ListCellServers())
}

func (s *scenario) isLive(process *harness.Process) bool {
	return process.PID != 0 && !s.paused[process]
}

// splitCell returns the servers of two failure domains of cell, and the others. It chooses domains with a failed server first.
// It draws from its own generator, so that it leaves the other faults of a seed unchanged.
func (s *scenario) splitCell(cell []*harness.Process) (faulty, others []*harness.Process) {
	var failedDomains, liveDomains []int
	for _, domain := range s.cellRandom.Perm(domainCount) {
		if slices.ContainsFunc(harness.SelectDomains(cell, domain), func(server *harness.Process) bool { return !s.isLive(server) }) {
			failedDomains = append(failedDomains, domain)
		} else {
			liveDomains = append(liveDomains, domain)
		}
	}
	domains := slices.Concat(failedDomains, liveDomains)
	return harness.SelectDomains(cell, domains[:maxFaultyDomainCount]...), harness.SelectDomains(cell, domains[maxFaultyDomainCount:]...)
}

// extendToCells returns the targets of a fault. One that hits a server of the core also hits two failure domains of each cell.
func (s *scenario) extendToCells(targets []*harness.Process) []*harness.Process {
	targets = slices.Clone(targets)
	if !slices.ContainsFunc(targets, func(target *harness.Process) bool { return slices.Contains(s.Nodes, target) }) {
		return targets
	}
	for _, cell := range s.Cells {
		faulty, _ := s.splitCell(cell)
		targets = append(targets, slices.DeleteFunc(faulty, func(server *harness.Process) bool { return slices.Contains(targets, server) })...)
	}
	return targets
}

// listCellQuorums returns the servers that must be live so that each cell lacks at most two failure domains.
func (s *scenario) listCellQuorums() (servers []*harness.Process) {
	for _, cell := range s.Cells {
		_, others := s.splitCell(cell)
		servers = append(servers, others...)
	}
	return servers
}

// WaitUntilHealthy first ends the faults that extendToCells has added, because a cell with a failed server is not healthy.
func (s *scenario) WaitUntilHealthy() {
	s.t.Helper()
	if len(s.Cells) > 0 {
		s.restore(s.ListCellServers()...)
	}
	s.Cluster.WaitUntilHealthy()
}
