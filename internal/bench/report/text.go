package report

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// maxListLength bounds the groups and processes that the text lists. JSON has them all.
const maxListLength = 8

// FormatText returns the summary as tables.
func (r *Result) FormatText() string {
	summary := r.Summarize()
	var text bytes.Buffer
	if r.Title != "" {
		fmt.Fprintln(&text, r.Title)
	}
	r.writeSeries(&text, "whole run", summary.Series)
	if updates, found := summary.Series[SeriesUpdates]; found {
		fmt.Fprintf(&text, "updates: %.3f%% acknowledged, longest pause %v ms\n", updates.CorrectPercent, updates.LongestPause)
	}
	if r.Unanswered != (Unanswered{}) {
		fmt.Fprintln(&text, r.Unanswered)
	}
	writeUsage(&text, "servers", summary.Usage, len(r.Processes))
	fmt.Fprintf(&text, "generator: %.1f CPU-s, longest send delay %v ms, %d drops in its own queues\n",
		r.Generator.CPUSeconds, ConvertDuration(r.Generator.MaxSendDelay), r.Generator.DropCount)
	fmt.Fprintf(&text, "answers: %d signatures verified; %d of %d referrals lack their sibling glue\n",
		r.Generator.VerifiedSignatureCount, r.Generator.MissingGlueCount, r.Generator.SiblingReferralCount)
	if summary.Attack != nil {
		r.writeAttack(&text, summary.Attack)
	}
	for _, example := range r.WrongExamples {
		fmt.Fprintln(&text, "WRONG:", example)
	}
	return text.String()
}

func (r *Result) writeSeries(w io.Writer, heading string, summaries map[string]SeriesSummary) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintf(table, "%s\tscheduled\tcorrect/s\t%% in 200 ms\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tworst-second p99\tfailed\tlost\twrong\t\n", heading)
	for _, series := range r.Series {
		if s, found := summaries[series.Name]; found {
			fmt.Fprintf(table, "%s\t%d\t%.0f\t%.2f\t%v\t%v\t%v\t%v\t%v\t%d\t%d\t%d\t\n", series.Name,
				s.Scheduled, s.CorrectPerSecond, s.TimelyPercent, s.P50, s.P99, s.P999, s.MaxCorrect, s.WorstSecondP99, s.Failed, s.Lost, s.Wrong)
		}
	}
	_ = table.Flush() // w is a buffer.
}

func writeUsage(w io.Writer, heading string, usage UsageSummary, processCount int) {
	if usage.CPUProcessCount > 0 {
		fmt.Fprintf(w, "%s: %.0f lookups per CPU-s, %.1f CPU-s, PSS %.0f MiB (%d of %d processes)\n", heading,
			usage.LookupsPerCPUSecond, usage.CPUSeconds, float64(usage.PSSBytes)/(1<<20), usage.CPUProcessCount, processCount)
	}
	if cells := usage.Cells; cells != nil {
		fmt.Fprintf(w, "%s: %.2f%% of the cells' reads met a pending key; their largest server has a PSS of %.0f MiB\n",
			heading, cells.PendingPercent, float64(cells.MaxPSSBytes)/(1<<20))
	}
	if usage.MetricsProcessCount > 0 {
		fmt.Fprintf(w, "%s: %.2f fragment reads per lookup, %.0f parity decodes (%d of %d processes)\n", heading,
			usage.ReadsPerLookup, usage.ParityDecodes, usage.MetricsProcessCount, processCount)
		fmt.Fprintf(w, "  quorum reads started per second: %s\n", formatHighest(usage.QuorumReadsPerSecond, "%.0f"))
		fmt.Fprintf(w, "  reads served per second: %s\n", formatHighest(usage.ServedReadsPerSecond, "%.0f"))
		fmt.Fprintf(w, "  requests shed: %s\n", formatHighest(usage.ShedRequests, "%.0f"))
	}
}

// formatHighest lists the processes with the highest values.
func formatHighest(values map[string]float64, format string) string {
	if len(values) == 0 {
		return "none"
	}
	names := slices.SortedFunc(maps.Keys(values), func(a, b string) int {
		return cmp.Or(cmp.Compare(values[b], values[a]), cmp.Compare(a, b))
	})
	var parts []string
	for _, name := range names[:min(len(names), maxListLength)] {
		parts = append(parts, name+" "+fmt.Sprintf(format, values[name]))
	}
	if len(names) > maxListLength {
		parts = append(parts, fmt.Sprintf("and %d lower", len(names)-maxListLength))
	}
	return strings.Join(parts, ", ")
}

func (r *Result) writeAttack(w io.Writer, summary *AttackSummary) {
	attack := r.Attack
	fmt.Fprintf(w, "\nattack from %v to %v in %d rounds, first on servers %v\n", attack.Rounds[0].From.Round(time.Millisecond),
		attack.Rounds[len(attack.Rounds)-1].To.Round(time.Millisecond), len(attack.Rounds), attack.Rounds[0].Targets)
	r.writeSeries(w, "under attack", summary.Series)
	writeUsage(w, "before", summary.Before, len(attack.Before.Processes))
	writeUsage(w, "steady attack", summary.Steady, len(attack.Steady.Processes))
	ratios := map[string]float64{}
	for name, rate := range summary.Steady.ServedReadsPerSecond {
		ratios[name] = divideOrZero(rate, summary.Before.ServedReadsPerSecond[name])
	}
	fmt.Fprintf(w, "  reads served, relative to before: %s\n", formatHighest(ratios, "%.2fx"))
	fmt.Fprintf(w, "longest fsync outside the cluster: %v ms\n", ConvertDuration(attack.LongestSync))
	if attack.LongestRecovery > 0 {
		fmt.Fprintf(w, "healthy again %v after the restart\n", attack.LongestRecovery.Round(time.Millisecond))
	}
	for _, flood := range attack.Floods {
		fmt.Fprintln(w, flood)
	}
	fmt.Fprintf(w, "groups with the highest p99, of %d:\n", len(summary.Groups))
	for _, group := range summary.Groups[:min(len(summary.Groups), maxListLength)] {
		fmt.Fprintf(w, "  %v: %d attacked, %d lookups, p99 %v ms, %.3f%% correct\n",
			group.Servers, group.AttackedCount, group.Lookups.Scheduled, group.Lookups.P99, group.Lookups.CorrectPercent)
	}
}

// String returns the flood's rate and drop share.
func (f Flood) String() string {
	sentCount := float64(f.SentCount)
	text := fmt.Sprintf("%s flood of %s: %.0f per second, %.1f%% dropped at the socket", f.Kind, f.Address,
		divideOrZero(sentCount, f.Seconds), divideOrZero(100*float64(f.DropCount), sentCount))
	if f.HasQueries {
		text += fmt.Sprintf(", %.1f%% unanswered", 100-divideOrZero(100*float64(f.ResponseCount), sentCount))
	}
	return text
}
