//go:build knownbugs

package cli

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestKnownBugN101ChangeByACommandIsLogged(t *testing.T) {
	cluster := startExample(t)
	cluster.Run("record", "set", "audited.example.", "A", "192.0.2.1")
	time.Sleep(time.Second) // The lines of updates are buffered.
	var logs []byte
	for _, process := range cluster.Processes() {
		logs = append(logs, testutil.RequireValue(os.ReadFile(process.Log))...)
	}
	require.Contains(t, string(logs), "audited.example.")
}
