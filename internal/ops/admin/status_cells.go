package admin

import (
	"fmt"
	"io"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

const cellTableHeader = "CELL\tSERVERS\tSERVING GROUPS\tLAG\tPENDING READS\tQUERIES/S\tP50\tP99\tFILLED\tCHANGE"

func formatCellRow(cell *clusterstatus.CellStatus) string {
	servingCount, change := 0, ""
	for _, group := range cell.Groups {
		if group.ServingCount >= kv.Quorum {
			servingCount++
		}
	}
	switch {
	case cell.IsDraining && cell.Healthy:
		change = "drained"
	case cell.IsDraining:
		change = "draining"
	case cell.MovingShardCount > 0:
		change = "moving " + FormatCount(cell.MovingShardCount, "shard")
	}
	return fmt.Sprintf("%s\t%d\t%d/%d\t%s\t%s\t%.0f\t%s\t%s\t%d%%\t%s", cell.Name, len(cell.Servers), servingCount, len(cell.Groups),
		formatLag(cell.LagSeconds), clusterstatus.FormatShare(cell.PendingShare), cell.QueriesPerSecond,
		formatLatency(cell.LookupP50), formatLatency(cell.LookupP99), int(100*cell.FilledShare), change)
}

// writeCells lists every cell. Unless isComplete is set, it lists only the groups and servers that need attention.
func writeCells(table io.Writer, status *clusterstatus.Status, isComplete bool) {
	var cells, groups, servers []string
	for _, cell := range status.Cells {
		for _, group := range cell.Groups {
			if isComplete || group.ServingCount < kv.GroupSize {
				groups = append(groups, fmt.Sprintf("%s\t%d-%d\t%v\t%d/%d", cell.Name, group.FirstShard, group.LastShard, group.Servers, group.ServingCount, kv.GroupSize))
			}
		}
		cells = append(cells, formatCellRow(&cell))
	}
	for cell, server := range status.VisitCellServers {
		if isComplete || server.State != clusterstatus.ServerUp || server.IsFlooded {
			servers = append(servers, fmt.Sprintf("%d\t%s\t%s\t%s\t%s\t%d/%d\t%d\t%s\t%s\t%s\t%s", server.ID, cell.Name, server.FailureDomain, server.Peer, formatState(server.State, &server.Load),
				server.ServingCount, server.ShardCount, server.RecordCount, formatLag(server.LagSeconds), formatLoad(server.State, &server.Load), server.Name, server.Error))
		}
	}
	writeRows(table, cellTableHeader, cells, true)
	writeRows(table, "CELL\tSHARDS\tGROUP\tSERVING", groups, isComplete)
	writeRows(table, "SERVER\tCELL\tDOMAIN\tPEER\tSTATE\tSERVING\tRECORDS\tLAG\tQUERIES/S\tFAILED\tNAME\tDETAIL", servers, isComplete)
}

func writeRows(table io.Writer, header string, rows []string, isComplete bool) {
	for index, row := range rows {
		if index == 0 {
			fmt.Fprintln(table, "\n"+header)
		} else if index == maxListedRows && !isComplete {
			fmt.Fprintf(table, "and %d more (list them with --all)\n", len(rows)-index)
			return
		}
		fmt.Fprintln(table, row)
	}
}

func formatLag(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}
