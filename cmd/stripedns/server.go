package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/daemon"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newServerCommand() *cobra.Command {
	var options daemon.Options
	command := withProcess(&cobra.Command{
		Use:   "server --config FILE",
		Short: "Run a server: store fragments, answer queries for every name, accept updates",
		Long: `Run a server: store fragments, answer queries for every name, accept updates.

A server whose data_dir is empty or older than its disk marker rebuilds itself
from its peers. SIGTERM or SIGINT makes /readyz fail, and stops the server after
drain_delay. SIGHUP reloads the configuration.`,
		Example: "  stripedns server --config /var/lib/stripedns/node1/config.toml",
	}, config.RoleServer, &options)
	command.Flags().BoolVar(&options.Stale, "stale", false, "treat data_dir as outdated; pass it once after restoring the whole machine from a snapshot")
	return command
}

func newGatewayCommand() *cobra.Command {
	return withProcess(&cobra.Command{
		Use:     "gateway --config FILE",
		Short:   "Run a gateway: the DNS and HTTP front end of a server, with no stored records",
		Example: "  stripedns gateway --config /var/lib/stripedns/gateway1/config.toml",
	}, config.RoleGateway, &daemon.Options{})
}

// withProcess adds --config to command, and makes it run a process in the given role.
func withProcess(command *cobra.Command, role config.Role, options *daemon.Options) *cobra.Command {
	path := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Hangups = daemon.CatchHangups()
		loaded, _, err := provision.LoadProcess(*path)
		if err != nil {
			return err
		}
		if loaded.Role != role {
			return fmt.Errorf("%s configures a %s: run it with `stripedns %[2]s`", *path, loaded.Role)
		}
		options.ConfigPath = *path
		return daemon.Run(command.Context(), loaded, *options)
	}
	return command
}

func addConfigFlag(command *cobra.Command) *string {
	command.Args = cobra.NoArgs
	path := command.Flags().String("config", "", "TOML configuration `FILE`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return path
}

func newConfigCommand() *cobra.Command {
	check := &cobra.Command{
		Use:     "check --config FILE",
		Short:   "Validate a configuration and the files that it names, and start nothing",
		Example: "  stripedns config check --config node1/config.toml",
	}
	path := addConfigFlag(check)
	isPrinted := check.Flags().Bool("print", false, "print the value of every key, including defaults")
	check.RunE = func(command *cobra.Command, _ []string) error {
		loaded, credentials, err := provision.LoadProcess(*path)
		if err != nil {
			return err
		}
		if *isPrinted {
			return loaded.Encode(command.OutOrStdout())
		}
		fmt.Printf("%s is valid: %s %d, certificate %s expires on %s\n",
			*path, loaded.Role, loaded.ID, credentials.Identity().Serial, credentials.ExpiresAt().Format(time.DateOnly))
		return nil
	}
	return newParentCommand("config", "Validate the configuration of a server or gateway", check)
}
