package admin

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// maxListedRows is the number of rows above which a table leaves out the least important ones.
const maxListedRows = 25

// WriteStatus writes status for a person. Unless isComplete is set, it lists of a large cluster
// only the servers that are not up and the most degraded shards.
func WriteStatus(output io.Writer, status *clusterstatus.Status, isComplete bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeSummary(table, status)
	writeServers(table, status.Servers, isComplete || len(status.Servers) <= maxListedRows)
	writeCells(table, status, isComplete)
	writeGateways(table, status.Gateways)
	writeSites(table, status.Sites, isComplete)
	if isComplete {
		fmt.Fprintln(table, "\nSERVICE\tSERVER")
		for _, service := range status.Services {
			fmt.Fprintf(table, "%s\t%d\n", service.Name, service.Server)
		}
	}
	writeBuilds(table, status)
	shards := status.UnhealthyShards
	if !isComplete {
		shards = shards[:min(len(shards), maxListedRows)]
	}
	writeShards(table, shards)
	if omittedCount := len(status.UnhealthyShards) - len(shards); omittedCount > 0 {
		fmt.Fprintf(table, "and %d more shards (list them with --all)\n", omittedCount)
	}
	writeDamagedZones(table, status.DamagedZones, isComplete)
	writeWaitingServers(table, status.Servers)
	writeAudit(table, status.Audit)
	return table.Flush()
}

func writeSummary(output io.Writer, status *clusterstatus.Status) {
	fmt.Fprintln(output, status.Summarize())
	for _, problem := range status.Problems {
		fmt.Fprintf(output, "  %s: %s: %s\n", problem.Severity, problem.Title, problem.Detail)
	}
	stripes := FormatCount(status.StripeCount, "stripe")
	if status.UncountedShardCount > 0 {
		stripes = fmt.Sprintf("at least %s (%s not counted)", stripes, FormatCount(status.UncountedShardCount, "shard"))
	}
	fmt.Fprintf(output, "%d servers, %s, %d shards, %s, %s\n%.0f queries a second, of which %s fail\n",
		len(status.Servers), FormatCount(len(status.Gateways), "gateway"), status.ShardCount, FormatCount(status.ZoneCount, "zone"), stripes,
		status.Totals.QueriesPerSecond, clusterstatus.FormatShare(status.Totals.FailedShare))
	if totals := status.Totals; totals.RefusedShare > 0 || totals.FloodQueriesPerSecond+totals.BlockedQueriesPerSecond > 0 {
		fmt.Fprintf(output, "%s of all queries are unanswered, floods included, and %s are refused\n",
			clusterstatus.FormatShare(totals.UnansweredShare), clusterstatus.FormatShare(totals.RefusedShare))
	}
	if totals := status.Totals; totals.UpdatesPerSecond+totals.FailedUpdatesPerSecond > 0 {
		fmt.Fprintf(output, "%.0f updates a second are acknowledged, and %.0f fail\n", totals.UpdatesPerSecond, totals.FailedUpdatesPerSecond)
	}
	fmt.Fprintf(output, "Metadata group: servers %v. Signers: servers %v.\n", status.MetadataGroup, status.Signers)
	if len(status.TransferServers) > 0 {
		fmt.Fprintf(output, "NOTIFY and transfers: servers %v.\n", status.TransferServers)
	}
	if signatures := status.Signatures; signatures != nil {
		fmt.Fprintf(output, "Earliest signature expiry: %s (%s)\n", signatures.EarliestExpiry.Format(time.RFC3339), signatures.EarliestZone)
	}
}

func writeAudit(output io.Writer, report *audit.Report) {
	if report == nil {
		return
	}
	for _, finding := range report.Zones {
		fmt.Fprintf(output, "\nZone %s has %s that would be refused as input. Replace or delete them:\n",
			finding.Zone, FormatCount(finding.RecordCount, "record"))
		for _, record := range finding.Records {
			fmt.Fprintf(output, "  %s %s: %s\n", record.Name, record.Type, record.Cause)
		}
	}
	if report.PendingZoneCount > 0 {
		fmt.Fprintf(output, "\nThe stored records of %s are still being checked.\n", FormatCount(report.PendingZoneCount, "zone"))
	}
}

// formatState also counts a flood of the DNS port alone, as the dashboard does.
func formatState(state clusterstatus.ServerState, load *clusterstatus.Load) clusterstatus.ServerState {
	if state == clusterstatus.ServerUp && load.IsFlooded {
		return clusterstatus.ServerFlooded
	}
	return state
}

// formatLoad returns the columns QUERIES/S and FAILED.
func formatLoad(state clusterstatus.ServerState, load *clusterstatus.Load) string {
	if state == clusterstatus.ServerUnreachable {
		return "-\t-"
	}
	return fmt.Sprintf("%.0f\t%s", load.Traffic.QueriesPerSecond, clusterstatus.FormatShare(load.FailedShare))
}

func writeServers(table io.Writer, servers []clusterstatus.ServerStatus, isComplete bool) {
	listed := slices.DeleteFunc(slices.Clone(servers), func(server clusterstatus.ServerStatus) bool {
		return server.State == clusterstatus.ServerUp && !server.IsFlooded && !isComplete
	})
	if len(listed) > 0 {
		fmt.Fprintln(table, "\nSERVER\tDOMAIN\tPEER\tSTATE\tSERVING\tLEADING\tRECORDS\tQUERIES/S\tFAILED\tNAME\tSITE\tDETAIL")
	}
	for _, server := range listed {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d/%d\t%d\t%d\t%s\t%s\t%s\t%s%s\n", server.ID, server.FailureDomain, server.Peer, formatState(server.State, &server.Load),
			server.ServingCount, server.ShardCount, server.LeadingCount, server.RecordCount, formatLoad(server.State, &server.Load),
			server.Name, server.Site, server.Rebuild, server.Error)
	}
	if omittedCount := len(servers) - len(listed); omittedCount > 0 {
		fmt.Fprintf(table, "%s up (list them with --all)\n", FormatCount(omittedCount, "server"))
	}
}

func writeGateways(table io.Writer, gateways []clusterstatus.GatewayStatus) {
	if len(gateways) > 0 {
		fmt.Fprintln(table, "\nGATEWAY\tDNS\tSTATE\tQUERIES/S\tFAILED")
	}
	for _, gateway := range gateways {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\n", gateway.ID, gateway.DNS, formatState(gateway.State, &gateway.Load), formatLoad(gateway.State, &gateway.Load))
	}
}

// writeBuilds lists the processes of each build, so that a rolling upgrade can be verified.
func writeBuilds(table io.Writer, status *clusterstatus.Status) {
	processes := map[string][]string{}
	for _, server := range status.Servers {
		processes[server.Version] = append(processes[server.Version], fmt.Sprint("server ", server.ID))
	}
	for _, gateway := range status.Gateways {
		processes[gateway.Version] = append(processes[gateway.Version], fmt.Sprint("gateway ", gateway.ID))
	}
	for _, server := range status.VisitCellServers {
		processes[server.Version] = append(processes[server.Version], fmt.Sprint("server ", server.ID))
	}
	delete(processes, "")
	fmt.Fprintln(table, "\nBUILD\tPROCESSES")
	for _, version := range slices.Sorted(maps.Keys(processes)) {
		text := fmt.Sprint(len(processes[version]))
		if len(processes) > 1 && len(processes[version]) <= maxListedRows {
			text += ": " + strings.Join(processes[version], ", ")
		}
		fmt.Fprintf(table, "%s\t%s\n", version, text)
	}
	if status.Format < kv.LatestFormat {
		fmt.Fprintf(table, "The cluster has format %d. Once every process runs the new build, run `stripedns cluster upgrade`.\n", status.Format)
	}
}

func writeShards(table io.Writer, shards []clusterstatus.ShardStatus) {
	if len(shards) > 0 {
		fmt.Fprintln(table, "\nSHARD\tSERVERS\tMISSING\tLEADER\tLEARNER")
	}
	formatID := func(id kv.ServerID) string {
		if id == 0 {
			return "-"
		}
		return fmt.Sprint(id)
	}
	for _, shard := range shards {
		fmt.Fprintf(table, "%s\t%v\t%v\t%s\t%s\n", formatShard(shard.Shard), shard.Nodes, shard.Missing, formatID(shard.Leader), formatID(shard.Learner))
	}
}

// formatShard returns the number of a shard, and marks the metadata group.
func formatShard(id kv.ShardID) string {
	if id == kv.CatalogShard {
		return fmt.Sprintf("%d (metadata)", id)
	}
	return fmt.Sprint(id)
}

// FormatCount returns count with a noun whose plural ends in "s".
func FormatCount[T int | int64](count T, noun string) string {
	return clusterstatus.FormatCount(count, noun)
}
