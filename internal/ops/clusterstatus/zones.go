package clusterstatus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
)

// getZoneReport returns the zero Report if the zone monitor does not answer. Without a quorum the metadata group lists no service,
// and each reachable member may run a monitor. The one that ran before the outage knows the most.
func (s *View) getZoneReport(ctx context.Context, fleet Fleet, services []ServiceStatus) (report zonemonitor.Report) {
	servers := s.Shards[kv.CatalogShard].Group.Servers[:]
	if index := slices.IndexFunc(services, func(service ServiceStatus) bool { return service.Name == zonemonitor.ServiceName }); index >= 0 {
		servers = []kv.ServerID{services[index].Server}
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	countProblems := func(report zonemonitor.Report) int { return report.FailingZoneCount + report.LaggingSecondaryCount }
	for _, server := range servers {
		if polled := s.Reports[server]; len(servers) > 1 && (polled == nil || polled.err != nil) {
			continue
		}
		if received, _ := fleet.GetZoneReport(ctx, server); countProblems(received) > countProblems(report) {
			report = received
		}
	}
	return report
}

func (s *Status) addSignatureProblem(list *problemList) {
	signatures := s.Signatures
	if signatures == nil || signatures.OverdueZoneCount == 0 {
		return
	}
	first := fmt.Sprintf("at %s in %s", signatures.OverdueExpiry.Format(time.RFC3339), signatures.OverdueZone)
	overdueDetail := "the first expires " + first
	if signatures.ExpiredZoneCount > 0 {
		list.addIf(true, Critical, FormatCount(signatures.ExpiredZoneCount, "zone")+" with expired signatures", "the first expired "+first)
		overdueDetail = "this count includes the expired zones"
		if len(signatures.UnexpiredZones) > 0 {
			overdueDetail += "; the others are " + formatList(signatures.UnexpiredZones)
		}
	}
	list.addIf(true, Critical, FormatCount(signatures.OverdueZoneCount, "zone")+" with overdue signatures", overdueDetail)
}

func (s *Status) addTransferWarnings(list *problemList) {
	if zones := s.Transfers.FailingZones; len(zones) > 0 {
		list.addIf(true, Warning, FormatCount(s.Transfers.FailingZoneCount, "secondary zone")+" not refreshed",
			fmt.Sprintf("%s was last refreshed at %s, and expires at %s; see `stripedns zone status`",
				zones[0].Zone, zones[0].RefreshedAt.UTC().Format(time.RFC3339), zones[0].ExpiresAt.UTC().Format(time.RFC3339)))
	}
	var lagging []string
	for _, copied := range s.Transfers.LaggingSecondaries {
		lagging = append(lagging, fmt.Sprintf("%s at %s by %v", copied.Zone, copied.Address, time.Duration(copied.LagSeconds)*time.Second))
	}
	list.addIf(len(lagging) > 0, Warning, FormatCount(s.Transfers.LaggingSecondaryCount, "zone")+" behind at a secondary", formatList(lagging))
}
