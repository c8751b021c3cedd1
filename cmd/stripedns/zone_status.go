package main

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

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
