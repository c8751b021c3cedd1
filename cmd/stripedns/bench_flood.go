package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/bench/flood"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func newBenchFloodCommand() *cobra.Command {
	var zoneFlags benchZoneFlags
	var options flood.Options
	var clusterPath string
	var nodeIDs []uint
	var isJSON bool
	command := &cobra.Command{
		Use:   "flood",
		Short: "Flood servers of your own cluster",
		Long: `Flood servers of your own cluster. The targets are servers in the cluster file, by ID;
no other address can be given. The flood ends after --duration, or on SIGINT or SIGTERM.`,
		Example: "  stripedns bench flood --cluster cluster.json --node 1,2 --kind reference --rate 1000000 --duration 1m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Cluster, err = config.LoadCluster(clusterPath); err != nil {
				return err
			}
			if options.Zone, err = zoneFlags.loadZone(); err != nil {
				return err
			}
			for _, id := range nodeIDs {
				options.Targets = append(options.Targets, kv.ServerID(min(id, math.MaxUint32)))
			}
			if options.Kind == flood.Group {
				if options.IsInGroup, err = findPopularGroup(command.Context(), clusterPath, options.Zone); err != nil {
					return err
				}
			}
			floods, err := flood.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if isJSON {
				return printJSON(floods)
			}
			for _, result := range floods {
				fmt.Fprintln(command.OutOrStdout(), result)
			}
			return nil
		},
	}
	flags := command.Flags()
	zoneFlags.register(command)
	flags.StringVar(&clusterPath, "cluster", "", "the cluster.json `FILE` that lists the servers")
	flags.UintSliceVar(&nodeIDs, "node", nil, "`IDs` of the servers to flood")
	flags.StringVar((*string)(&options.Kind), "kind", string(flood.Reference), fmt.Sprintf("one of %v", flood.Kinds))
	flags.Float64Var(&options.Rate, "rate", 100_000, "datagrams or connections per port and second")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "duration, at most "+flood.MaxDuration.String())
	flags.IntVar(&options.NetworkCount, "networks", 0, "number of simulated resolvers of its own; 0 uses those of the ordinary load")
	flags.BoolVar(&options.SharesNetworks, "shared", false, "take the --networks from the most popular resolvers of the ordinary load")
	flags.Func("suffix", "put the random labels of --kind subdomains below this `NAME`", func(text string) (err error) {
		options.Suffix, err = zone.ParseName(text)
		return err
	})
	flags.DurationVar(&options.Ramp, "ramp", 0, "time in which the rate rises exponentially from a thousandth of --rate")
	flags.IntVar(&options.ThreadCount, "threads", 0, "threads that send datagrams; 0 is one per core")
	addJSONFlag(command, &isJSON)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("cluster"), command.MarkFlagRequired("node")))
	return command
}

// findPopularGroup returns a test for the names that share the group of the zone's most popular name.
func findPopularGroup(ctx context.Context, clusterPath string, names *registry.Zone) (isInGroup func(name []byte) bool, err error) {
	session, err := admin.Connect(ctx, clusterPath)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	state, popularName := session.Catalog.GetState(), names.AppendName(nil, 0)
	served := state.Route(popularName).Zone
	if served == nil {
		return nil, fmt.Errorf("the cluster does not serve zone %s", names.Spec().Origin)
	}
	getServers := func(name []byte) [kv.GroupSize]kv.ServerID {
		return state.Groups[state.MakeKey(served.ID, name).Shard(state.ShardCount)].Servers
	}
	popularServers := getServers(popularName)
	return func(name []byte) bool { return getServers(name) == popularServers }, nil
}
