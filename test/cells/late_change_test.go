package cells_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestChangesThatWaitedInAPausedServerAreRefused(t *testing.T) {
	const (
		zonePath = "/api/v1/servers/localhost/zones/example."
		patch    = `{"rrsets": [{"name": "www.example.", "type": "A", "ttl": 300, "changetype": "REPLACE", "records": [{"content": "192.0.2.66"}]}]}`
	)
	cluster := startCluster(t, 1, 5)
	paused := []*harness.Process{cluster.Cells[0][0], cluster.Gateways[0]}
	applyToAll(paused, (*harness.Process).Pause)
	var connections []net.Conn
	for _, process := range paused {
		for method, body := range map[string]string{http.MethodPatch: patch, http.MethodDelete: ""} {
			conn, err := net.Dial("tcp", process.HTTP)
			require.NoError(t, err)
			defer conn.Close()
			_, err = fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: a\r\nX-API-Key: %s\r\nContent-Length: %d\r\n\r\n%s", method, zonePath, cluster.File.APIToken, len(body), body)
			require.NoError(t, err)
			connections = append(connections, conn)
		}
	}
	time.Sleep(5500 * time.Millisecond) // The deadline is 5 s.
	cluster.Nodes[0].SetRecords(origin, "www.example. 300 A 192.0.2.7")
	applyToAll(paused, (*harness.Process).Resume)
	for _, conn := range connections {
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	}
	cluster.Nodes[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")
}
