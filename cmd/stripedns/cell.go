package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newCellCommand() *cobra.Command {
	return newParentCommand("cell", "Add, list, drain and remove cells while the cluster runs",
		newCellAddCommand(), newCellListCommand(), newCellDrainCommand(), newCellRemoveCommand())
}

func newCellAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add FILE",
		Short: "Create the files of new cells, or of new servers of a cell",
		Long: `Create the files of new cells, or of new servers of a cell.

FILE has the [[cell]] tables of an inventory, and optionally a [config] table:

  [[cell]]
  name = "tokyo"
  [[cell.server]]           # a new cell has equally many in each of 5 domains
  failure_domain = "rack1"
  address = "198.51.100.1"

Servers that the cell already has are skipped, so you can extend the file and
repeat the command. Once the new servers run, they are filled, and /readyz
reports when they can take queries.`,
		Example: "  stripedns cell add --cluster cluster.json tokyo.toml",
		Args:    cobra.ExactArgs(1),
	}
	directory := command.Flags().String("dir", "", "`DIR` that receives the new directories (default: that of cluster.json)")
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		template := config.Default()
		if err := applyClusterSettings(&template, session); err != nil {
			return err
		}
		addition, err := provision.LoadCellAddition(arguments[0], template)
		if err != nil {
			return err
		}
		added, err := session.AddCells(ctx, addition, cmp.Or(*directory, filepath.Dir(session.Path)))
		if err != nil || len(added) == 0 {
			return printOnSuccess(err, "the cluster already has every server of %s", arguments[0])
		}
		table := newTable("DIRECTORY\tCELL\tFAILURE DOMAIN\tDNS\tHTTP\tPEER")
		for _, server := range added {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", server.Directory, server.Cell, server.FailureDomain, server.DNS, server.HTTP, server.Peer)
		}
		err = table.Flush()
		printMessage("Move each directory to its machine and run `stripedns server` on its %s.\nThen: stripedns cell list --cluster %s",
			provision.ConfigFileName, session.Path)
		return err
	})
}

func newCellListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the cells, with the progress of their fills",
		Example: "  stripedns cell list --cluster cluster.json",
		Args:    cobra.NoArgs,
	}
	var isJSON bool
	addJSONFlag(command, &isJSON)
	return withConnection(command, shortTimeout, admin.ConnectAsObserver, func(ctx context.Context, session *admin.Session, _ []string) error {
		cells := session.DescribeCells(ctx)
		if isJSON {
			return printJSON(append([]clusterstatus.CellStatus{}, cells...))
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		admin.WriteCellTable(table, cells)
		return table.Flush()
	})
}

func newCellRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME",
		Short: "Drain a cell, remove it and revoke the access of its servers",
		Long: `Drain a cell, remove it and revoke the access of its servers.

They then fail every query, so first run "cell drain", and withdraw their routes.`,
		Example: "  stripedns cell remove --cluster cluster.json tokyo",
		Args:    cobra.ExactArgs(1),
	}
	isStopped := command.Flags().Bool("stopped", false, "state that its servers have stopped and stay off, and wait for no drain; one that runs could return old answers")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Remove cell %s from the cluster, and revoke the access of its servers permanently?", arguments[0])
	}
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) (err error) {
		name := arguments[0]
		if !*isStopped {
			if session.Catalog.GetState().FindCell(name) != nil && len(session.ListRunningServers(ctx, name)) == 0 {
				printMessage("No server of cell %s replies, so the drain needs the revocation of its leases. If the servers stay off, --stopped needs none.", name)
			}
			err = controller.DrainCell(ctx, session.Catalog, name, printDrainProgress)
		}
		if err == nil {
			err = session.RemoveCell(ctx, name, *isStopped)
		}
		if errors.Is(err, catalog.ErrNotFound) {
			// An interrupted removal can have left it in the cluster file.
			return errors.Join(err, session.UnlistRemovedServers())
		}
		return printOnSuccess(err, "removed cell %s: stop its processes and delete their directories", name)
	})
}
