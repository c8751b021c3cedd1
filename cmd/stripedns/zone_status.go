package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// sealTimeout is how long `zone changes` waits for the serial of the latest updates.
const sealTimeout = 3 * time.Second

// zoneStatus is the output of `zone status`. It holds no secret.
type zoneStatus struct {
	Name        string               `json:"name"`
	Role        string               `json:"role"`
	Serial      uint32               `json:"serial"`
	Primaries   []netip.AddrPort     `json:"primaries,omitempty"`
	RefreshedAt time.Time            `json:"refreshed_at,omitzero"`
	Failure     string               `json:"failure,omitempty"`
	IsExpired   bool                 `json:"expired"`
	IsProtected bool                 `json:"protected"`
	Notify      catalog.NotifyList   `json:"notify,omitzero"`
	Access      catalog.AddressLists `json:"access,omitzero"`
}

func newZoneStatusCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "status NAME", Short: "Print a zone's serial, its primary and secondaries, and its address lists", Args: cobra.ExactArgs(1),
		Example: "  stripedns zone status --cluster cluster.json example.",
	}
	addJSONFlag(command, &isJSON)
	return withServedZone(command, shortTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		soa, err := session.Zones.ReadSOA(ctx, served)
		if err != nil {
			return err
		}
		settings := served.GetSettings()
		status := zoneStatus{
			Name: served.Name.String(), Role: "primary", Serial: soa.GetSerial(time.Now().Unix()),
			IsExpired: served.IsExpired, IsProtected: served.IsProtected(), Notify: settings.Notify, Access: settings.Access,
		}
		if served.IsSecondary() {
			stored, err := secondary.ReadStatus(ctx, session.Zones, served)
			if err != nil {
				return err
			}
			status.Role, status.Primaries = "secondary", settings.Primary.Addresses
			status.RefreshedAt, status.Failure = stored.RefreshedAt.UTC(), stored.Failure
		}
		if isJSON {
			return printJSON(status)
		}
		return status.print()
	})
}

func (s *zoneStatus) print() error {
	table := newTable(fmt.Sprintf("zone\t%s\nrole\t%s\nserial\t%d", s.Name, s.Role, s.Serial))
	if len(s.Primaries) > 0 {
		fmt.Fprintf(table, "primaries\t%s\nexpired\t%t\n", formatList(s.Primaries, ""), s.IsExpired)
	}
	if !s.RefreshedAt.IsZero() {
		fmt.Fprintf(table, "last refresh\t%s\n", s.RefreshedAt.Format(time.RFC3339))
	}
	if s.Failure != "" {
		fmt.Fprintf(table, "last failure\t%s\n", strings.ReplaceAll(s.Failure, "\n", "; "))
	}
	fmt.Fprintf(table, "protected from deletion\t%t\n", s.IsProtected)
	fmt.Fprintf(table, "notify\t%s\n", formatList(s.Notify.Addresses, "none"))
	fmt.Fprintf(table, "signed transfers from\t%s\n", formatList(s.Access.Transfer, "anywhere"))
	fmt.Fprintf(table, "unsigned transfers from\t%s\n", formatList(s.Access.UnsignedTransfer, "nowhere"))
	fmt.Fprintf(table, "signed updates from\t%s\n", formatList(s.Access.Update, "anywhere"))
	return table.Flush()
}

func formatList[T fmt.Stringer](values []T, ifEmpty string) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = value.String()
	}
	return cmp.Or(strings.Join(texts, " "), ifEmpty)
}

func newZoneChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes NAME",
		Short: "Print what changed in a zone between two serials, and when",
		Long: `Print what changed in a zone between two serials, and when.

Each step from one serial to the next starts with a comment, which is followed
by the removed records with "-" and the added ones with "+". The history begins
when the zone was last imported, and drops its oldest steps as "zone retention"
sets.`,
		Example: "  stripedns zone changes --cluster cluster.json example. --from 2027010801",
		Args:    cobra.ExactArgs(1),
	}
	from := command.Flags().Uint32("from", 0, "start at serial `N` (default: the oldest that is kept)")
	to := command.Flags().Uint32("to", 0, "end at serial `N` (default: the present one)")
	return withServedZone(command, noTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		log := session.Zones.GetLog()
		if err := log.WaitUntilSealed(ctx, served.ID, sealTimeout); errors.Is(err, changelog.ErrNotSealed) {
			printMessage("warning: %v", err)
		} else if err != nil {
			return err
		}
		soa, err := session.Zones.ReadSOA(ctx, served)
		if err != nil {
			return err
		}
		if !command.Flags().Changed("to") {
			to = nil
		}
		if !command.Flags().Changed("from") {
			from = nil
		} else if *from == *cmp.Or(to, new(soa.GetSerial(0))) {
			return nil
		}
		history, err := log.OpenHistory(ctx, served, from, to)
		if errors.Is(err, changelog.ErrNoHistory) {
			return fmt.Errorf("%w: run the command without --from and --to to see those that it has", err)
		} else if err != nil {
			return err
		}
		return printHistory(ctx, history)
	})
}

func printHistory(ctx context.Context, history *changelog.History) error {
	output := bufio.NewWriter(os.Stdout)
	err := history.Visit(ctx, func(delta *changelog.Delta) error {
		fmt.Fprintf(output, "; serial %d to %d at %s\n", delta.Removed[0].GetSerial(), delta.Added[0].GetSerial(),
			delta.Time.UTC().Format("2006-01-02T15:04:05.000Z"))
		// The comment says all about an SOA record of which only the serial has changed.
		if zone.SumHashes(delta.Removed[:1]) == zone.SumHashes(delta.Added[:1]) {
			delta.Removed, delta.Added = delta.Removed[1:], delta.Added[1:]
		}
		writeDifference(output, delta.Removed, delta.Added)
		return nil
	})
	return cmp.Or(err, output.Flush())
}
