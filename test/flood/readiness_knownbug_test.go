//go:build knownbugs

package flood_test

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The rule applies to every front end, so all would withdraw their routes together. 200 queries a second overload none.
func TestKnownBugN629LookupLimitFailsReadiness(t *testing.T) {
	const probeCount, queriesPerProbe, queryInterval = 10, 200, 5 * time.Millisecond
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}, Arguments: []string{"--set", "limits.exempt_loopback=false"}})
	cluster.Run("rule", "set", "limits.lookups_per_second=1", "--yes")
	server := cluster.Nodes[0]
	connection, err := net.Dial("udp", server.DNS)
	require.NoError(t, err)
	defer connection.Close()
	query, err := new(dns.Msg).SetQuestion("www.example.", dns.TypeA).Pack()
	require.NoError(t, err)
	for range probeCount {
		for range queriesPerProbe {
			_, err = connection.Write(query)
			require.NoError(t, err)
			time.Sleep(queryInterval)
		}
		response, err := http.Get("http://" + server.HTTP + "/readyz")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.NotContains(t, string(body), "overloaded", "N629: /readyz has status %d", response.StatusCode)
	}
}
