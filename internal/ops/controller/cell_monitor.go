package controller

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/cellplan"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const (
	// cellProbeInterval separates the probes of a server. While its cell changes, cellStepInterval does.
	cellProbeInterval = time.Second
	// cellProbeTimeout admits a handshake with the farthest cell.
	cellProbeTimeout = 2 * time.Second
)

// cellMonitor holds the results of the probes of one cell server.
type cellMonitor struct {
	stop     context.CancelFunc
	detector *cellplan.Detector
	report   clusterstatus.CellReport
}

// updateMonitors runs a monitor for each cell server of state, and for no other.
func (s *cellSupervisor) updateMonitors(ctx context.Context, state *catalog.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	monitors := map[kv.ServerID]*cellMonitor{}
	for _, server := range state.ListAllServers()[len(state.Servers):] {
		monitor := s.monitors[server.ID]
		if monitor == nil {
			monitorContext, stop := context.WithCancel(ctx)
			monitor = &cellMonitor{stop: stop, detector: cellplan.NewDetector(time.Now())}
			s.tasks.Go(func() { s.runMonitor(monitorContext, server.ID, monitor) })
		}
		monitors[server.ID] = monitor
	}
	for id, monitor := range s.monitors {
		if monitors[id] == nil {
			monitor.stop()
		}
	}
	s.monitors = monitors
}

func (s *cellSupervisor) runMonitor(ctx context.Context, id kv.ServerID, monitor *cellMonitor) {
	for interval := cellStepInterval; s.store.Sleep(ctx, interval) == nil; {
		cell, _ := s.catalog.GetState().FindCellServer(id)
		if cell == nil {
			return
		}
		if !s.probeServer(ctx, cell, id, monitor) {
			s.requestSecondOpinion(ctx, cell, id, monitor)
		}
		if interval = cellProbeInterval; slices.ContainsFunc(cell.Groups, func(group catalog.CellGroup) bool { return group.Stage != catalog.CellServing }) {
			interval = cellStepInterval
		}
	}
}

// probeServer reports whether the server has replied.
func (s *cellSupervisor) probeServer(ctx context.Context, cell *catalog.Cell, id kv.ServerID, monitor *cellMonitor) bool {
	ctx, cancel := context.WithTimeout(ctx, cellProbeTimeout)
	defer cancel()
	report, err := s.fleet.GetCellReport(ctx, id)
	if err != nil {
		return false
	}
	s.mutex.Lock()
	monitor.report = report
	monitor.detector.AddReply(time.Now(), report.IsFlooded)
	s.mutex.Unlock()
	// A publication reaches only the members of active groups.
	if report.CatalogVersion < cell.ChangedAt && s.options.ConfirmVersion != nil {
		_ = s.options.ConfirmVersion(ctx, id, cell.ChangedAt) // The next probe repeats it.
	}
	return true
}

// requestSecondOpinion asks an available server of the cell, because the long path to the cell loses packets far more often.
func (s *cellSupervisor) requestSecondOpinion(ctx context.Context, cell *catalog.Cell, id kv.ServerID, monitor *cellMonitor) {
	var neighbors []kv.ServerID
	s.mutex.Lock()
	for _, server := range cell.Servers {
		if other := s.monitors[server.ID]; other != nil && other != monitor && other.detector.GetHealth(time.Now()).IsAvailable {
			neighbors = append(neighbors, server.ID)
		}
	}
	s.mutex.Unlock()
	if len(neighbors) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, cellProbeTimeout)
	defer cancel()
	if isReachable, err := s.fleet.ProbeNeighbor(ctx, neighbors[rand.IntN(len(neighbors))], id); err == nil { //nolint:gosec // Spreads the load.
		s.mutex.Lock()
		defer s.mutex.Unlock()
		monitor.detector.AddSecondOpinion(isReachable)
	}
}
