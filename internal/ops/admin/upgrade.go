package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/presence"
)

// CheckUpgrade returns the cluster's format, and an error that names each process that is not known
// to support kv.LatestFormat.
func (s *Session) CheckUpgrade(ctx context.Context) (kv.Format, error) {
	if _, err := s.Catalog.Refresh(ctx); err != nil {
		return 0, err
	}
	if s.Catalog.GetState().GetFormat() < kv.LatestFormat {
		// An earlier report may be that of a gateway which has stopped since, or has returned to the old build.
		if err := presence.WaitForNewReports(ctx, s.Routes); err != nil {
			return 0, err
		}
	}
	status := s.GetStatus(ctx)
	if obstacles := listUpgradeObstacles(status); status.Format < kv.LatestFormat && len(obstacles) > 0 {
		return status.Format, fmt.Errorf("format %d needs the new build on every process; start, upgrade or remove these: %s",
			kv.LatestFormat, strings.Join(obstacles, ", "))
	}
	return status.Format, nil
}

func listUpgradeObstacles(status *clusterstatus.Status) (obstacles []string) {
	check := func(role string, id kv.ServerID, state clusterstatus.ServerState, build clusterstatus.Build) {
		switch {
		case state == clusterstatus.ServerUnreachable:
			obstacles = append(obstacles, fmt.Sprintf("%s %d (does not report)", role, id))
		case build.LatestFormat < kv.LatestFormat:
			obstacles = append(obstacles, fmt.Sprintf("%s %d (supports format %d)", role, id, build.LatestFormat))
		}
	}
	for _, server := range status.Servers {
		check("server", server.ID, server.State, server.Build)
	}
	for _, gateway := range status.Gateways {
		check("gateway", gateway.ID, gateway.State, gateway.Build)
	}
	for _, server := range status.VisitCellServers {
		check("server", server.ID, server.State, server.Build)
	}
	return obstacles
}

// Upgrade raises the cluster's format to kv.LatestFormat, after CheckUpgrade has succeeded. Repeating
// it completes an interrupted upgrade. From kv.Format1, it refuses the DNS updates for maxClockLead.
func (s *Session) Upgrade(ctx context.Context, maxClockLead time.Duration) error {
	if err := s.Catalog.RaiseFormat(ctx, kv.LatestFormat); err != nil {
		return err
	}
	if err := s.Catalog.CompleteConversion(ctx, maxClockLead); err != nil {
		return err
	}
	s.recordCertificateExpiry(ctx)
	return nil
}
