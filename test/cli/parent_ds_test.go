package cli

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestCommandsKeepTheTrustOfAServedParent(t *testing.T) {
	const child = "co.example."
	const childZone = child + " 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 300\n" + child + " 300 NS ns.invalid.\n"
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + child + " 300 NS ns.invalid.\n", childZone}})
	cluster.Run("zone", "sign", "example.")
	cluster.Gateways[0].SetRecords("example.", cluster.Run("zone", "sign", child))
	const cause = `zone example. has only "co.example. DS `
	expectFailure(t, cluster.Execute("zone", "unsign", child), 1, cause)

	export := cluster.Run("zone", "export", child)
	cluster.Run("zone", "delete", "--force", child)
	body := strings.NewReader(`{"name": "co.example.", "nameservers": ["ns.invalid."]}`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+cluster.Gateways[0].HTTP+"/api/v1/servers/localhost/zones", body)
	require.NoError(t, err)
	request.Header.Set("X-API-Key", cluster.File.APIToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	message, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusUnprocessableEntity, response.StatusCode, "%s", message)

	cluster.ImportZone(export)
	expectFailure(t, cluster.Execute("zone", "sign", "--new-keys", child), 1, cause)
	cluster.Run("zone", "unsign", "--force", child)
}
