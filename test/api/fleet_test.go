package api_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/certificates"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/test/harness"
)

const changesPath = "/api/v1/cluster/changes"

func waitForNSID(t *testing.T, process *harness.Process, expected string) {
	t.Helper()
	query := new(dns.Msg).SetQuestion("www.example.", dns.TypeA).SetEdns0(1232, false)
	query.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_NSID{Code: dns.EDNS0NSID}}
	harness.WaitUntil(t, "the NSID is "+expected, func() error {
		response, err := dns.Exchange(query, process.DNS)
		if err == nil && !strings.Contains(response.String(), fmt.Sprintf("NSID: %x ", expected)) {
			return fmt.Errorf("the response is %v", response)
		}
		return err
	})
}

func TestOperatorRetiresASite(t *testing.T) {
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{harness.ExampleZone}})
	gateway := cluster.Gateways[0]
	gateway.EditConfig(func(settings *config.Config) {
		settings.FailureDomain, settings.Name, settings.Site = "fd0", "edge", "nice"
	})
	cluster.Run("node", "label", "domain=fd0", "--site", "paris", "--name", "ns{id}")
	waitForNSID(t, cluster.Node(6), "ns6.paris")
	waitForNSID(t, cluster.Node(2), "server2")
	require.Contains(t, cluster.Execute("domain", "drain", "fd0").Stderr, "first add its successors")

	port := harness.ReservePorts(t, 3)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	cluster.Run("node", "add", "--failure-domain", "fd0", "--site", "lyon", "--dns", formatAddress(0), "--http", formatAddress(1), "--peer", formatAddress(2))
	require.Contains(t, cluster.Execute("domain", "drain", "fd0").Stderr, "no remaining server of failure domain fd0 runs")
	added := cluster.StartProcess(filepath.Join(cluster.Directory, "node11", "config.toml"))
	waitForNSID(t, added, "server11.lyon")
	cluster.WaitUntilHealthy()
	require.Contains(t, cluster.Run("domain", "drain", "fd0", "--dry-run", "--force"), "Drain 2 servers (1, 6).")
	require.Contains(t, cluster.Execute("node", "remove", "draining=true").Stderr, "not found")
	require.Equal(t, "drained 2 servers (1, 6)\n", cluster.Run("domain", "drain", "fd0", "--force"))
	require.Contains(t, cluster.Run("node", "remove", "site=paris"), "removed 2 servers (1, 6)")
	cluster.Run("domain", "rename", "fd0", "lyon")
	file, err := config.LoadCluster(cluster.Path())
	require.NoError(t, err)
	require.Len(t, file.Nodes, 9)
	require.Equal(t, "lyon", file.FindNode(config.RoleServer, 11).FailureDomain)

	// The gateway's file still has the former name of the domain.
	for range 2 {
		gateway.Stop()
		gateway.Restart()
		waitForNSID(t, gateway, "edge.nice")
	}
	gateway.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.1")
	cluster.WaitUntilHealthy()
}

func TestFleetIsOperatedThroughEveryKindOfProcess(t *testing.T) {
	cluster := harness.Start(t, harness.Options{CellCount: 1, Zones: []string{harness.ExampleZone}})
	token := decodeJSON[admin.Secret](t, cluster.Run("token", "create", "night-shift", "--operator", "--json")).Token
	cellServer := cluster.Cells[0][0]
	waitForNSID(t, cellServer, "server6.cell1")
	harness.WaitUntil(t, "the gateway has reported itself", func() error {
		status, err := cluster.TryReadStatus()
		if err == nil && status.Gateways[0].State != clusterstatus.ServerUp {
			return fmt.Errorf("its state is %s", status.Gateways[0].State)
		}
		return err
	})
	for index, process := range []*harness.Process{cluster.Nodes[0], cluster.Gateways[0], cellServer} {
		operator, body := newClient(cluster, process), fmt.Sprintf(`{"action": "label_servers", "servers": ["6"], "name": "ns%d"}`, index)
		operator.expectStatus(t, http.StatusForbidden, http.MethodPost, changesPath, body)
		operator.token = token
		operator.expectStatus(t, http.StatusUnprocessableEntity, http.MethodPost, changesPath, `{"action": "set_transfer_servers", "server": ["1"]}`)
		operator.expectStatus(t, http.StatusOK, http.MethodPost, changesPath, body)
		waitForNSID(t, cellServer, fmt.Sprintf("ns%d.cell1", index))
		require.Contains(t, operator.expectStatus(t, http.StatusOK, http.MethodGet, "/api/v1/cluster/certificates", ""), `"name":"gateway1"`)
		require.NotContains(t, operator.expectStatus(t, http.StatusOK, http.MethodGet, "/api/v1/servers/localhost/zones", ""), "example.")

		// A browser would add a password to another site's request.
		operator.baseURL, operator.token = strings.Replace(operator.baseURL, "//", "//viewer:"+token+"@", 1), ""
		operator.expectStatus(t, http.StatusUnauthorized, http.MethodPost, changesPath, body)
	}
	harness.WaitUntil(t, "the cell has its latency, and a round trip to each site", func() error {
		_, _ = cellServer.TryQuery("www.example.", dns.TypeA) // The next attempt repeats it.
		status, err := cluster.TryReadStatus()
		if err != nil {
			return err
		}
		links := slices.DeleteFunc(status.Sites[5].Links, func(link clusterstatus.Link) bool { return link.RoundTripSeconds == 0 })
		if len(links) != 6 || status.Cells[0].LookupP99 == 0 {
			return fmt.Errorf("the site is %+v", status.Sites[5])
		}
		return nil
	})
	require.Regexp(t, `(?m)^SITE .* TO fd4$`, cluster.Run("status"))

	stopped, credentialsPath := cluster.Cells[0][4], cluster.Gateways[0].LoadConfig().Credentials
	stopped.Kill()
	cluster.Run("cert", "revoke", "abc123")
	credentials, err := pki.LoadCredentials(credentialsPath)
	require.NoError(t, err)
	harness.WaitUntil(t, "every certificate is listed", func() error {
		var states []string
		for _, entry := range decodeJSON[[]certificates.Certificate](t, cluster.Run("cert", "list", "--json")) {
			isGateway := entry.Serial == credentials.Identity().Serial && entry.ExpiresAt.Equal(credentials.ExpiresAt())
			if entry.State != certificates.InUse || isGateway {
				states = append(states, entry.Name+" "+string(entry.State))
			}
		}
		if expected := []string{"server10 unknown", "gateway1 in_use", " revoked"}; !slices.Equal(states, expected) {
			return fmt.Errorf("the states are %q, expected %q", states, expected)
		}
		return nil
	})
	require.Regexp(t, `server 6 +ns2 +cell1 +\w+`, cluster.Run("cert", "list"))
}
