package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func newZoneRetentionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retention NAME",
		Short: "Print or set how long a zone's history keeps its changes",
		Long: `Print or set how long a zone's history keeps its changes.

The servers hold the history in memory, so it also has a size limit. By default
that is four times the largest size that the zone has had, and at least 64 MiB.`,
		Example: "  stripedns zone retention --cluster cluster.json example. --days 30 --max-mib 4096",
		Args:    cobra.ExactArgs(1),
	}
	days := command.Flags().Uint16("days", catalog.DefaultHistoryDays, "keep changes for `N` days")
	maxMiB := command.Flags().Uint32("max-mib", 0, "drop the oldest changes beyond `N` MiB; 0 restores the default")
	return withServedZone(command, shortTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		retention := served.GetSettings().History
		if *days == 0 {
			return errors.New("--days is 0, expected at least 1")
		}
		if command.Flags().Changed("days") {
			retention.Days = *days
		}
		if command.Flags().Changed("max-mib") {
			retention.MaxMiB = *maxMiB
		}
		if retention != served.GetSettings().History {
			if err := session.Catalog.SetHistoryRetention(ctx, served.ID, retention); err != nil {
				return err
			}
		}
		size, limit, err := session.Zones.GetLog().MeasureHistory(ctx, served.ID, retention)
		if err != nil {
			return err
		}
		return newTable(fmt.Sprintf("zone\t%s\ndays\t%d\nsize\t%.1f MiB\nsize limit\t%d MiB",
			served.Name, retention.GetDays(), float64(size)/(1<<20), limit>>20)).Flush()
	})
}
