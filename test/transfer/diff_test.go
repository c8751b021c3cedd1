package transfer_test

import (
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// formatDelegations returns a zone in which the first changedCount of 2,000 delegations differ from those of changedCount 0.
func formatDelegations(changedCount int) string {
	text := []byte(harness.ExampleZone)
	for index := range 2000 {
		switch {
		case index >= changedCount:
			text = fmt.Appendf(text, "d%d NS ns.d%[1]d\nns.d%[1]d A 192.0.2.1\n", index)
		case index%30 == 0:
		case index%2 == 0:
			text = fmt.Appendf(text, "d%d NS ns.test.\nd%[1]d DS 1 13 2 %064[1]d\n", index)
		default:
			text = fmt.Appendf(text, "d%d NS ns.d%[1]d\nns.d%[1]d A 192.0.2.2\nnew%[1]d NS ns.test.\n", index)
		}
	}
	return string(text)
}

func TestDiffRefusesNoUpdateAndKnotFollowsByIXFR(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{formatDelegations(0)}})
	cluster.Run("zone", "sign", "example.", "--denial", "nsec3-opt-out")
	secondary := newPeer(t, "knotd", cluster.File.TSIG).start(t, cluster, knotSecondary)
	cluster.Run("zone", "notify", "example.", secondary.address)
	since := fmt.Sprint(waitUntilEqual(t, cluster, secondary).serial)

	var isDone atomic.Bool
	var writer sync.WaitGroup
	var acknowledged []string
	writer.Go(func() {
		for index := 0; !isDone.Load(); index++ {
			name := fmt.Sprintf("live%d.example.", index)
			response, err := cluster.Nodes[index%5].TryUpdate(harness.NewReplacement(t, "example.", name+" 60 NS ns.test."))
			// A slow host can fail an update, but only a pause of the zone refuses one.
			if err == nil && response.Rcode != dns.RcodeServerFailure && assert.Equal(t, dns.RcodeSuccess, response.Rcode) {
				acknowledged = append(acknowledged, name+"\t60\tin\tns\tns.test.")
			}
		}
	})
	stopWriter := sync.OnceFunc(func() {
		isDone.Store(true)
		writer.Wait()
	})
	defer stopWriter()

	// The first run is killed once it has applied something, unless it ends before.
	arguments := []string{"zone", "import", "--diff", "--force", "--since", since, harness.WriteFile(t, "new.zone", formatDelegations(300))}
	first := exec.CommandContext(t.Context(), harness.Binary(t), append(arguments, "--cluster", cluster.Path())...)
	require.NoError(t, first.Start())
	cluster.Nodes[0].WaitUntilAnswer("d10.example.", dns.TypeDS, fmt.Sprintf("1 13 2 %064d", 10))
	_, _ = first.Process.Kill(), first.Wait()
	require.Contains(t, cluster.Run(arguments...), "kept, 0 refused")
	stopWriter()

	cluster.Gateways[0].SetRecords("example.", "live.example. 60 NS ns.test.")
	require.Contains(t, cluster.Run(append(arguments, "--dry-run")...), "would remove 0 records and add 0;")
	lines := waitUntilEqual(t, cluster, secondary).lines
	require.NotEmpty(t, acknowledged)
	require.Subset(t, lines, append(acknowledged, "new299.example.\t300\tin\tns\tns.test."))
	require.NotContains(t, strings.Join(lines, "\n"), "d270.example.")
	require.EqualValues(t, 1, cluster.Gateways[0].ReadMetric("stripedns_dns_full_transfers_total"), "full transfers")
}
