package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

func newZoneCommand() *cobra.Command {
	return newParentCommand("zone", "Import, export, sign, transfer and delete zones",
		newZoneImportCommand(), newZoneExportCommand(), newZoneDeleteCommand(), newZoneListCommand(), newZoneCheckCommand(),
		newZoneProtectCommand(),
		newZoneSignCommand(), newZoneKeysCommand(), newZoneUnsignCommand(), newZoneRebuildCommand(),
		newZoneStatusCommand(), newZoneChangesCommand(), newZoneUndoCommand(), newZoneRetentionCommand(),
		newZoneNotifyCommand(), newZoneAccessCommand(), newZonePromoteCommand())
}

func newZoneImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [--origin NAME] ZONEFILE",
		Short: "Create a zone from a master file, standard input or a primary server",
		Long: `Create a zone from an RFC 1035 master file, from standard input (ZONEFILE "-"),
or from a primary server by AXFR. The input may be compressed with gzip, zstd,
bzip2 or xz.

The zone becomes visible all at once. Exit code 0 means that every record is
saved and served; after exit code 1 nothing has changed.

While --replace runs, the zone accepts no update. The replacement needs a
confirmation or --force if it deletes more records than --expect-deletions, if
the input seems to end inside a record, or if it is an export that is incomplete
or older than a change of the zone.

--diff makes a served zone equal to the input by ordinary updates, and keeps
its history and the names that other updates change meanwhile. It needs the same
confirmations. After exit code 3, a part is applied: repeat the command with
the --since that it prints.

With --follow the zone stays a secondary of --from-primary: it applies that
server's changes, and accepts no update until "zone promote".`,
		Example: `  stripedns zone import --cluster cluster.json example.zone
  stripedns zone import --cluster cluster.json --replace big.zone.gz
  stripedns zone import --cluster cluster.json --diff --dry-run example.zone
  stripedns zone import --cluster cluster.json --origin example. --from-primary 192.0.2.1 --key-file transfer.key --follow`,
	}
	input := addZoneInput(command)
	mayReplace := command.Flags().Bool("replace", false, "replace the zone if it exists")
	isForced := command.Flags().Bool("force", false, "import even if the input may be truncated or does not validate, or a replacement discards updates")
	isFollowing := command.Flags().Bool("follow", false, "keep following --from-primary as a secondary")
	expectedDeletions := command.Flags().Uint32("expect-deletions", 0,
		"let --replace or --diff delete up to `N` records without a confirmation (default: 1% of the zone, but from 10 to 100)")
	diff := addZoneDiff(command)
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		source, options, err := input.open(arguments)
		if err != nil {
			return err
		}
		if *isFollowing {
			if options.Primary, err = input.makePrimary(ctx); err == nil {
				err = session.TSIGSecrets.PreparePrimary(ctx, options.Primary)
			}
			if err != nil {
				return err
			}
		}
		options.Replace, options.AllowsBogus = *mayReplace, *isForced
		if command.Flags().Changed("expect-deletions") {
			options.ExpectedDeletions = expectedDeletions
		}
		if !*isForced {
			options.AcceptRisk = func(risk error) error { return confirmRisk(ctx, risk) }
		}
		if diff.isEnabled {
			return diff.run(ctx, session, source, options)
		}
		summary, err := session.Zones.Import(ctx, source, options)
		if err := logChange(command, session, cmp.Or(catalog.Name(summary.Apex), catalog.Name(options.Origin)), "", err); err != nil {
			return suggestReplace(err)
		}
		printSummary("imported zone %s: %d records\n", summary)
		return nil
	})
}

func confirmRisk(ctx context.Context, risk error) error {
	if isInteractive() {
		return askForConfirmation(ctx, fmt.Sprintf("warning: %v. Import the zone?", risk))
	}
	if errors.Is(risk, zoneio.ErrLargeReduction) {
		return fmt.Errorf("%w: if it is complete, allow the deletions with --expect-deletions, or use --force to skip every check", risk)
	}
	return fmt.Errorf("%w: use --force to import the zone anyway", risk)
}

func newZoneCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check [--origin NAME] ZONEFILE",
		Short:   "Validate a zone exactly as import does, without a cluster",
		Example: "  stripedns zone check example.zone",
	}
	input := addZoneInput(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		source, options, err := input.open(arguments)
		if err != nil {
			return err
		}
		summary, err := zoneio.Check(command.Context(), source, options)
		if err == nil {
			printSummary("zone %s is valid: %d records\n", summary)
		}
		return err
	}
	return command
}

func printInputWarnings(summary zoneio.Summary) {
	if summary.ClearedTTLCount > 0 {
		printMessage("warning: the TTL of %d records exceeds %d and was set to 0 (RFC 2181, section 8)", summary.ClearedTTLCount, zone.MaxTTL)
	}
	if summary.SignatureError != nil {
		printMessage("warning: %v", summary.SignatureError)
	}
	if summary.AdjustedTTLCount > 0 {
		printMessage("warning: the TTL of %d records was lowered to the lowest TTL of their RRset", summary.AdjustedTTLCount)
	}
}

func printSummary(format string, summary zoneio.Summary) {
	if printInputWarnings(summary); summary.DeletedCount > 0 {
		printMessage("the replacement has deleted at least %s", admin.FormatCount(summary.DeletedCount, "record"))
	}
	fmt.Printf(format, catalog.Name(summary.Apex), summary.RecordCount)
}

func newZoneExportCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:   "export NAME",
		Short: "Write a zone as a master file to standard output",
		Long: `Write a zone as a master file to standard output.

The file holds every update that was acknowledged before the command began, and
no partial update. It has exactly the content of its serial. It is complete only
if the exit code is 0.`,
		Example: "  stripedns zone export --cluster cluster.json example. > example.zone",
		Args:    cobra.ExactArgs(1),
	}, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		name, err := catalog.ParseName(arguments[0])
		if err != nil {
			return err
		}
		defer startScanProgress(session.Zones)()
		return session.Zones.ExportSerial(ctx, []byte(name), os.Stdout)
	})
}

func newZoneDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a zone and all its records",
		Example: "  stripedns zone delete --cluster cluster.json example.",
		Args:    cobra.ExactArgs(1),
	}
	isForced := command.Flags().Bool("force", false, "delete the zone even if it is protected, as a signed one is by default")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Delete zone %s and all its records?", arguments[0])
	}
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		name, err := catalog.ParseName(arguments[0])
		if err != nil {
			return err
		}
		deleteZone := session.Zones.DeleteZone
		if *isForced {
			deleteZone = session.Zones.ForceDeleteZone
		}
		return printOnSuccess(logChange(command, session, name, "", deleteZone(ctx, name)), "deleted zone %s", name)
	})
}

func newZoneListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "list", Short: "Print the names of the served zones", Args: cobra.NoArgs,
		Example: "  stripedns zone list --cluster cluster.json",
	}
	addJSONFlag(command, &isJSON)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		state, err := session.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		names := []string{}
		for _, zone := range state.ListZones() {
			names = append(names, zone.Name.String())
		}
		slices.Sort(names)
		if isJSON {
			return printJSON(names)
		}
		_, err = fmt.Print(strings.Join(append(names, ""), "\n"))
		return err
	})
}

func newLocateCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "locate NAME",
		Short:   "Print the shard and the servers that hold a name",
		Example: "  stripedns locate --cluster cluster.json --json www.example.",
		Args:    cobra.ExactArgs(1),
	}
	addJSONFlag(command, &isJSON)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		name, err := clusterstatus.ParseName(arguments[0])
		if err != nil {
			return err
		}
		location, err := session.Locate(ctx, name)
		if err != nil {
			return err
		}
		if isJSON {
			return printJSON(location)
		}
		verb := "is"
		if location.Exists != nil && !*location.Exists {
			verb = "does not exist. It would be"
		}
		_, err = fmt.Printf("%s %s stored with %s in zone %s, in shard %d on servers %v\n",
			name, verb, location.Stripe, location.Zone, location.Shard, location.Nodes)
		for _, cell := range slices.Sorted(maps.Keys(location.Cells)) {
			fmt.Printf("  in cell %s on servers %v\n", cell, location.Cells[cell])
		}
		return err
	})
}
