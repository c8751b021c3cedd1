package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/defense"
)

// defenseCoreWait is short, because the catalog of a cell lists the servers as well as that of the core.
const defenseCoreWait = 100 * time.Millisecond

// ConnectForDefense opens a session that supports only NewDefenseClient and GetRuleAuthor. It does not wait for a silent core.
func ConnectForDefense(ctx context.Context, path string) (*Session, error) {
	return openSession(ctx, path, true, defenseCoreWait)
}

// NewDefenseClient returns the client for the top lists and the rules. It needs no quorum, and no server of the core.
func (s *Session) NewDefenseClient() *defense.Client {
	client := defense.NewClient(defense.Cluster{Peer: s.Peer, Routes: s.Routes, GetState: s.Catalog.GetState})
	for _, gateway := range s.File.Gateways {
		client.Gateways = append(client.Gateways, gateway.ID)
	}
	return client
}

// GetRuleAuthor names the session's certificate.
func (s *Session) GetRuleAuthor() string { return "certificate " + s.serial }

// WriteTop writes top for a person.
func WriteTop(output io.Writer, top *defense.Top) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%.0f queries a second over the last minute, at %s of %s\n",
		top.QueriesPerSecond, FormatCount(top.FrontEndCount-len(top.Missing), "front end"), cmp.Or(top.Cell, "the fleet"))
	for index, rows := range [][]defense.TopRow{top.Suffixes, top.Networks, top.Types} {
		var lines []string
		for _, row := range rows {
			lines = append(lines, fmt.Sprintf("%s\t%.1f\t%s", clusterstatus.FormatShare(row.Share), row.QueriesPerSecond, row.Key))
		}
		writeRows(table, "SHARE\tQUERIES/S\t"+[]string{"SUFFIX", "NETWORK", "TYPE"}[index], lines, true)
	}
	writeMissing(table, top.Coverage, "these figures are without them")
	return table.Flush()
}

// WriteRules writes list for a person.
func WriteRules(output io.Writer, list *defense.RuleList) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ID\tRULE\tSCOPE\tEXPIRES IN\tAPPLIED\tMATCHES\tAUTHOR\tCOMMENT")
	for _, status := range list.Rules {
		matches, expiry := fmt.Sprint(status.MatchCount), max(time.Until(status.ExpiresAt), 0).Round(time.Second).String()
		if status.ExpiresAt.IsZero() {
			expiry = "unknown"
		}
		if status.Action == rule.Override {
			matches = "-"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d/%d\t%s\t%s\t%s\n", status.ID, status.Description, cmp.Or(status.Cell, "fleet"),
			expiry, status.AppliedCount, status.FrontEndCount, matches, status.Author, status.Comment)
	}
	writeMissing(table, list.Coverage, "the counts are without them")
	return table.Flush()
}

// WriteRuleChange writes change for a person.
func WriteRuleChange(output io.Writer, change *defense.Change) {
	status := &change.Rule
	fmt.Fprintf(output, "Rule %s: %s, at %d of %s", status.ID, status.Description, change.FrontEndCount-len(change.Missing), FormatCount(change.FrontEndCount, "front end"))
	if !status.IsRemoved {
		fmt.Fprintf(output, " of %s, until %s", cmp.Or(status.Cell, "the fleet"), status.ExpiresAt.Format(time.RFC3339))
	}
	if fmt.Fprintln(output); change.OrdinaryShare != nil {
		fmt.Fprintf(output, "It matches %s of the ordinary queries.\n", clusterstatus.FormatShare(*change.OrdinaryShare))
	}
	writeMissing(output, change.Coverage, "they follow once they reach another")
}

func writeMissing(output io.Writer, coverage defense.Coverage, consequence string) {
	if len(coverage.Missing) == 0 {
		return
	}
	var names []string
	for _, missing := range coverage.Missing[:min(len(coverage.Missing), maxListedRows)] {
		names = append(names, missing.Name)
	}
	if len(names) < len(coverage.Missing) {
		names = append(names, "and others (list them with --json)")
	}
	fmt.Fprintf(output, "\nMissing: %d of %d front ends; %s: %s\nThe first cause: %s\n",
		len(coverage.Missing), coverage.FrontEndCount, consequence, strings.Join(names, ", "), coverage.Missing[0].Error)
}
