// Package cli tests the stripedns command as an operator uses it, on clusters of real processes.
package cli

import (
	"strings"
	"testing"

	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func startExample(t *testing.T) *harness.Cluster {
	t.Helper()
	return harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
}

// expectFailure checks the exit code, and that the last line of standard error names the cause.
func expectFailure(t *testing.T, result harness.Result, exitCode int, cause string) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(result.Stderr), "\n")
	if last := lines[len(lines)-1]; result.ExitCode != exitCode || !strings.HasPrefix(last, "stripedns: ") || !strings.Contains(last, cause) {
		t.Errorf("exit code %d, stderr %q; expected exit code %d and one error line with %q", result.ExitCode, result.Stderr, exitCode, cause)
	}
}

func expectEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s = %v, expected %v", description, actual, expected)
	}
}

func TestBadInvocations(t *testing.T) {
	t.Setenv("STRIPEDNS_CLUSTER", "")
	directory := t.TempDir()
	for _, test := range []struct {
		arguments []string
		exitCode  int
		cause     string
	}{
		{[]string{"zone", "improt"}, 2, `unknown command "improt"`},
		{[]string{"status"}, 2, `"cluster" not set`},
		{[]string{"server", "--confg", "x"}, 2, "unknown flag"},
		{[]string{"zone", "check"}, 2, "expected one zone file"},
		{[]string{"zone", "check", "--from-primary", "127.0.0.1"}, 2, "needs --origin"},
		{[]string{"zone", "check", "missing.zone"}, 1, "missing.zone: no such file"},
		{[]string{"zone", "check", harness.WriteFile(t, "bad.zone", harness.ExampleZone+"bad A 192.0.2\n")}, 1, "bad.zone: line 9"},
		{[]string{"status", "--cluster", "missing.json"}, 1, "missing.json: no such file"},
		{[]string{"status", "--cluster", harness.WriteFile(t, "empty.json", "{}")}, 1, "not a cluster file"},
		{[]string{"server", "--config", harness.WriteFile(t, "config.toml", "\nport = 53")}, 1, `config.toml: line 2: unknown key "port"`},
		{[]string{"init", harness.WriteFile(t, "inventory.toml", "")}, 1, "expected exactly 5"},
		{[]string{"dev", "--dir", directory, "--nodes", "4"}, 1, "--nodes is 4, expected 5 to 1000"},
		{[]string{"dev", "--dir", directory, "--groups-per-server", "11"}, 1, "--groups-per-server is 11, expected 1 to 10"},
		{[]string{"dev", "--dir", directory, "--nodes", "1001"}, 1, "--nodes is 1001"},
		{[]string{"dev", "--dir", directory, "--base-port", "65530"}, 1, "ports 65530 to 65553"},
		{[]string{"dev", "--dir", directory, "--zone", "missing.zone"}, 1, "missing.zone: no such file"},
		{[]string{"dev", "--dir", directory, "--set", "log.levle=1"}, 1, `unknown key "log.levle"`},
	} {
		expectFailure(t, harness.Execute(t, "", test.arguments...), test.exitCode, test.cause)
	}
}
