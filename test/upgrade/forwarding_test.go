package upgrade

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

func TestForwardingWorksBetweenThisBuildAndTheRelease(t *testing.T) {
	t.Parallel()
	// The export has several parts.
	const zonePath, hostCount = "/api/v1/servers/localhost/zones/example.", 5000
	zone := harness.ExampleZone + fmt.Sprintf("$GENERATE 1-%d host$ TXT generated\n", hostCount)
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format4), GatewayCount: 2, CellCount: 1, Zones: []string{zone}})
	var operator admin.Secret
	require.NoError(t, json.Unmarshal([]byte(runRelease(t, cluster, "token", "create", "operator", "--operator", "--json")), &operator))
	expectStatus := func(process *harness.Process, expected int, token, method, path, body string) string {
		request, err := http.NewRequest(method, "http://"+process.HTTP+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("X-API-Key", token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expected, response.StatusCode, "%s %s: %.300s", method, path, content)
		return string(content)
	}
	changeCount := 0
	checkForwarding := func(cellServer, gateway *harness.Process) {
		changeCount++
		address := fmt.Sprint("192.0.2.", 100+changeCount)
		cellServer.SetRecords("example.", "updated.example. 300 A "+address)
		expectStatus(cellServer, http.StatusNoContent, cluster.File.APIToken, http.MethodPatch, zonePath,
			`{"rrsets": [{"name": "patched.example.", "type": "A", "ttl": 300, "changetype": "REPLACE", "records": [{"content": "`+address+`"}]}]}`)
		cluster.Nodes[0].ExpectAnswer("updated.example.", dns.TypeA, address)
		cluster.Nodes[0].ExpectAnswer("patched.example.", dns.TypeA, address)
		export := expectStatus(cellServer, http.StatusOK, cluster.File.APIToken, http.MethodGet, zonePath+"/export", "")
		require.Equal(t, hostCount, strings.Count(export, "generated"))
		// Only a server of the core parses the body.
		require.Contains(t, expectStatus(gateway, http.StatusUnprocessableEntity, operator.Token, http.MethodPost, "/api/v1/cluster/changes", `{"typo": 1}`), "typo")
	}
	upgrade := func(processes ...*harness.Process) {
		for _, process := range processes {
			restartWith(process, harness.Binary(t))
			cluster.WaitUntilHealthy()
		}
	}
	cell := cluster.Cells[0]
	upgrade(cell[0], cluster.Gateways[0])
	checkForwarding(cell[0], cluster.Gateways[0])
	upgrade(cluster.Nodes...)
	checkForwarding(cell[0], cluster.Gateways[0])
	checkForwarding(cell[1], cluster.Gateways[1])
}
