package cells_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// A version from any server must be a valid condition at any other.
func TestCellsAndTheCoreShowTheSameVersions(t *testing.T) {
	const zonePath = "/api/v1/servers/localhost/zones/example."
	cluster := startCluster(t, 2, 5)
	servers := []*harness.Process{cluster.Cells[0][0], cluster.Nodes[0], cluster.Cells[1][0], cluster.Gateways[0]}
	readVersion := func(server *harness.Process) string {
		code, body := sendRequest(cluster, server, http.MethodGet, zonePath+"?rrset_name=www.example.", "")
		require.Equal(t, http.StatusOK, code, body)
		return decodeJSON[struct{ Version string }](t, body).Version
	}
	for index, writer := range servers {
		previous := readVersion(servers[(index+1)%len(servers)])
		for attempt, expected := range []int{http.StatusNoContent, http.StatusPreconditionFailed} {
			code, body := sendRequest(cluster, writer, http.MethodPatch, zonePath, fmt.Sprintf(`{"rrsets": [{"name": "www.example.", "type": "A",
				"ttl": 300, "changetype": "REPLACE", "if_version": %q, "records": [{"content": "192.0.%d.%d"}]}]}`, previous, attempt, index))
			require.Equal(t, expected, code, body)
		}
		current := readVersion(writer)
		require.NotEqual(t, previous, current)
		for _, reader := range servers {
			require.Equal(t, current, readVersion(reader))
		}
	}
}
