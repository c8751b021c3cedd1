package testutil

import (
	"os"
	"strconv"
	"strings"
	"testing"
)

// RequireSocketFilterMemory calls SkipOutsideCI if the kernel limits socket filters to less than packaging/sysctl allows.
func RequireSocketFilterMemory(t testing.TB) {
	t.Helper()
	text, _ := os.ReadFile("/proc/sys/net/core/optmem_max") // An error gives a limit of 0.
	if limit, _ := strconv.Atoi(strings.TrimSpace(string(text))); limit < 128<<10 {
		SkipOutsideCI(t, "the sysctl net.core.optmem_max is below 131072")
	}
}
