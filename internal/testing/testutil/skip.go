package testutil

import (
	"os"
	"testing"
)

// IsCI reports whether the environment has CI=true, which requires every test to run.
func IsCI() bool { return os.Getenv("CI") == "true" }

// SkipOutsideCI ends a test that lacks a program or a privilege. It fails the test if IsCI, and skips it otherwise.
func SkipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if IsCI() {
		t.Fatalf("%s, and CI=true requires this test", reason)
	}
	t.Skip(reason)
}
