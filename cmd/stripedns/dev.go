package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

func newDevCommand() *cobra.Command {
	options := devcluster.Options{Progress: os.Stderr}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: `Run a whole cluster on this machine, as one process per server and gateway.

DIR/cluster.json appears when the cluster is ready. It lists the addresses, the
secrets, the logs and the command that restarts each process; dev itself
restarts none. SIGINT or SIGTERM stops the processes. A second run on the same
DIR reopens the stored data, and skips the zone files whose zone exists. It keeps the
servers, gateways and ports of the first run, and creates a new cluster only if every
data directory is empty. Until it is ready, commands can use DIR/dev.json.

Servers go to the failure domains fd0 to fd4 in turn. Keep the ports below the
ephemeral range, which starts at 32768. dev turns on limits.exempt_loopback,
tls.allow_plaintext and pprof, and sets drain_delay to 0. Above 15 servers per
core, it raises storage.election_timeout to 20 ms for each.`,
		Example: `  stripedns dev --zone example.zone
  stripedns dev --cells 2 --cell-size 10 --zone example.zone
  stripedns dev --dir /tmp/fleet --nodes 100 --set 'log.level="debug"'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := adoptUnsetFlags(command, &options); err != nil {
				return err
			}
			ctx := command.Context()
			cluster, err := devcluster.Start(ctx, options)
			if err != nil {
				return err
			}
			defer cluster.Stop()
			frontEnds := cluster.File.Nodes
			if len(cluster.File.Cells) > 0 {
				frontEnds = cluster.File.Cells[0].Servers
			}
			host, port, _ := strings.Cut(frontEnds[0].DNS, ":")
			fmt.Printf("ready: %s\n  query:   dig @%s -p %s NAME\n  inspect: stripedns status --cluster %[1]s\n  stop:    Ctrl-C\n", cluster.Path, host, port)
			<-ctx.Done()
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "stripedns-dev", "`DIR` for cluster.json and the files of each process")
	flags.IntVar(&options.NodeCount, "nodes", kv.GroupSize, fmt.Sprintf("number of servers, from %d to %d", kv.GroupSize, devcluster.MaxNodeCount))
	flags.IntVar(&options.GatewayCount, "gateways", 1, "number of gateways")
	flags.IntVar(&options.CellCount, "cells", 0, "number of cells, which make the --nodes servers the core")
	flags.BoolVar(&options.HasNoLeases, "no-leases", false, "give the cells of a new cluster no leases, so that updates wait for them")
	flags.DurationVar(&options.MaxStaleAge, "max-stale-age", 0, "time for which the cells of a new cluster give stale answers while they are cut off")
	flags.BoolVar(&options.TrustsCells, "trust-cells", false, "put the cells of a new cluster in one trust group")
	flags.IntVar(&options.CellSize, "cell-size", kv.GroupSize, fmt.Sprintf("number of servers in each cell, a multiple of %d", kv.GroupSize))
	flags.IntVar(&options.PlannedServers, "planned-servers", 0, "fleet size that sets the number of shards of a new cluster (default: --nodes)")
	flags.IntVar(&options.GroupsPerServer, "groups-per-server", 0,
		fmt.Sprintf("distinct groups that each server of a new cluster is in (default %d)", placement.DefaultGroupsPerServer))
	flags.IntVar(&options.BasePort, "base-port", devcluster.DefaultBasePort, fmt.Sprintf("first `PORT`; each process takes %d", devcluster.PortsPerProcess))
	flags.StringArrayVar(&options.ZoneFiles, "zone", nil, "master `FILE` to import; repeatable")
	flags.IntVar(&options.Threads, "threads", 0, "threads per process (default: the cores divided by the servers, at least 2)")
	flags.StringArrayVar(&options.Settings, "set", nil, "configuration `KEY=VALUE` in TOML for every process; repeatable")
	return command
}

// adoptUnsetFlags makes the flags that were not given follow an earlier run in the same directory.
func adoptUnsetFlags(command *cobra.Command, options *devcluster.Options) error {
	if options.NodeCount == 0 || options.BasePort == 0 || options.CellSize == 0 {
		return errors.New("--nodes and --base-port must not be 0, nor --cell-size")
	}
	if !command.Flags().Changed("cell-size") {
		options.CellSize = 0
	}
	if !command.Flags().Changed("nodes") {
		options.NodeCount = 0
	}
	if !command.Flags().Changed("base-port") {
		options.BasePort = 0
	}
	return nil
}
