package cli

import (
	"os"
	"os/exec"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestDiffThatCannotPrintExitsWithOneOnlyIfNothingHasChanged(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + "$GENERATE 1-20 n$ A 192.0.2.1\n"}})
	path := harness.WriteFile(t, "example.zone", harness.ExampleZone+"new A 192.0.2.9\n")
	expectFailure(t, cluster.Execute("zone", "import", "--diff", path), 1, "--expect-deletions")
	fullDisk, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer fullDisk.Close()
	for _, expected := range []int{3, 1} {
		command := exec.CommandContext(t.Context(), harness.Binary(t), "zone", "import", "--cluster", cluster.Path(), "--diff", "--expect-deletions", "20", path)
		command.Stdout = fullDisk
		require.Error(t, command.Run())
		require.Equal(t, expected, command.ProcessState.ExitCode())
		cluster.Nodes[0].ExpectAnswer("new.example.", dns.TypeA, "192.0.2.9")
	}
}
