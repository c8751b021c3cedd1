package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func newShardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [SHARD...]",
		Short: "Restart shards that have lost 3 or more disks; this can lose data",
		Long: `Restart shards that have lost 3 or more of their 5 disks; by default, all of them.

All 5 servers of each shard must run, if need be on an empty data_dir. For a
server in --gone, another of its failure domain takes its place; never start such
a server again. Without --accept-data-loss the command prints what may be lost and
changes nothing. After an interruption, run it again.

Leave the cells running. A recovered shard accepts no change until each cell has
dropped its old records, is revoked, or is removed with "cell remove --stopped".

For 5 minutes, a recovered shard answers SERVFAIL to DNS updates. It cannot tell them
from the copies of earlier ones, because a client's clock may be that far ahead.

A server from "node replace --accept-data-loss" joins the cluster through this
command, so it must run meanwhile, with the release of the other members. Otherwise,
or if it exits because the metadata group has regained its quorum, delete its
directory and create it again. If it is lost after it has joined, replace it too,
and add its ID to --gone. If that ID is not found, replace the original server again.`,
		Example: `  stripedns shard recover --cluster cluster.json
  stripedns shard recover --cluster cluster.json --accept-data-loss 17`,
	}
	acceptsDataLoss := command.Flags().Bool("accept-data-loss", false, "perform the recovery")
	goneTexts := command.Flags().StringSlice("gone", nil, "the `IDS` of servers that will never return, separated by commas")
	maxClockLead := addMaxClockLeadFlag(command)
	command.Flags().Bool("cells-stopped", false, "has no effect")
	_ = command.Flags().MarkDeprecated("cells-stopped", "the cell servers should keep running") // The flag exists.
	// The question precedes the plan, which could become outdated during the wait for an answer.
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, _ []string) error {
		if !*acceptsDataLoss {
			return nil
		}
		return confirm("Restart the shards without their lost disks, and lose the data that only those disks hold?")
	}
	withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		var ids []kv.ShardID
		for _, argument := range arguments {
			id, err := parseID("shard", argument)
			if err != nil {
				return err
			}
			ids = append(ids, kv.ShardID(id))
		}
		var gone []kv.ServerID
		for _, text := range *goneTexts {
			id, err := parseID("server", text)
			if err != nil {
				return err
			}
			gone = append(gone, kv.ServerID(id))
		}
		plan, err := session.PlanRecovery(ctx, ids, gone, os.Stdout)
		if err != nil {
			return err
		}
		if cellServers := session.ListCellServers(plan); len(cellServers) > 0 {
			fmt.Printf("cells: servers %v hold these shards, and will be filled again; leave them running\n", cellServers)
		}
		switch {
		case plan.IsEmpty() && plan.Undecided != nil:
			return plan.Undecided
		case plan.IsEmpty():
			fmt.Println("nothing to recover: each shard has 3 or more intact disks, and rebuilds the others by itself")
			return nil
		case !*acceptsDataLoss:
			return errors.New("nothing was changed: if the lost disks cannot return, repeat the command with --accept-data-loss")
		}
		plan.MaxClockLead = *maxClockLead
		return errors.Join(session.Recover(ctx, plan, os.Stdout), plan.Undecided)
	})
	return newParentCommand("shard", "Recover shards after a disaster", command, newAcceptLossCommand())
}

func newAcceptLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-loss (ZONE... | --all)",
		Short: "Serve damaged zones as they are, so that their lost names get NXDOMAIN",
		Long: `Serve damaged zones as they are, so that their lost names get NXDOMAIN.

After "shard recover", any name of a recovered shard may be lost or outdated. It
gets SERVFAIL and cannot be updated, and its zone cannot be transferred. "restore
--repair" ends that. Use this command if there is no backup. It stores each damaged
zone again from what is left, with a higher serial, and refuses its updates meanwhile.`,
		Example: "  stripedns shard accept-loss --cluster cluster.json example.com",
	}
	includesAll := command.Flags().Bool("all", false, "accept the loss in every zone")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if *includesAll == (len(arguments) > 0) {
			return errors.New("expected either zones or --all")
		}
		return confirm("Answer NXDOMAIN for the lost names and possibly old values for the others, and let secondaries transfer that?")
	}
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		state, err := session.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		var zones []*catalog.Zone
		if *includesAll {
			zones = state.ListZones()
		}
		for _, argument := range arguments {
			name, err := catalog.ParseName(argument)
			if err != nil {
				return err
			}
			zone := state.FindZone(name)
			if zone == nil {
				return fmt.Errorf("zone %s: %w", name, catalog.ErrNotFound)
			}
			if !slices.Contains(zones, zone) {
				zones = append(zones, zone)
			}
		}
		return session.AcceptLoss(ctx, zones, os.Stdout)
	})
}

func parseID(kind, text string) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("%s ID %q is not a number that `stripedns status` lists", kind, text)
	}
	return uint32(id), nil
}
