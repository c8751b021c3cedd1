package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
	"github.com/stripedns/stripedns/internal/ops/reconcile"
)

// zoneDiff holds the flags of `zone import --diff`.
type zoneDiff struct {
	command             *cobra.Command
	isEnabled, isDryRun bool
	since               uint32
}

func addZoneDiff(command *cobra.Command) *zoneDiff {
	d, flags := &zoneDiff{command: command}, command.Flags()
	flags.BoolVar(&d.isEnabled, "diff", false, "apply only the difference to the served zone, as ordinary updates")
	flags.BoolVar(&d.isDryRun, "dry-run", false, "with --diff, print the difference and change nothing")
	flags.Uint32Var(&d.since, "since", 0, "with --diff, keep the names that have changed after serial `N` (default: that of an export, or the present one)")
	command.MarkFlagsMutuallyExclusive("diff", "replace")
	command.MarkFlagsMutuallyExclusive("diff", "follow")
	command.PreRunE = func(*cobra.Command, []string) error {
		if !d.isEnabled && (d.isDryRun || flags.Changed("since")) {
			return errors.New("--dry-run and --since need --diff")
		}
		return nil
	}
	return d
}

func (d *zoneDiff) run(ctx context.Context, session *admin.Session, source zoneio.Source, importOptions zoneio.Options) error {
	options := reconcile.Options{Options: importOptions}
	if d.command.Flags().Changed("since") {
		options.Since = &d.since
	}
	var updater *reconcile.Updater
	if !d.isDryRun {
		coordinator, credential, err := session.NewCoordinator()
		if err != nil {
			return err
		}
		defer coordinator.WaitForCleanups()
		updater = &reconcile.Updater{Coordinator: coordinator, Credential: credential}
	} else if options.AcceptRisk != nil {
		options.AcceptRisk = func(risk error) error {
			printMessage("warning: %v; without --dry-run, this needs a confirmation or --force", risk)
			return nil
		}
	}
	plan, err := reconcile.MakePlan(ctx, session.Zones, source, options)
	if err != nil {
		return err
	}
	defer plan.Close()
	printInputWarnings(plan.Input)
	output := bufio.NewWriter(os.Stdout)
	summary, err := plan.Apply(ctx, updater, func(change *reconcile.Change) (err error) {
		switch difference := changefeed.NewDifference(change.Removed, change.Added); change.Outcome {
		case reconcile.Planned:
			_, err = output.Write(difference.AppendText(nil))
		case reconcile.Kept, reconcile.Refused:
			_, err = fmt.Fprintf(output, "; %s %s: %s\n", change.Outcome, difference.Name, change.Reason)
		case reconcile.Applied:
		}
		return err
	})
	verbs, apex := [2]string{"removed", "added"}, catalog.Name(plan.Input.Apex)
	if d.isDryRun {
		verbs = [2]string{"would remove", "add"}
	}
	fmt.Fprintf(output, "; zone %s: %s %s and %s %d; %d kept, %d refused\n",
		apex, verbs[0], admin.FormatCount(summary.RemovedCount, "record"), verbs[1], summary.AddedCount, summary.KeptCount, summary.RefusedCount)
	if outputErr := output.Flush(); err == nil && outputErr != nil {
		// Only a repetition can list the kept names again.
		if err = outputErr; !d.isDryRun && summary.RemovedCount+summary.AddedCount > 0 {
			err = fmt.Errorf("%w; %w", err, reconcile.ErrIncomplete)
		}
	}
	if errors.Is(err, reconcile.ErrIncomplete) {
		if errors.Is(err, context.Canceled) {
			err = fmt.Errorf("interrupted; %w", reconcile.ErrIncomplete)
		}
		err = fmt.Errorf("%w: repeat the command with --since %d", err, plan.Since)
	}
	if d.isDryRun {
		return err
	}
	return logChange(d.command, session, apex, "", err)
}
