package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

const (
	primaryQueryTimeout = 3 * time.Second
	// catchUpTimeout is how long a promotion waits for the expected serial.
	catchUpTimeout      = 10 * time.Second
	catchUpPollInterval = 100 * time.Millisecond
)

// servedZoneFunc is the body of a command whose first argument names a served zone. rest holds the other arguments.
type servedZoneFunc func(ctx context.Context, session *admin.Session, served *catalog.Zone, rest []string) error

func withServedZone(command *cobra.Command, timeout time.Duration, run servedZoneFunc) *cobra.Command {
	return withSession(command, timeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		name, err := catalog.ParseName(arguments[0])
		if err != nil {
			return err
		}
		state, err := session.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		if served := state.FindZone(name); served != nil {
			return session.Zones.RunOnZone(ctx, served, func() error { return run(ctx, session, served, arguments[1:]) })
		}
		return fmt.Errorf("zone %s %w", name, catalog.ErrNotFound)
	})
}

// resolveAddresses returns the addresses of each HOST[:PORT], IPv4 first. The cluster stores those, so
// that it never depends on a resolver.
func resolveAddresses(ctx context.Context, texts ...string) (all []netip.AddrPort, err error) {
	for _, text := range texts {
		host, portText := xfrclient.SplitAddress(text)
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 {
			return nil, fmt.Errorf("address %q: the port must be a number from 1 to 65535", text)
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
		if err != nil {
			return nil, fmt.Errorf("address %q: %w", text, err)
		}
		slices.SortFunc(addresses, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) })
		for _, address := range addresses {
			if resolved := netip.AddrPortFrom(address.Unmap(), uint16(port)); !slices.Contains(all, resolved) {
				all = append(all, resolved)
			}
		}
	}
	return all, nil
}

func newZoneNotifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "notify NAME HOST[:PORT]...",
		Short: "Set the secondaries that get NOTIFY for a zone",
		Long: `Set the secondaries that get NOTIFY when the zone's serial changes. The list
replaces the previous one, and each secondary is notified at once.`,
		Example: `  stripedns zone notify --cluster cluster.json example. 192.0.2.53 [2001:db8::53]:5353
  stripedns zone notify --cluster cluster.json example. --none`,
	}
	keyName := command.Flags().String("key", "", "sign the messages with the TSIG key `NAME`")
	isEmpty := command.Flags().Bool("none", false, "notify no secondary")
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) == 0 || *isEmpty != (len(arguments) == 1) {
			return errors.New("expected a zone, and either addresses or --none")
		}
		return nil
	}
	return withServedZone(command, shortTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, rest []string) error {
		addresses, err := resolveAddresses(ctx, rest...)
		if err != nil {
			return err
		}
		list := catalog.NotifyList{Addresses: addresses}
		if *keyName != "" {
			name, err := catalog.ParseName(*keyName)
			if list.KeyName = name.String(); err != nil || session.Catalog.GetState().FindCredential(access.TSIGKey, list.KeyName) == nil {
				return fmt.Errorf("TSIG key %s %w", *keyName, catalog.ErrNotFound)
			}
		}
		err = session.Catalog.SetNotifyList(ctx, served.ID, list)
		return printOnSuccess(err, "zone %s notifies: %s", served.Name, formatList(list.Addresses, "none"))
	})
}

func newZoneAccessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "access NAME",
		Short: "Set the networks from which a zone may be transferred and updated",
		Long: `Set the networks from which a zone may be transferred, and updated by RFC 2136.

Each flag replaces one list. A value is an address or a network, or several
separated by commas. An empty value restores the default: a key is required,
and may be used from anywhere.`,
		Example: `  stripedns zone access --cluster cluster.json example. --transfer-from 192.0.2.0/24 --update-from 198.51.100.7
  stripedns zone access --cluster cluster.json example. --update-from ""`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringSlice("transfer-from", nil, "accept transfers with a TSIG key only from `NETWORKS`")
	flags.StringSlice("update-from", nil, "accept RFC 2136 updates only from `NETWORKS`")
	flags.StringSlice("unsigned-transfer-from", nil, "also accept transfers without a key from `NETWORKS`")
	command.MarkFlagsOneRequired("transfer-from", "update-from", "unsigned-transfer-from")
	return withServedZone(command, shortTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		var change catalog.AddressListChange
		for flag, list := range map[string]**[]netip.Prefix{
			"transfer-from": &change.Transfer, "update-from": &change.Update, "unsigned-transfer-from": &change.UnsignedTransfer,
		} {
			if texts, _ := flags.GetStringSlice(flag); flags.Changed(flag) {
				networks, err := parseNetworks(texts)
				if err != nil {
					return fmt.Errorf("--%s: %w", flag, err)
				}
				*list = &networks
			}
		}
		return printOnSuccess(session.Catalog.ChangeAddressLists(ctx, served.ID, change), "changed the address lists of zone %s", served.Name)
	})
}

func parseNetworks(texts []string) (networks []netip.Prefix, err error) {
	for _, text := range texts {
		text = strings.TrimSpace(text)
		network, err := netip.ParsePrefix(text)
		if address, addressErr := netip.ParseAddr(text); addressErr == nil {
			network, err = address.Unmap().Prefix(address.Unmap().BitLen())
		}
		if err != nil || network != network.Masked() {
			return nil, fmt.Errorf("%q is neither an address nor a network such as 192.0.2.0/24", text)
		}
		networks = append(networks, network)
	}
	return networks, nil
}

func newZonePromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote NAME",
		Short: "Make a secondary zone stop following its primary and accept updates",
		Long: `Make a secondary zone stop following its primary and accept updates.

Stop the changes at the primary first. The zone is promoted only when it has the
serial of --serial, or else the one that the primary has now. If the primary
does not answer, --serial is required.`,
		Example: "  stripedns zone promote --cluster cluster.json example. --serial 2027010805",
		Args:    cobra.ExactArgs(1),
	}
	serial := command.Flags().Uint32("serial", 0, "promote only at serial `N`")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Stop following the primary of zone %s?", arguments[0])
	}
	return withServedZone(command, shortTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		if !served.IsSecondary() {
			return fmt.Errorf("zone %s is not a secondary", served.Name)
		}
		expected := *serial
		if !command.Flags().Changed("serial") {
			var err error
			if expected, err = queryNewestSerial(ctx, session, served); err != nil {
				return fmt.Errorf("no primary answers, so the zone may lack its last changes; "+
					"to promote it as it is, pass --serial with the serial from `stripedns zone status`: %w", err)
			}
		}
		waitForSerial(ctx, session, served.Name, expected)
		actual, err := secondary.Promote(ctx, session.Zones, served.Name, expected)
		if err == nil && served.Layout.Chain != nil {
			printMessage("warning: nobody renews the zone's signatures, and it accepts no update, " +
				"until `stripedns zone sign --key` gives the cluster its keys")
		}
		return printOnSuccess(err, "promoted zone %s at serial %d", served.Name, actual)
	})
}

// queryNewestSerial returns the newest serial of the primaries that answer.
func queryNewestSerial(ctx context.Context, session *admin.Session, served *catalog.Zone) (uint32, error) {
	var newest *uint32
	var failures []error
	primary := served.GetSettings().Primary
	for _, address := range primary.Addresses {
		server, err := secondary.NewServer(ctx, session.TSIGSecrets, primary, address)
		if err != nil {
			return 0, err
		}
		queryContext, cancel := context.WithTimeout(ctx, primaryQueryTimeout)
		serial, err := server.QuerySerial(queryContext, served.Layout.Apex)
		if cancel(); err != nil {
			failures = append(failures, fmt.Errorf("primary %s: %w", address, err))
		} else if newest == nil || zone.IsSerialNewer(serial, *newest) {
			newest = &serial
		}
	}
	if newest == nil {
		return 0, errors.Join(failures...)
	}
	return *newest, nil
}

// waitForSerial asks for a refresh, and waits a while until the zone has at least serial.
func waitForSerial(ctx context.Context, session *admin.Session, name catalog.Name, serial uint32) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	relay := secondary.NewRelay(session.Routes)
	relay.Add(name)
	go relay.Run(ctx)
	for ; ctx.Err() == nil; _ = timeutil.Sleep(ctx, catchUpPollInterval) {
		if state, err := session.Catalog.Refresh(ctx); err == nil && state.FindZone(name) != nil {
			if soa, err := session.Zones.ReadSOA(ctx, state.FindZone(name)); err == nil && !zone.IsSerialNewer(serial, soa.GetSerial(0)) {
				return
			}
		}
	}
}
