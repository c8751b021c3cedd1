package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/bench/plot"
	"github.com/stripedns/stripedns/internal/bench/report"
)

const (
	// maxListLength bounds each list of machines or problems.
	maxListLength = 3
	// phasesFileName holds one line for each phase of the load: its seconds, then its name.
	phasesFileName = "phases"
)

func newReportCommand() *cobra.Command {
	var isBrief bool
	command := &cobra.Command{
		Use:   "report DIRECTORY",
		Short: "Print the tables of a run as Markdown",
		Long: `Print the tables of a run as Markdown.

DIRECTORY has one subdirectory for each machine, a copy of its output directory. It receives the merged result, the plot and the
counters of each step, summed over the core and the cells. The exit status is not 0 if an answer was wrong, or if a machine's files are missing.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return writeReport(command.OutOrStdout(), arguments[0], isBrief)
		},
	}
	command.Flags().BoolVar(&isBrief, "brief", false, "omit the section of each step")
	return command
}

func writeReport(w io.Writer, directory string, isBrief bool) error {
	labels, labelsErr := listLabels(directory)
	entries, entriesErr := os.ReadDir(directory)
	if err := cmp.Or(entriesErr, labelsErr); err != nil {
		return err
	}
	var machineDirectories []string
	for _, entry := range entries {
		if entry.IsDir() {
			machineDirectories = append(machineDirectories, filepath.Join(directory, entry.Name()))
		}
	}
	var steps []*step
	for _, label := range labels {
		steps = append(steps, loadStep(machineDirectories, label))
	}
	fmt.Fprint(w, "Each step counts from the end of its first quarter, where an attack begins. Latencies are in ms.\n",
		"The failed and acknowledged shares are those of the whole step if these are worse, and wrong answers always count.\n\n")
	writeSummary(w, steps)
	errs := []error{writePhases(w, machineDirectories)}
	for _, s := range steps {
		if len(s.problems) > 0 {
			errs = append(errs, fmt.Errorf("%s lacks %d files: %s", s.label, len(s.problems), strings.Join(truncateList(s.problems), "; ")))
		}
		if s.result == nil {
			continue
		}
		if !isBrief {
			writeBreakdown(w, s)
		}
		errs = append(errs, wrapError(s.label, errors.Join(s.result.CheckAnswers(), saveStep(filepath.Join(directory, s.label), s))))
	}
	return errors.Join(errs...)
}

func truncateList[T any](list []T) []T { return list[:min(len(list), maxListLength)] }

func saveStep(prefix string, s *step) error {
	s.result.Title = s.label
	content, err := s.result.EncodeJSON()
	counters, text := sumCounters(s.machines), []byte("counter all core cells\n")
	core, cells := sumCounters(filterMachines(s.machines, isInCore)), sumCounters(filterMachines(s.machines, isInCell))
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		text = fmt.Appendf(text, "%s %.0f %.0f %.0f\n", name, counters[name], core[name], cells[name])
	}
	return errors.Join(err, os.WriteFile(prefix+".json", content, 0o644), os.WriteFile(prefix+".counters", text, 0o644), plot.SaveTimeline(prefix+".png", s.result))
}

func writeRow(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }

func writeHeading(w io.Writer, cells ...string) {
	writeRow(w, cells...)
	writeRow(w, slices.Repeat([]string{"---"}, len(cells))...)
}

// formatNumber returns nothing for NaN, which stands for a figure that does not apply.
func formatNumber[T ~float64](value T, digitCount int, unit string) string {
	switch {
	case math.IsNaN(float64(value)):
		return ""
	case math.IsInf(float64(value), 1):
		return "inf"
	}
	return strconv.FormatFloat(float64(value), 'f', digitCount, 64) + unit
}

// formatSpread returns the median, the 90th percentile and the maximum of getValue over items.
func formatSpread[T any](items []T, digitCount int, getValue func(T) float64) string {
	var values []float64
	for _, item := range items {
		values = append(values, getValue(item))
	}
	if slices.Sort(values); len(values) == 0 {
		return ""
	}
	var parts []string
	for _, percent := range []int{50, 90, 100} {
		parts = append(parts, formatNumber(values[(len(values)*percent+99)/100-1], digitCount, ""))
	}
	return strings.Join(parts, " / ")
}

func writePhases(w io.Writer, machineDirectories []string) error {
	durations := map[string][]float64{}
	for _, directory := range machineDirectories {
		content, _ := os.ReadFile(filepath.Join(directory, phasesFileName)) // A copy need not include the load.
		for line := range strings.Lines(string(content)) {
			text, name, _ := strings.Cut(strings.TrimSpace(line), " ")
			seconds, err := strconv.ParseFloat(text, 64)
			if err != nil {
				return fmt.Errorf("%s in %s: %w", phasesFileName, directory, err)
			}
			durations[name] = append(durations[name], seconds)
		}
	}
	if len(durations) == 0 {
		return nil
	}
	fmt.Fprintln(w)
	writeHeading(w, "Phase", "Machines", "Seconds until half / 90% / all had finished")
	for _, name := range slices.SortedFunc(maps.Keys(durations), func(a, b string) int {
		return cmp.Or(cmp.Compare(slices.Max(durations[a]), slices.Max(durations[b])), cmp.Compare(a, b))
	}) {
		writeRow(w, name, strconv.Itoa(len(durations[name])), formatSpread(durations[name], 0, func(seconds float64) float64 { return seconds }))
	}
	return nil
}

func writeSummary(w io.Writer, steps []*step) {
	writeHeading(w, "Step", "Lookups/s", "Failed", "Wrong", "p50", "p99", "Worst second", "p99 / limit", "Pending reads",
		"Updates acknowledged", "Update p50 / p99", "CPU withheld", "Largest cell server, MB")
	for _, s := range steps {
		_, name, _ := strings.Cut(s.label, "-")
		if len(s.problems) > 0 {
			name += fmt.Sprintf(" (**%d files missing**)", len(s.problems))
		}
		if s.result == nil {
			writeRow(w, name)
			continue
		}
		lookups, updates := summarizeFromOnset(s.result, report.SeriesLookups), summarizeFromOnset(s.result, report.SeriesUpdates)
		ratio, counters := math.NaN(), sumCounters(s.machines)
		if limit := findLimit(steps, s); limit != nil && !s.isLimit() {
			ratio = float64(lookups.P99 / summarizeFromOnset(limit.result, report.SeriesLookups).P99)
		}
		var updateLatency, memory string
		if updates.Scheduled > 0 {
			updateLatency = formatNumber(updates.P50, 0, "") + " / " + formatNumber(updates.P99, 0, "")
		}
		if servers := listServers(filterMachines(s.machines, isInCell)); len(servers) > 0 {
			memory = formatNumber(getResidentMegabytes(slices.MaxFunc(servers, func(a, b serverMemory) int { return cmp.Compare(a.ResidentBytes, b.ResidentBytes) })), 0, "")
		}
		writeRow(w, name, formatNumber(float64(lookups.Scheduled)/(s.result.Duration-getOnset(s.result.Duration)).Seconds(), 0, ""),
			formatNumber(100-getCorrectPercent(s.result, report.SeriesLookups), 4, "%"), fmt.Sprint(s.result.CountWrongAnswers()),
			formatNumber(lookups.P50, 1, ""), formatNumber(lookups.P99, 1, ""), formatNumber(lookups.WorstSecondP99, 1, ""), formatNumber(ratio, 1, ""),
			formatNumber(100*counters[report.PendingReadCounter]/counters[report.CellReadCounter], 2, "%"),
			formatNumber(getCorrectPercent(s.result, report.SeriesUpdates), 3, "%"), updateLatency,
			formatNumber(sumUsage(s.machines).getWithheldPercent(), 1, "%"), memory)
	}
}

// getCorrectPercent also considers the whole step, because an attack can fail the requests that were sent just before it.
// It returns NaN if the series has no request after the onset.
func getCorrectPercent(result *report.Result, seriesName string) float64 {
	attacked := summarizeFromOnset(result, seriesName)
	return min(100*float64(attacked.Correct)/float64(attacked.Scheduled), result.FindSeries(seriesName).Summarize().CorrectPercent)
}

func listServers(machines []machine) (servers []serverMemory) {
	for _, m := range machines {
		servers = append(servers, m.Servers...)
	}
	return servers
}

func getResidentMegabytes(server serverMemory) float64 { return float64(server.ResidentBytes) / 1e6 }
