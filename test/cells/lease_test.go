package cells_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// waitForResponse waits for an RCODE with the given extended errors.
func waitForResponse(t *testing.T, server *harness.Process, name string, expectedRcode int, expectedErrors ...uint16) (response *dns.Msg) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("%s has RCODE %d and the extended errors %v", name, expectedRcode, expectedErrors), func() (err error) {
		if response, err = harness.Exchange("udp", server.DNS, new(dns.Msg).SetQuestion(name, dns.TypeA).SetEdns0(dns.MinMsgSize, false), nil); err != nil {
			return err
		}
		var codes []uint16
		for _, option := range response.IsEdns0().Option {
			if extended, isError := option.(*dns.EDNS0_EDE); isError {
				codes = append(codes, extended.InfoCode)
			}
		}
		if response.Rcode != expectedRcode || fmt.Sprint(codes) != fmt.Sprint(expectedErrors) {
			return fmt.Errorf("response: %s", response)
		}
		return nil
	})
	return response
}

// A single cell cannot tell a paused core from one that has revoked it.
func TestStaleAnswersAreMarkedAndLimited(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{CellCount: 1, CellSize: 10, Zones: []string{harness.ExampleZone}, Arguments: []string{"--max-stale-age", "12s"}})
	cell := cluster.Cells[0]
	waitForResponse(t, cell[0], "www.example.", dns.RcodeSuccess)
	applyToAll(cluster.Nodes, (*harness.Process).Pause)
	for _, server := range []*harness.Process{cell[0], cell[7]} {
		response := waitForResponse(t, server, "www.example.", dns.RcodeSuccess, dns.ExtendedErrorCodeStaleAnswer)
		require.Equal(t, []string{"192.0.2.1"}, harness.ListData(response.Answer))
		waitForResponse(t, server, "absent.example.", dns.RcodeNameError, dns.ExtendedErrorCodeStaleNXDOMAINAnswer)
	}
	waitForReadiness(t, cluster, cell[0], http.StatusOK, "")
	require.Positive(t, cell[0].ReadMetric("stripedns_dns_stale_answers_total"))

	waitForResponse(t, cell[0], "www.example.", dns.RcodeServerFailure, dns.ExtendedErrorCodeNoReachableAuthority)
	waitForReadiness(t, cluster, cell[0], http.StatusServiceUnavailable, "")
	waitForStatusText(t, cluster, "no majority of the witnesses")
	applyToAll(cluster.Nodes, (*harness.Process).Resume)
	waitForResponse(t, cell[0], "www.example.", dns.RcodeSuccess)
}

func TestGroupWithoutAQuorumIsRevokedAndReturns(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	cell := cluster.Cells[0]
	harness.KillAll(cell[:3]...)
	harness.WaitUntil(t, "an update is acknowledged", func() error {
		response, err := cluster.Gateways[0].TryUpdate(harness.NewReplacement(t, origin, "www.example. 300 A 192.0.2.2"))
		if err == nil && response.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("response: %s", response)
		}
		return err
	})
	waitForStatusText(t, cluster, "1 cell revoked")
	waitForReadiness(t, cluster, cell[4], http.StatusServiceUnavailable, "")
	cell[4].WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.2")

	applyToAll(cell[:3], restart)
	cluster.WaitUntilHealthy()
	waitForReadiness(t, cluster, cell[4], http.StatusOK, "")
	cell[0].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
}
