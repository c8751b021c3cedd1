package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "Add, replace, drain, remove and confirm servers while the cluster runs",
		newNodeAddCommand(), newNodeReplaceCommand(), newNodeDrainCommand(), newNodeRemoveCommand(), newNodeConfirmCommand())
}

// additionFlags holds the flags that `node add` and `node replace` share.
type additionFlags struct {
	provision.Addition
	dns, settings   []string
	acceptsDataLoss bool
}

func addAdditionFlags(command *cobra.Command) *additionFlags {
	addition := &additionFlags{Addition: provision.Addition{Role: config.RoleServer, Config: config.Default()}}
	flags, member := command.Flags(), &addition.Member
	flags.TextVar(&member.Address, "address", netip.Addr{}, fmt.Sprintf("`IP` of the machine, with the ports %d (DNS), %d (HTTP) and %d (peer)",
		provision.DefaultDNSPort, provision.DefaultHTTPPort, provision.DefaultPeerPort))
	flags.StringArrayVar(&addition.dns, "dns", nil, "DNS listen address `IP:PORT`; repeatable")
	flags.TextVar(&member.HTTP, "http", netip.AddrPort{}, "HTTP listen address `IP:PORT`")
	flags.TextVar(&member.Peer, "peer", netip.AddrPort{}, "peer listen address `IP:PORT`")
	flags.StringVar(&addition.ParentDirectory, "dir", "", "`DIR` that receives the new directory (default: that of cluster.json)")
	flags.StringArrayVar(&addition.settings, "set", nil, "configuration `KEY=VALUE` in TOML; repeatable")
	return addition
}

// applyClusterSettings gives the configuration of a new process the settings that all processes share.
func applyClusterSettings(template *config.Config, session *admin.Session) error {
	if err := template.ApplyInventorySettings(session.File.Settings); err != nil {
		return fmt.Errorf(`%s: field "settings": %w`, session.Path, err)
	}
	return nil
}

func (f *additionFlags) run(ctx context.Context, session *admin.Session) error {
	for _, text := range f.dns {
		address, err := netip.ParseAddrPort(text)
		if err != nil {
			return fmt.Errorf("--dns %s: %w", text, err)
		}
		f.Member.DNS = append(f.Member.DNS, address)
	}
	if err := applyClusterSettings(&f.Config, session); err != nil {
		return err
	}
	if err := f.Config.ApplySettings(f.settings); err != nil {
		return err
	}
	if f.ParentDirectory == "" {
		f.ParentDirectory = filepath.Dir(session.Path)
	}
	addNode := session.AddNode
	if f.acceptsDataLoss {
		addNode = func(ctx context.Context, addition provision.Addition) (kv.ServerID, string, error) {
			return session.ReplaceGoneServer(ctx, addition, os.Stderr)
		}
	}
	id, directory, err := addNode(ctx, f.Addition)
	if err != nil {
		return err
	}
	fmt.Printf("added %s %d: %s\n", f.Role, id, directory)
	printMessage("Move that directory to its machine and run `stripedns %s` on its %s.", f.Role, provision.ConfigFileName)
	return nil
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add --address IP (--failure-domain NAME | --gateway)",
		Short: "Create the files of a new server or gateway",
		Long: `Create the files of a new server or gateway.

Once a new server runs, it takes its share of the shards from the other servers
of its failure domain.`,
		Example: `  stripedns node add --cluster cluster.json --address 192.0.2.6 --failure-domain paris
  stripedns node add --cluster cluster.json --address 192.0.2.101 --gateway`,
		Args: cobra.NoArgs,
	}
	addition := addAdditionFlags(command)
	command.Flags().StringVar(&addition.Member.FailureDomain, "failure-domain", "", "`NAME` of one of the 5 failure domains")
	command.Flags().StringVar(&addition.Cell, "cell", "", "`NAME` of the cell that gets the server, instead of the core")
	isGateway := command.Flags().Bool("gateway", false, "add a gateway")
	command.Flags().BoolVar(&addition.IsSigner, "signer", false, "give the server the signing secret, so that it holds DNSSEC keys")
	command.MarkFlagsOneRequired("failure-domain", "gateway")
	command.MarkFlagsMutuallyExclusive("signer", "gateway", "cell")
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		if *isGateway {
			addition.Role = config.RoleGateway
		}
		return addition.run(ctx, session)
	})
}

func newNodeReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace ID --address IP",
		Short: "Create the files of a new server that takes over the shards of server ID",
		Long: `Create the files of a new server that takes over the shards of server ID, which
may be dead. Start the new server, then run "node remove ID".

A server that has only lost its disk needs no command: restart it with an empty
data_dir.

If the metadata group is lost for good, pass --accept-data-loss, start the new
servers, and then run "shard recover --gone" with the same cluster.json.`,
		Example: "  stripedns node replace --cluster cluster.json 3 --address 192.0.2.7",
		Args:    cobra.ExactArgs(1),
	}
	addition := addAdditionFlags(command)
	command.Flags().BoolVar(&addition.acceptsDataLoss, "accept-data-loss", false,
		"without a quorum of the metadata group, continue from the cached catalog and lose any later change")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, _ []string) error {
		if !addition.acceptsDataLoss {
			return nil
		}
		return confirm("Give up the lost members of the metadata group, and the changes of the catalog that only they hold?")
	}
	return withServerID(command, shortTimeout, func(ctx context.Context, session *admin.Session, id kv.ServerID) error {
		addition.Replaces = id
		err := addition.run(ctx, session)
		if err == nil && addition.acceptsDataLoss {
			printMessage("Then: stripedns shard recover --cluster %s --gone IDS, with %d among the IDS", session.Path, id)
		} else if err == nil {
			printMessage("Then: stripedns node remove --cluster %s %d", session.Path, id)
		}
		return err
	})
}

func newNodeDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain ID",
		Short: "Move every shard off a server, and wait until that is done",
		Long: `Move every shard off a server, to others of its failure domain, and wait until
that is done. The drain continues if the command is interrupted.`,
		Example: "  stripedns node drain --cluster cluster.json 3",
		Args:    cobra.ExactArgs(1),
	}
	isCanceled := command.Flags().Bool("cancel", false, "end the drain, so that the server takes shards again")
	return withServerID(command, noTimeout, func(ctx context.Context, session *admin.Session, id kv.ServerID) error {
		if *isCanceled {
			return printOnSuccess(session.Catalog.SetDraining(ctx, id, false), "server %d takes shards again", id)
		}
		return printOnSuccess(session.DrainServer(ctx, id, printDrainProgress), "drained server %d", id)
	})
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "remove [--gateway] ID",
		Short:   "Drain a server, running or dead, remove it and revoke its access",
		Example: "  stripedns node remove --cluster cluster.json 3",
		Args:    cobra.ExactArgs(1),
	}
	isGateway := command.Flags().Bool("gateway", false, "remove the gateway with this ID")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		role := config.RoleServer
		if *isGateway {
			role = config.RoleGateway
		}
		return confirm("Remove %s %s from the cluster, and revoke its access permanently?", role, arguments[0])
	}
	return withServerID(command, noTimeout, func(ctx context.Context, session *admin.Session, id kv.ServerID) error {
		const message = "removed %s %d: stop its process and delete its directory"
		if *isGateway {
			return printOnSuccess(session.RemoveGateway(ctx, id), message, config.RoleGateway, id)
		}
		return printOnSuccess(session.RemoveServer(ctx, id, printDrainProgress), message, config.RoleServer, id)
	})
}

// withServerID is withSession for a command whose argument is the ID of a server.
func withServerID(command *cobra.Command, defaultTimeout time.Duration, run func(context.Context, *admin.Session, kv.ServerID) error) *cobra.Command {
	return withSession(command, defaultTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		id, err := parseID("server", arguments[0])
		if err != nil {
			return err
		}
		if id == 0 {
			return errors.New("server IDs start at 1")
		}
		return run(ctx, session, kv.ServerID(id))
	})
}

func printDrainProgress(shardCount int) {
	printMessage("draining: %s left", admin.FormatCount(shardCount, "shard"))
}
