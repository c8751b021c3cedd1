package main

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
)

// withFleetChange makes command print the plan for *request, ask for confirmation, and apply it. addArguments completes the request.
func withFleetChange(command *cobra.Command, request *fleetchange.Request, addArguments func(arguments []string)) *cobra.Command {
	isDryRun := command.Flags().Bool("dry-run", false, "only check the change and print its consequences")
	confirm := addConfirmation(command)
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		addArguments(arguments)
		planContext, cancel := context.WithTimeout(ctx, shortTimeout)
		defer cancel()
		plan, err := session.PlanFleetChange(planContext, *request)
		if err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		description := strings.Join(append([]string{plan.Summary + "."}, plan.Consequences...), "\n  ")
		if *isDryRun {
			return printOnSuccess(nil, "%s", description)
		}
		printMessage("%s", description)
		if err := confirm("Continue?"); err != nil {
			return err
		}
		return printOnSuccess(session.ApplyFleetChange(ctx, plan, printDrainProgress), "%s", plan.Result)
	})
}

func addFleetForceFlag(command *cobra.Command, request *fleetchange.Request) {
	command.Flags().BoolVar(&request.IsForced, "force", false, "apply the change even if the servers that it needs do not reply or are full")
}

func newDomainCommand() *cobra.Command {
	return newParentCommand("domain", "Drain and rename failure domains", newDomainDrainCommand(), newDomainRenameCommand())
}

func addDomainCellFlag(command *cobra.Command, request *fleetchange.Request) {
	command.Flags().StringVar(&request.Cell, "cell", "", "`NAME` of the cell that has the domain, instead of the core")
}

func newDomainDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME [--keep SERVERS]",
		Short: "Move the shards of a failure domain to its new servers, and wait until that is done",
		Long: `Move the shards of a failure domain to its new servers, and wait until that is done.

Every group has a member in each domain, so first add the successors with
"node add --site". The command drains the servers at the site of the domain's
oldest server, or with --keep all others. The drain continues if the command is
interrupted.

` + fleetchange.SelectorHelp,
		Example: `  stripedns domain drain --cluster cluster.json paris
  stripedns domain drain --cluster cluster.json rack1 --cell tokyo --keep 601-606`,
		Args: cobra.ExactArgs(1),
	}
	request := &fleetchange.Request{Action: fleetchange.DrainDomain}
	command.Flags().StringArrayVar(&request.Servers, "keep", nil, "the `SERVERS` that take the shards; repeatable")
	command.Flags().BoolVar(&request.IsCanceled, "cancel", false, "end the drain of the domain's servers")
	addDomainCellFlag(command, request)
	addFleetForceFlag(command, request)
	return withFleetChange(command, request, func(arguments []string) { request.Domain = arguments[0] })
}

func newDomainRenameCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rename OLD NEW", Short: "Rename a failure domain, in the cluster and in cluster.json",
		Example: "  stripedns domain rename --cluster cluster.json paris lyon", Args: cobra.ExactArgs(2),
	}
	request := &fleetchange.Request{Action: fleetchange.RenameDomain}
	addDomainCellFlag(command, request)
	return withFleetChange(command, request, func(arguments []string) { request.Domain, request.Name = arguments[0], &arguments[1] })
}

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain SERVERS...",
		Short: "Move every shard off servers, and wait until that is done",
		Long: `Move every shard off servers, to others of their failure domains, and wait until
that is done. The drain continues if the command is interrupted.

` + fleetchange.SelectorHelp,
		Example: "  stripedns node drain --cluster cluster.json 3",
		Args:    cobra.MinimumNArgs(1),
	}
	request := &fleetchange.Request{Action: fleetchange.DrainServers}
	command.Flags().BoolVar(&request.IsCanceled, "cancel", false, "end the drain, so that the servers take shards again")
	addFleetForceFlag(command, request)
	return withFleetChange(command, request, func(arguments []string) { request.Servers = arguments })
}

func newNodeLabelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "label SERVERS... [--name NAME] [--site SITE]",
		Short: "Set the names and sites of servers, which their NSID shows",
		Long: `Set the names and sites of servers, which their NSID shows.

In a name, {id} stands for the server's ID. An empty value restores the default.

` + fleetchange.SelectorHelp,
		Example: "  stripedns node label --cluster cluster.json domain=fd0 --site paris --name 'ns{id}'",
		Args:    cobra.MinimumNArgs(1),
	}
	request := &fleetchange.Request{Action: fleetchange.LabelServers}
	command.Flags().Func("name", "the new `NAME`", func(text string) error { request.Name = &text; return nil })
	command.Flags().Func("site", "the new `SITE`", func(text string) error { request.Site = &text; return nil })
	command.MarkFlagsOneRequired("name", "site")
	return withFleetChange(command, request, func(arguments []string) { request.Servers = arguments })
}

func newCellDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NAME...",
		Short: "Stop keeping cells current, and wait until no update depends on them",
		Long: `Stop keeping cells current, and wait until no update depends on them.

Their servers fail /readyz, and answer the queries that still arrive by reading the
core. They can then be stopped together. The drain continues if the command is
interrupted.`,
		Example: "  stripedns cell drain --cluster cluster.json tokyo",
		Args:    cobra.MinimumNArgs(1),
	}
	request := &fleetchange.Request{Action: fleetchange.DrainCells}
	command.Flags().BoolVar(&request.IsCanceled, "cancel", false, "end the drain, so that the cells are filled again")
	return withFleetChange(command, request, func(arguments []string) { request.Cells = arguments })
}

func newTransferServersCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "transfer-servers (SERVERS... | --any)",
		Short: "Choose the servers that send NOTIFY and zone transfers",
		Long: `Choose the servers of the core that send NOTIFY and zone transfers, and that ask
primaries for them. An outside provider then has to allow only their addresses.
Every other process refuses transfers. "status" prints the present choice.

` + fleetchange.SelectorHelp,
		Example: "  stripedns cluster transfer-servers --cluster cluster.json 1-3",
	}
	isAny := command.Flags().Bool("any", false, "let every server and gateway do that again")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if *isAny {
			return cobra.NoArgs(command, arguments)
		}
		return cobra.MinimumNArgs(1)(command, arguments)
	}
	request := &fleetchange.Request{Action: fleetchange.SetTransferServers}
	addFleetForceFlag(command, request)
	return withFleetChange(command, request, func(arguments []string) { request.Servers = arguments })
}
