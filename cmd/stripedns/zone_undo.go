package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

func newZoneUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undo NAME --from N --to M",
		Short: "Revert the changes between two serials, and keep the later ones",
		Long: `Revert the changes that "zone changes" prints for the same serials.

The command first prints the records that it will remove, with "-", and add, with
"+". It applies them after a confirmation on a terminal, or with --yes.

It keeps an RRset that has changed since, and everything at or below a delegation
that has. Each name, or delegation with its glue, is reverted atomically. After an
interruption, repeat the command.`,
		Example: "  stripedns zone undo --cluster cluster.json example. --from 2027010801 --to 2027010805",
		Args:    cobra.ExactArgs(1),
	}
	from := command.Flags().Uint32("from", 0, "the last serial `N` before the mistake")
	to := command.Flags().Uint32("to", 0, "the last serial `M` that belongs to the mistake")
	isConfirmed := command.Flags().BoolP("yes", "y", false, "apply the changes without a confirmation")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("from"), command.MarkFlagRequired("to")))
	return withServedZone(command, noTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		plan, err := undo.MakePlan(ctx, session.Zones, served, *from, *to)
		if errors.Is(err, changelog.ErrNoHistory) {
			return fmt.Errorf("%w: `stripedns zone changes` lists those that it has", err)
		} else if err != nil {
			return err
		}
		planned, err := printUndoPlan(plan)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("%s and keep %d", admin.FormatCount(len(planned), "RRset"), len(plan.RRsets)-len(planned))
		if !*isConfirmed && (len(planned) == 0 || !isInteractive()) {
			printMessage("nothing has changed: --yes would revert %s", summary)
			return nil
		} else if !*isConfirmed {
			if err := askForConfirmation(ctx, "Revert "+summary+"?"); err != nil {
				return err
			}
		}
		return logChange(command, session, served.Name, "", applyUndoPlan(ctx, session, plan, planned))
	})
}

// printUndoPlan returns the RRsets that are to be reverted.
func printUndoPlan(plan *undo.Plan) (planned []*undo.RRset, err error) {
	output := bufio.NewWriter(os.Stdout)
	for _, rrset := range plan.RRsets {
		if rrset.KeptBecause != "" {
			fmt.Fprintln(output, formatKeptRRset(rrset))
			continue
		}
		planned = append(planned, rrset)
		writeDifference(output, rrset.Removals, rrset.Additions)
	}
	return planned, output.Flush()
}

// writeDifference leaves a failure to output.Flush.
func writeDifference(output *bufio.Writer, removed, added []zone.Record) {
	for side, records := range [][]zone.Record{removed, added} {
		slices.SortFunc(records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
		for index := range records {
			_, _ = output.Write(zonefile.AppendRecord([]byte{"-+"[side]}, &records[index]))
		}
	}
}

func formatKeptRRset(rrset *undo.RRset) string {
	return fmt.Sprintf("; kept %s %s: %s", zone.FormatName(rrset.Name), dns.Type(rrset.Type), rrset.KeptBecause)
}

func applyUndoPlan(ctx context.Context, session *admin.Session, plan *undo.Plan, planned []*undo.RRset) error {
	coordinator, credential, err := session.NewCoordinator()
	if err != nil {
		return err
	}
	defer coordinator.WaitForCleanups()
	err = plan.Apply(ctx, func(ctx context.Context, request update.Request) update.Result {
		request.Credential = credential
		return coordinator.Apply(ctx, request)
	})
	if err != nil {
		return fmt.Errorf("%w; a part may be reverted, so repeat the command", err)
	}
	revertedCount := 0
	for _, rrset := range planned {
		if rrset.KeptBecause == "" {
			revertedCount++
		} else {
			fmt.Println(formatKeptRRset(rrset))
		}
	}
	fmt.Printf("; reverted %s and kept %d\n", admin.FormatCount(revertedCount, "RRset"), len(plan.RRsets)-revertedCount)
	return nil
}
