package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// zoneInput holds the flags that say where `zone import` and `zone check` read a zone.
type zoneInput struct {
	origin, keyFile           string
	tlsName, tlsAuthorityFile string
	primaries                 []string
	isQuiet                   bool
}

func addZoneInput(command *cobra.Command) *zoneInput {
	input := &zoneInput{}
	flags := command.Flags()
	flags.StringVar(&input.origin, "origin", "", "`NAME` of the zone and first $ORIGIN (default: the owner of the SOA record)")
	flags.StringArrayVar(&input.primaries, "from-primary", nil, "read the zone --origin by AXFR from `HOST[:PORT]`; repeat it to add fallbacks")
	flags.StringVar(&input.keyFile, "key-file", "", "sign the AXFR with the BIND key statement in `FILE`")
	flags.StringVar(&input.tlsName, "tls-name", "", "transfer over TLS from a primary whose certificate has this `NAME`; its port defaults to 853")
	flags.StringVar(&input.tlsAuthorityFile, "tls-ca", "", "trust the PEM certificates in `FILE` instead of the system's")
	flags.BoolVarP(&input.isQuiet, "quiet", "q", false, "print no progress")
	command.Args = input.checkArguments
	return input
}

func (i *zoneInput) checkArguments(_ *cobra.Command, arguments []string) error {
	switch {
	case i.primaries == nil && len(arguments) != 1:
		return errors.New(`expected one zone file, "-" for standard input, or --from-primary`)
	case i.primaries == nil && i.keyFile != "":
		return errors.New("--key-file needs --from-primary")
	case i.primaries == nil && i.tlsName != "":
		return errors.New("--tls-name needs --from-primary")
	case i.tlsName == "" && i.tlsAuthorityFile != "":
		return errors.New("--tls-ca needs --tls-name")
	case i.primaries != nil && (len(arguments) != 0 || i.origin == ""):
		return errors.New("--from-primary needs --origin and takes no zone file")
	}
	return nil
}

func (i *zoneInput) open(arguments []string) (source zoneio.Source, options zoneio.Options, err error) {
	if !i.isQuiet {
		options.Progress = printProgress
	}
	if i.origin != "" {
		if options.Origin, err = zone.ParseName(i.origin); err != nil {
			return nil, options, err
		}
	}
	switch {
	case i.primaries != nil:
		var server xfrclient.Server
		server, err = i.loadPrimary()
		var servers []xfrclient.Server
		for _, server.Address = range i.listPrimaries() {
			servers = append(servers, server)
		}
		source = zoneio.FromPrimary(servers...)
	case arguments[0] == "-":
		source = zoneio.FromReader(os.Stdin)
	default:
		source = zoneio.FromFile(arguments[0])
	}
	return skipOutOfZone(source), options, err
}

// skipOutOfZone makes source skip the records outside the zone, such as the glue in old files, with a warning.
func skipOutOfZone(source zoneio.Source) zoneio.Source {
	const maxListedCount = 10
	return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		var skippedCount atomic.Int64
		options.OnOutOfZone = func(name []byte) {
			if skippedCount.Add(1) <= maxListedCount {
				printMessage("warning: skipped a record of %s, which is outside the zone", zone.FormatName(name))
			}
		}
		content, err := source(ctx, options)
		if unlistedCount := skippedCount.Load() - maxListedCount; unlistedCount > 0 {
			printMessage("warning: skipped %d more records outside the zone", unlistedCount)
		}
		return content, err
	}
}

// listPrimaries returns the addresses of --from-primary, with the default port of TLS where it applies.
func (i *zoneInput) listPrimaries() []string {
	addresses := slices.Clone(i.primaries)
	for index, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil && i.tlsName != "" {
			host, _ := xfrclient.SplitAddress(address)
			addresses[index] = net.JoinHostPort(host, "853")
		}
	}
	return addresses
}

// loadPrimary returns what all primaries have in common, without an address.
func (i *zoneInput) loadPrimary() (server xfrclient.Server, err error) {
	server = xfrclient.Server{TLSName: i.tlsName}
	if i.tlsAuthorityFile != "" {
		server.TLSAuthorities, err = os.ReadFile(i.tlsAuthorityFile)
	}
	if err != nil || i.keyFile == "" {
		return server, err
	}
	key, err := config.LoadKeyFile(i.keyFile)
	if err != nil {
		return server, err
	}
	name, nameErr := catalog.ParseName(key.Name)
	server.KeyName, server.Algorithm = name.String(), strings.ToLower(key.Algorithm)
	server.Secret, err = key.DecodeSecret()
	return server, cmp.Or(nameErr, err)
}

// makePrimary returns the server that --follow stores.
func (i *zoneInput) makePrimary(ctx context.Context) (*catalog.Primary, error) {
	if i.primaries == nil {
		return nil, errors.New("--follow needs --from-primary")
	}
	server, err := i.loadPrimary()
	addresses, resolveErr := resolveAddresses(ctx, i.listPrimaries()...)
	if err = cmp.Or(err, resolveErr); err != nil {
		return nil, err
	}
	return &catalog.Primary{
		Addresses: addresses, KeyName: server.KeyName, Algorithm: server.Algorithm, Secret: server.Secret,
		TLSName: server.TLSName, TLSAuthorities: server.TLSAuthorities,
	}, nil
}

func printProgress(progress zoneio.Progress) { printMessage("%s", formatProgress(progress)) }

func formatProgress(progress zoneio.Progress) string {
	switch {
	case progress.RestartCause != nil:
		return fmt.Sprintf("starting again: %v", progress.RestartCause)
	case progress.StripeCount > 0:
		return fmt.Sprintf("storing: %d of %d names (%d%%)", progress.LoadedStripes, progress.StripeCount, 100*progress.LoadedStripes/progress.StripeCount)
	case progress.SignedRecords > 0:
		return fmt.Sprintf("signing: %d records", progress.SignedRecords)
	case progress.CheckedRecords > 0:
		return fmt.Sprintf("checking: %d records", progress.CheckedRecords)
	case progress.ScannedRecords > 0:
		return fmt.Sprintf("reading: %d records", progress.ScannedRecords)
	default:
		return fmt.Sprintf("reading: %d MiB", progress.ParsedBytes>>20)
	}
}
