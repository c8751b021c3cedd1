//go:build knownbugs

package cells_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The pause of the second cell holds the write of the next serial, as a distance does, until the core stops. No client changes the apex.
// An outage misses that write if it has committed before the pause.
func TestKnownBugN604SerialKeepsTheApexPendingWithoutTheCore(t *testing.T) {
	const outageCount, serialDelay = 10, 500 * time.Millisecond
	cluster := startCluster(t, 2, 5)
	server, otherCell := cluster.Cells[0][0], cluster.Cells[1]
	for outage := range outageCount {
		cluster.WaitUntilHealthy()
		waitForWitnesses(t, cluster)
		for index := range 5 {
			cluster.Gateways[0].SetRecords(origin, fmt.Sprintf("busy.example. 300 A 192.0.%d.%d", outage, index))
		}
		applyToAll(otherCell, (*harness.Process).Pause)
		time.Sleep(serialDelay)
		applyToAll(cluster.Nodes, (*harness.Process).Pause)
		applyToAll(otherCell, (*harness.Process).Resume)
		var apexErr error
		// An answer for another name, before and after, shows that the cell has its leases.
		if server.CheckAnswer("www.example.", dns.TypeA, "192.0.2.1") == nil {
			if err := server.CheckAnswer(origin, dns.TypeNS, "ns1.example."); server.CheckAnswer("www.example.", dns.TypeA, "192.0.2.1") == nil {
				apexErr = err
			}
		}
		applyToAll(cluster.Nodes, (*harness.Process).Resume)
		require.NoError(t, apexErr, "N604: the cell answers for www.example., but not for the apex, in outage %d", outage+1)
	}
}
