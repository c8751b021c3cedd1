package upgrade

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestReleasedClusterShrinksToACoreAndACell(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format3), NodeCount: 10, Zones: []string{harness.ExampleZone}})
	refusal := cluster.Execute("cell", "add", harness.WriteFile(t, "cells.toml", harness.FormatCell("paris", cluster.ReserveNodes(kv.GroupSize))))
	require.Contains(t, refusal.Stderr, "stripedns cluster upgrade")
	restartAll(t, cluster)
	upgradeCluster(t, cluster)

	core, freed := cluster.Nodes[:kv.GroupSize], cluster.Nodes[kv.GroupSize:]
	load := harness.StartVerifiedLoad(t, cluster.Gateways[0], core...)
	var addresses []config.Node
	for _, server := range freed {
		cluster.Run("node", "remove", fmt.Sprint(server.ID))
		server.Stop()
		addresses = append(addresses, server.Node)
	}
	cell := cluster.AddCellServers(harness.FormatCell("paris", addresses))
	cluster.WaitUntilHealthy()
	load.SetReaders(cell...)
	require.Positive(t, cell[0].ReadMetric("stripedns_cell_reads_total"))

	// These are the restarts of a rolling upgrade of the cell.
	for index, server := range cell[:2] {
		load.SetReaders(cell[index+1:]...)
		restartWith(server, harness.Binary(t))
		server.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
		cluster.WaitUntilHealthy()
	}
	load.SetReaders(cell...)
}
