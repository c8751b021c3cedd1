package harness

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	// commandTimeout ends a command that hangs.
	commandTimeout = 3 * time.Minute
	// waitTimeout is generous because test packages share the machine's cores.
	waitTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// Result is the outcome of one stripedns command.
type Result struct {
	Stdout, Stderr string
	// ExitCode is -1 if the command did not start or a signal ended it.
	ExitCode int
}

// Execute runs stripedns with stdin as its standard input. Any goroutine may call it.
func Execute(t testing.TB, stdin string, arguments ...string) Result {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, Binary(t), arguments...)
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &stdout, &stderr
	if err := command.Run(); err != nil && command.ProcessState.ExitCode() < 0 {
		stderr.WriteString(err.Error())
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// Run runs stripedns and returns its standard output. The command must succeed.
func Run(t testing.TB, arguments ...string) string {
	t.Helper()
	result := Execute(t, "", arguments...)
	if result.ExitCode != 0 {
		t.Fatalf("stripedns %s: exit code %d: %s", strings.Join(arguments, " "), result.ExitCode, result.Stderr)
	}
	return result.Stdout
}

// WriteFile writes content to a new temporary file called name and returns its path.
func WriteFile(t testing.TB, name, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// WaitUntil polls check until it returns nil, and fails the test with its last error on timeout.
func WaitUntil(t testing.TB, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v waiting until %s: %v", waitTimeout, description, err)
		}
		time.Sleep(pollInterval)
	}
}
