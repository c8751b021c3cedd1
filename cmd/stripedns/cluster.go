package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func newClusterCommand() *cobra.Command {
	return newParentCommand("cluster", "Change the cluster as a whole", newClusterUpgradeCommand(), newClusterRegroupCommand(),
		newTransferServersCommand(), newRotateSigningSecretCommand())
}

func newClusterRegroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "regroup",
		Short: "Set the number of distinct groups that each server is in",
		Long: `Set the number of distinct groups that each server is in.

Shards then move in the background, now and after each change of the fleet, until
that number holds. Fewer groups make an outage from random failures less likely.
More groups spread the load of a failed server over more others.`,
		Example: "  stripedns cluster regroup --cluster cluster.json --groups-per-server 1",
		Args:    cobra.NoArgs,
	}
	count := command.Flags().Int("groups-per-server", placement.DefaultGroupsPerServer, "distinct groups of each server")
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		return printOnSuccess(session.Catalog.SetGroupsPerServer(ctx, *count),
			"set the groups per server to %d; `stripedns status --wait` waits for the moves", *count)
	})
}

func newClusterUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the storage format once every process runs the new build; this cannot be undone",
		Long: `Raise the storage format once every process runs the new build.

Until then the cluster writes only the old format, so that each process can
return to the old build, and features that need the new format are refused.
Afterwards the old build can no longer join the cluster or open its disks.

Format 1 has no record of the DNS updates that it applied. Only after an upgrade
from it, they get SERVFAIL for --max-clock-lead, so that no copy applies twice.`,
		Example: "  stripedns cluster upgrade --cluster cluster.json",
		Args:    cobra.NoArgs,
	}
	isCheck := command.Flags().Bool("check", false, "only check that every process supports the new format")
	maxClockLead := addMaxClockLeadFlag(command)
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, _ []string) error {
		if *isCheck {
			return nil
		}
		return confirm("Raise the storage format to %d? No process can return to an older build afterwards.", kv.LatestFormat)
	}
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		format, err := session.CheckUpgrade(ctx)
		if err != nil || *isCheck {
			return printOnSuccess(err, "the cluster has format %d, and can have format %d", format, kv.LatestFormat)
		}
		return printOnSuccess(session.Upgrade(ctx, *maxClockLead), "the cluster has format %d", kv.LatestFormat)
	})
}
