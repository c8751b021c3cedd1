//go:build promises

package fault_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/test/fault/machine"
	"github.com/stripedns/stripedns/test/harness"
	"github.com/stripedns/stripedns/test/harness/binaries"
)

const (
	reportFileName = "report.json"
	// campaignTimeout is added to the duration.
	campaignTimeout  = 15 * time.Minute
	coresPerCampaign = 2
	// syncDelay gives a power loss the time to fall between a write and its sync.
	syncDelay = 4 * time.Millisecond
)

var (
	durationFlag = flag.Duration("duration", 2*time.Minute, "time for which each campaign starts further faults")
	seedFlag     = flag.Uint64("seed", 1, "seed of the faults and the requests")
	outputFlag   = flag.String("output", "", "directory of the logs and the histories")
	onlyFlag     = flag.String("only", "", "regular expression that selects campaigns or planted violations by name")
	campaignFlag = flag.String("campaign", "", "for TestRunCampaign: name of the campaign")
	plantedFlag  = flag.String("planted", "", "for TestRunCampaign: name of the planted violation")
)

type campaignResult struct {
	campaignReport
	name string
	// err is set if the campaign has a violation, or is inconclusive.
	err error
}

// buildWithClocks builds a binary that follows a machine.Clock, and has the further patches.
func buildWithClocks(t *testing.T, patches ...binaries.Patch) string {
	path, root := filepath.Join(t.TempDir(), "stripedns"), harness.ModuleRoot(t)
	goRoot := strings.TrimSpace(harness.RunProgram(t, "", "go", "env", "GOROOT"))
	require.NoError(t, binaries.WriteOverlay(root, path+".overlay", slices.Concat(machine.ListClockPatches(goRoot), binaries.ListSyncDelayPatches(syncDelay), patches)))
	command, err := binaries.PrepareBuild(root, path, 0, "-overlay", path+".overlay")
	require.NoError(t, err)
	harness.RunProgram(t, "", "go", slices.Concat([]string{"-C", root}, command[1:])...)
	return path
}

// runCampaign runs TestRunCampaign in new namespaces, with its output in the directory called name.
func runCampaign(t *testing.T, name, binary string, duration time.Duration, arguments ...string) (result campaignResult) {
	directory, start := filepath.Join(*outputFlag, name), time.Now()
	result.name = name
	if result.err = os.Mkdir(directory, 0o700); result.err != nil {
		return result
	}
	ctx, cancel := context.WithTimeout(t.Context(), duration+campaignTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, os.Args[0], append(arguments, "-test.v", "-test.run=^TestRunCampaign$", "-output", directory, "-duration", duration.String())...)
	temporaryDirectory := t.TempDir()
	command.Env = append(os.Environ(), binaries.PathVariable+"="+binary, fmt.Sprintf("%s=%d", seedVariable, *seedFlag),
		"TMPDIR="+temporaryDirectory, "RUNTIME_DIRECTORY="+temporaryDirectory, "CI=true")
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS, Setsid: true, Pdeathsig: syscall.SIGKILL}
	output, runErr := command.CombinedOutput()
	_ = os.WriteFile(filepath.Join(directory, "test.log"), output, 0o600) // The report below fails in the same cases.
	content, err := os.ReadFile(filepath.Join(directory, reportFileName))
	if err == nil {
		err = json.Unmarshal(content, &result.campaignReport)
	}
	if result.err = runErr; runErr == nil {
		result.err = err
	}
	fmt.Printf("%s: %s after %v; see %s\n", name, result.getVerdict(slices.Collect(maps.Keys(result.Violations))...), time.Since(start).Round(time.Second), directory)
	return result
}

func (r *campaignResult) getVerdict(promises ...promise) string {
	switch {
	case slices.ContainsFunc(promises, func(checked promise) bool { return len(r.Violations[checked]) > 0 }):
		return "VIOLATED"
	case r.err != nil:
		return "INCONCLUSIVE"
	default:
		return "holds"
	}
}

func newCampaignGroup() *errgroup.Group {
	group := new(errgroup.Group)
	group.SetLimit(max(runtime.NumCPU()/coresPerCampaign, 1))
	return group
}

// TestCheckPromises runs the campaigns, and writes the table of the promises to result.md.
func TestCheckPromises(t *testing.T) {
	if *outputFlag == "" {
		t.Skip("benchmarks/promises.sh runs this test")
	}
	binary, group := buildWithClocks(t), newCampaignGroup()
	selected := slices.DeleteFunc(slices.Clone(campaigns), func(c campaign) bool { return !regexp.MustCompile(*onlyFlag).MatchString(c.name) })
	require.NotEmpty(t, selected, "campaigns that match -only")
	results := make([]campaignResult, len(selected))
	for index, c := range selected {
		if c.measuresLatency {
			_ = group.Wait()
		}
		group.Go(func() error {
			results[index] = runCampaign(t, c.name, binary, *durationFlag, "-campaign", c.name)
			return nil
		})
	}
	_ = group.Wait()
	for _, result := range results {
		if result.err != nil {
			t.Errorf("%s: %v", result.name, result.err)
		}
		for broken, violations := range result.Violations {
			t.Errorf("%s: %s: %s", result.name, broken, violations[0])
		}
	}
	require.NoError(t, os.WriteFile(filepath.Join(*outputFlag, "result.md"), []byte(formatTotals(results)+formatPromises(t, results)), 0o600))
}

func formatTotals(results []campaignResult) string {
	totals := map[string]int{}
	for _, result := range results {
		for kind, count := range result.Faults {
			totals["fault: "+kind] += count
		}
		for kind, count := range result.Events {
			totals["effect: "+string(kind)] += count
		}
		for kind, count := range result.Totals {
			totals[kind] += count
		}
	}
	var text strings.Builder
	for _, key := range slices.Sorted(maps.Keys(totals)) {
		fmt.Fprintf(&text, "%9d %s\n", totals[key], key)
	}
	return text.String()
}

// formatPromises counts, for each promise, the faults of the campaigns that have operations for it.
func formatPromises(t *testing.T, results []campaignResult) string {
	text := "\n| Promise | How checked | Operations | Faults | Result |\n| --- | --- | --- | --- | --- |\n"
	for _, row := range promiseMethods {
		var operationCount, faultCount int
		var verdicts []string
		for _, result := range results {
			if verdict := result.getVerdict(row.promise); verdict == "VIOLATED" || verdict != "holds" && len(result.Violations) == 0 {
				verdicts = append(verdicts, verdict+" in "+result.name)
			} else if row.promise == latencyPromise && result.WorstLatency > 0 {
				verdicts = append(verdicts, fmt.Sprintf("holds: the worst p99 is %v", result.WorstLatency.Round(time.Millisecond)))
			}
			if count := result.OperationCounts[row.promise]; count > 0 {
				operationCount += count
				for _, count := range result.Faults {
					faultCount += count
				}
			}
		}
		if operationCount == 0 {
			if verdicts = append(verdicts, "not checked"); *onlyFlag == "" {
				t.Errorf("no operation has checked %q", row.promise)
			}
		} else if len(verdicts) == 0 {
			verdicts = []string{"holds"}
		}
		text += fmt.Sprintf("| %s | %s | %d | %d | %s |\n", row.promise, row.method, operationCount, faultCount, strings.Join(verdicts, "; "))
	}
	return text
}
