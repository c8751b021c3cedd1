package attack

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func requirePrivileges(t *testing.T) {
	t.Helper()
	var capabilities [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0])
	if err != nil || os.Geteuid() != 0 || capabilities[0].Effective&(1<<unix.CAP_SYS_ADMIN) == 0 {
		testutil.SkipOutsideCI(t, "attacks need root with CAP_SYS_ADMIN")
	}
	harness.RequireProgram(t, "nft")
	harness.RequireProgram(t, "ip")
}

func runAttack(t *testing.T, arguments string) *report.Result {
	t.Helper()
	output := harness.Run(t, strings.Fields("bench attack --json - --names 1000 --capacity 1000 --update-rate 20 "+
		"--before 1s --duration 2s --after 0s --attack "+arguments)...)
	result, err := report.DecodeJSON([]byte(output))
	require.NoError(t, err)
	return result
}

func TestRestartTakesTwoDomainsOfTheCoreAndOfEachCell(t *testing.T) {
	requirePrivileges(t)
	result := runAttack(t, "restart-empty --cells 2")
	var restarted []string
	for _, process := range result.Processes {
		if !process.HasCPU {
			restarted = append(restarted, process.Cell+"/"+process.Name)
		}
	}
	require.Equal(t, []string{"/node1", "/node2", "cell1/node6", "cell1/node7", "cell2/node11", "cell2/node12"}, restarted)
	require.Positive(t, result.Attack.LongestRecovery)
	for _, process := range result.Processes {
		if process.HasCPU && process.Cell != "" {
			require.Positive(t, process.Counters[report.CellReadCounter], "reads of %s", process.Name)
		}
	}
}

// An attack that does nothing would make every benchmark pass, so this checks the targets too.
func TestAttacksAffectOnlyTheirTargets(t *testing.T) {
	requirePrivileges(t)
	for _, test := range []struct {
		arguments string
		// minLatency is a lower bound on the median of the lookups that are sent to the targets.
		minLatency report.Milliseconds
	}{
		{"kill", 1000},
		{"kill --dnssec", 1000},
		{"pause --cells 2 --dnssec", 1000},
		{"drop --cells 1", 1000},
		{"pause --cells 1 --scope core --domains 0,1,2,3,4 --updates-until 100ms", 1000},
		{"drop --direction in", 1000},
		{"drop --direction out", 1000},
		// The query, a fragment read, its reply and the response are each delayed.
		{"delay --delay 50ms", 200},
	} {
		t.Run(test.arguments, func(t *testing.T) {
			series := runAttack(t, test.arguments).Summarize().Attack.Series
			if actual := series[SeriesTargets].P50; actual < test.minLatency {
				t.Errorf("median through the targets = %v ms, expected at least %v", actual, test.minLatency)
			}
			if actual := series[report.SeriesLookups]; actual.P50.IsInfinite() || actual.Correct == 0 {
				t.Errorf("lookups through the other servers = %+v, expected answers", actual)
			}
		})
	}
}
