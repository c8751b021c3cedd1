package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "Add, replace, label, drain, remove and confirm servers while the cluster runs",
		newNodeAddCommand(), newNodeReplaceCommand(), newNodeLabelCommand(), newNodeDrainCommand(), newNodeRemoveCommand(), newNodeConfirmCommand())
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
	flags.StringVar(&member.Name, "name", "", "`NAME` of the process, which its NSID shows")
	flags.StringVar(&member.Site, "site", "", "`SITE` of the process (default: that of the replaced or the newest server of the domain)")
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

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove (SERVERS... | --gateway ID)",
		Short: "Drain servers, running or dead, remove them and revoke their access",
		Long: `Drain servers, running or dead. Then remove all or none of them, and revoke their access.

The command waits until the servers are no witnesses of leases. If "status" reports
no majority of the witnesses, make sure that the servers that it names are off, and
pass them with --stopped. That also accepts the IDs of removed servers.

` + fleetchange.SelectorHelp,
		Example: `  stripedns node remove --cluster cluster.json 3
  stripedns node remove --cluster cluster.json site=paris,draining=true`,
		Args: cobra.MinimumNArgs(1),
	}
	isGateway := command.Flags().Bool("gateway", false, "remove the gateway with this ID")
	isStopped := command.Flags().Bool("stopped", false, "state that the servers have stopped and stay off; one that runs could let a cell return old answers")
	command.MarkFlagsMutuallyExclusive("gateway", "stopped")
	confirm := addConfirmation(command)
	const question = "Remove %s from the cluster, and revoke the access permanently?"
	// The question about one ID needs no connection.
	isSingleID := func(arguments []string) bool {
		return len(arguments) == 1 && strings.Trim(arguments[0], "0123456789") == ""
	}
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		switch {
		case *isGateway && !isSingleID(arguments):
			return fmt.Errorf("--gateway takes one ID, not %q", arguments)
		case *isGateway:
			return confirm(question, "gateway "+arguments[0])
		case isSingleID(arguments):
			return confirm(question, "server "+arguments[0])
		default:
			return nil
		}
	}
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		const message = "removed %s: stop each process and delete its directory"
		if *isGateway {
			id, err := parseID("gateway", arguments[0])
			if err != nil {
				return err
			}
			return printOnSuccess(session.RemoveGateway(ctx, kv.ServerID(id)), message, fmt.Sprint("gateway ", id))
		}
		ids, err := session.CheckRemoval(ctx, arguments, *isStopped)
		if err == nil && !isSingleID(arguments) {
			printMessage("The removal covers %s.", fleetchange.FormatServers(ids))
			err = confirm(question, "them")
		}
		if err != nil {
			return err
		}
		return printOnSuccess(session.RemoveServers(ctx, ids, *isStopped, printDrainProgress), message, fleetchange.FormatServers(ids))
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
