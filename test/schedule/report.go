package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"
)

// printedLineCount limits the lines that the summary prints from each end of a failed job's log.
const printedLineCount = 40

// printedCauseCount limits the lines that formatCauses returns.
const printedCauseCount = 5

func (r result) formatStatus() string {
	switch {
	case r.err != nil:
		return "FAIL"
	case r.job.skipReason != "":
		return "skip"
	default:
		return "ok"
	}
}

func (r result) formatLine() string {
	detail := fmt.Sprintf("%.1fs\t%.1f of %d cores", r.duration.Seconds(), r.cpuTime.Seconds()/r.duration.Seconds(), r.coreCount)
	if r.job.skipReason != "" {
		detail = r.job.skipReason
	}
	return fmt.Sprintf("%-4s\t%s\t%s", r.formatStatus(), r.job.name, detail)
}

// formatFailure returns the lines that name a failed job, its log and the command that repeats it.
func (r result) formatFailure() string {
	environment := ""
	if os.Getenv("CI") == "true" {
		environment = "CI=true "
	}
	log, _ := os.ReadFile(r.logPath) // The excerpt reports an unreadable log.
	return fmt.Sprintf("FAIL\t%s: %v; its %d cores were saturated for %.0f%% of %.0fs\n%s\tlog: %s\n\trepeat: %sgo run ./test/schedule -run '^%s$'\n",
		r.job.name, r.err, r.coreCount, 100*r.saturation, r.duration.Seconds(), formatCauses(string(log)), r.logPath, environment, r.job.name)
}

// causePattern matches the lines that name a failed test, a failed assertion, a panic or a data race.
var causePattern = regexp.MustCompile(`(?m)^\s*(--- FAIL: |Error Trace:|Error:|Messages:|panic: |fatal error: |WARNING: DATA RACE).*$`)

// formatCauses returns the first causes in log, for a reader who sees only the end of the run's output.
func formatCauses(log string) string {
	var causes strings.Builder
	for _, line := range causePattern.FindAllString(log, printedCauseCount) {
		fmt.Fprintf(&causes, "\t%.200s\n", strings.Join(strings.Fields(line), " "))
	}
	return causes.String()
}

func readLogExcerpt(path string) string {
	log, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	if len(lines) > 2*printedLineCount {
		lines = slices.Replace(lines, printedLineCount, len(lines)-printedLineCount, "...")
	}
	for index, line := range lines {
		lines[index] = fmt.Sprintf("    %.400s", line)
	}
	return strings.Join(lines, "\n")
}

// writeProfile writes a row for each run. The first three columns are those of estimates.tsv.
func (r *runner) writeProfile(path string) error {
	table := []byte("# job\tcores\tseconds\tcpu_seconds\tsaturated_percent\tstart_seconds\tstatus\n")
	for _, run := range r.results {
		table = fmt.Appendf(table, "%s\t%d\t%.0f\t%.1f\t%.0f\t%.0f\t%s\n", run.job.name, run.coreCount, run.duration.Seconds(),
			run.cpuTime.Seconds(), 100*run.saturation, run.start.Seconds(), run.formatStatus())
	}
	return os.WriteFile(path, table, 0o644)
}

// printSummary prints the failures and the totals, and returns an error unless every job has passed or was skipped.
func (r *runner) printSummary(coreCount int, profilePath string) error {
	var excerpts, failures strings.Builder
	var cpuTime time.Duration
	counts, notRunCount := map[string]int{}, 0
	for _, run := range r.results {
		counts[run.formatStatus()]++
		cpuTime += run.cpuTime
		if errors.Is(run.err, errNotRun) {
			notRunCount++
		} else if run.err != nil {
			fmt.Fprintf(&excerpts, "\n--- log of %s\n%s\n", run.job.name, readLogExcerpt(run.logPath))
			failures.WriteString(run.formatFailure())
		}
	}
	if notRunCount > 0 {
		fmt.Fprintf(&failures, "FAIL\t%d jobs did not run, because of a failed build or a signal\n", notRunCount)
	}
	elapsed := time.Since(r.startTime)
	_, err := fmt.Fprintf(r.output, "%s\n%s%v on %d cores, of which %.1f were busy; profile: %s\n%d passed, %d failed, %d skipped\n",
		&excerpts, &failures, elapsed.Round(time.Second), coreCount, cpuTime.Seconds()/elapsed.Seconds(), profilePath, counts["ok"], counts["FAIL"], counts["skip"])
	if counts["FAIL"] > 0 {
		return fmt.Errorf("%d of %d jobs failed", counts["FAIL"], len(r.results))
	}
	return err
}
