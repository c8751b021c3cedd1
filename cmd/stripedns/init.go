package main

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newInitCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "init [--dir DIR] INVENTORY",
		Short: "Create the files of a new cluster from an inventory",
		Long: `Create the files of a new cluster from an inventory.

DIR receives one directory per server and gateway, to be moved to its machine,
and cluster.json and authority.json, which give full access to the cluster.

The inventory is TOML. It needs servers in exactly 5 failure domains:

  planned_servers = 50      # optional; fixes the number of shards

  [[server]]
  failure_domain = "paris"
  address = "192.0.2.1"     # DNS on port 53, HTTP on 8053, peers on 7053
  dns = ["192.0.2.1:53", "[2001:db8::1]:53"]   # optional, as are http and peer

  [[gateway]]
  address = "192.0.2.100"

  [[cell]]                  # optional: servers at one site that answer from RAM
  name = "tokyo"
  [[cell.server]]           # as [[server]], with equally many in each of 5 domains
  failure_domain = "rack1"
  address = "198.51.100.1"

  [config.log]              # optional settings for every process
  format = "json"`,
		Example: "  stripedns init --dir deployment inventory.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			inventory, err := provision.LoadInventory(arguments[0])
			if err != nil {
				return err
			}
			cluster, err := provision.Provision(command.Context(), inventory, directory, config.ClusterFileName)
			if err != nil {
				return err
			}
			table := newTable("DIRECTORY\tFAILURE DOMAIN\tDNS\tHTTP\tPEER")
			for role, node := range cluster.AllNodes() {
				path := filepath.Join(directory, provision.FormatDirectoryName(role, node.ID))
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", path, node.FailureDomain, node.DNS, node.HTTP, node.Peer)
			}
			err = table.Flush()
			printMessage("Move each directory to its machine and run `stripedns server` or `stripedns gateway` on its %s.\nThen: stripedns status --cluster %s",
				provision.ConfigFileName, filepath.Join(directory, config.ClusterFileName))
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", "deployment", "`DIR` that receives the files")
	return command
}
