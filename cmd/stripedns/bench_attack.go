package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stripedns/stripedns/internal/bench/attack"
	"github.com/stripedns/stripedns/internal/kv"
)

func newBenchAttackCommand() *cobra.Command {
	var zoneFlags benchZoneFlags
	var output benchOutputFlags
	options := attack.NewOptions()
	command := &cobra.Command{
		Use:   "attack",
		Short: "Start a cluster and attack some of its servers under verified load",
		Long: `Start a cluster, measure its capacity, load it, and attack some of its servers.

Everything runs in namespaces of its own, which needs root, and the programs ip, nft and taskset.
The series "lookups" and "updates" go to front ends that are not attacked, "client" goes through the
Go client with the addresses of all servers, and "via-targets" goes to the attacked servers.`,
		Example: `  stripedns bench attack --attack pause --domains 1,3 --plot pause.png
  stripedns bench attack --attack drop --drop 20 --direction out --targets leaders --move 1s
  stripedns bench attack --attack flood-reference --nodes 50 --targets random
  stripedns bench attack --cells 2 --scope core --domains 0,1,2,3,4 --updates-until 5s --after 0s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Workload.Zone, err = zoneFlags.loadZone(); err != nil {
				return err
			}
			applyTrafficDefaults(command.Flags(), &options.Workload)
			if err := options.Validate(); err != nil {
				return err
			}
			if !attack.IsIsolated() {
				return attack.Isolate(command.Context())
			}
			options.Progress = command.ErrOrStderr()
			result, err := attack.Run(command.Context(), options)
			if result != nil {
				err = errors.Join(err, output.writeResult(command, result))
			}
			return err
		},
	}
	zoneFlags.register(command)
	output.register(command.Flags())
	registerAttackFlags(command.Flags(), &options)
	return command
}

func registerAttackFlags(flags *pflag.FlagSet, options *attack.Options) {
	registerWorkloadFlags(flags, &options.Workload)
	flags.StringVar((*string)(&options.Kind), "attack", string(options.Kind), fmt.Sprintf("one of %v", attack.ListKinds()))
	flags.StringVar((*string)(&options.Direction), "direction", string(options.Direction), "drop, delay: the packets affected, as seen from a target: in, out or both")
	flags.Float64Var(&options.DropPercent, "drop", options.DropPercent, "drop: percentage of packets")
	flags.DurationVar(&options.Delay, "delay", options.Delay, "delay: time added in each affected direction")
	flags.DurationSliceVar(&options.SiteRoundTrips, "sites", nil, "make each failure domain a site: the 10 round trips between the domains 0-1, 0-2, ... 3-4")
	flags.DurationSliceVar(&options.CellRoundTrips, "cell-round-trips", nil, "make each cell a site: its round trip to the core, which then gets the updates")
	flags.Float64Var(&options.SiteLossPercent, "site-loss", 0, "percentage of the packets between those sites that are lost")
	flags.IntSliceVar(&options.TargetCells, "target-cells", nil, "choose targets only in these cells, which count from 1")
	flags.BoolVar(&options.Cluster.TrustsCells, "trust-cells", false, "put the cells in one trust group")
	flags.IntVar(&options.CPUPercent, "cpu", options.CPUPercent, "cpu: percentage of one core that a target keeps")
	flags.IntVar(&options.DiskIOPS, "disk-iops", options.DiskIOPS, "slow-disk: writes per second that a target keeps")
	flags.Float64Var(&options.FloodRate, "flood-rate", 0, "flood: datagrams or connections per port and second; 0 is 100 times a server's load, or 10,000 connections; spike: lookups per second")
	flags.IntVar(&options.FloodNetworkCount, "flood-networks", 0, "flood: number of resolvers of its own; 0 uses those of the ordinary load")
	flags.DurationVar(&options.FloodRamp, "flood-ramp", 0, "flood: time in which the rate rises from a thousandth of --flood-rate")
	flags.Float64Var(&options.TargetRate, "target-rate", options.TargetRate, "lookups per second that are sent to the targets")
	flags.IntVar(&options.RetryCount, "retries", 0, "times that such a lookup is repeated at the next target, 400 ms apart, until it is answered")
	flags.DurationVar(&options.NewNameAge, "new-name-age", 0, "also create names, and ask the targets for each this long afterwards")
	flags.BoolVar(&options.KernelFilter, "kernel-filter", false, "flood: turn the targets' kernel filter on")
	flags.BoolVar(&options.Knot, "knot", false, "flood: replace the targets by Knot DNS on the same cores")
	flags.StringVar(&options.Cluster.Executable, "executable", "", "run the servers from this stripedns `FILE`, to compare builds")
	flags.StringVar((*string)(&options.Targets), "targets", string(options.Targets), "domains, random, scattered (over all cells), holders (of the most popular names) or leaders")
	flags.StringVar((*string)(&options.Scope), "scope", string(options.Scope), "where --targets chooses: all (in the core and in each cell), core or cells")
	flags.IntSliceVar(&options.Domains, "domains", options.Domains, "domains: the failure domains, from 0 to 4")
	flags.Float64Var(&options.RandomPercent, "random", options.RandomPercent, "random: percentage of the servers")
	flags.Uint64Var(&options.Seed, "target-seed", options.Seed, "random, holders: seed of the choice")
	flags.IntVar(&options.GroupLimit, "group-limit", options.GroupLimit, "holders, leaders: targets per group; 5 takes the whole group of the most popular name")
	flags.DurationVar(&options.MoveInterval, "move", 0, "choose new targets after this time; the load then goes to gateways, or to all cells")
	flags.DurationVar(&options.Before, "before", options.Before, "time under load before the attack")
	flags.DurationVar(&options.Duration, "duration", options.Duration, "duration of the attack")
	flags.DurationVar(&options.After, "after", options.After, "time under load after the attack; with 0 the attack lasts until every request has ended")
	flags.Float64Var(&options.Capacity, "capacity", 0, "the cluster's peak lookups per second; 0 measures it")
	flags.Float64Var(&options.LoadPercent, "load", options.LoadPercent, "lookup rate as a percentage of the capacity")
	flags.Float64Var(&options.UpdateRate, "update-rate", options.UpdateRate, "updates per second")
	flags.DurationVar(&options.UpdateDuration, "updates-until", 0, "end the updates this long after the start of the load; 0 keeps them up")
	flags.IntVar(&options.Cluster.NodeCount, "nodes", options.Cluster.NodeCount, "number of servers, or of those in the core with --cells")
	flags.IntVar(&options.Cluster.CellCount, "cells", 0, "number of cells; if there are any, they receive the load")
	flags.IntVar(&options.Cluster.CellSize, "cell-size", kv.GroupSize, "number of servers in each cell, a multiple of 5")
	flags.IntVar(&options.Cluster.GatewayCount, "gateways", 0, "number of gateways; if there are any, they receive the load (default 2 with --move)")
	flags.StringArrayVar(&options.Cluster.Settings, "set", nil, "override a configuration key of every process, as a line of TOML")
	flags.IntVar(&options.CoresPerDomain, "cores-per-domain", 0, "cores reserved for each failure domain; 0 is a tenth of the cores, if there are 8 or more")
	flags.IntVar(&options.MTU, "mtu", options.MTU, "MTU between the processes")
}
