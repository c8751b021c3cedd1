package dnssec_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

// The apex stays pending in the first cell, because the second lacks the quorum that the commit of a new serial needs, and cannot be revoked.
func TestCellValidatesWhileTheCoreIsPaused(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{CellCount: 2, CellSize: 10, Arguments: []string{"--no-leases"}, Zones: []string{formatOutageZone(false)}})
	anchor := signZone(t, cluster, "--denial", "nsec3", "example.")
	waitForSignedMirrors(t, cluster)
	cluster.WaitUntilHealthy()
	locateInCells := func(name string) map[string][kv.GroupSize]kv.ServerID {
		var location clusterstatus.Location
		require.NoError(t, json.Unmarshal([]byte(cluster.Run("locate", "--json", name)), &location))
		return location.Cells
	}
	apexGroups, name := locateInCells("example."), "host0.example."
	for index := 1; locateInCells(name)["cell2"] == apexGroups["cell2"]; index++ {
		name = fmt.Sprintf("host%d.example.", index)
	}
	for slot := range kv.Quorum {
		cluster.Node(apexGroups["cell2"][slot]).Pause()
	}
	cluster.Gateways[0].SetRecords("example.", name+" 300 A 192.0.2.7")
	harness.WaitUntil(t, "a key of the apex's group has been pending for a second", func() error {
		lag, err := cluster.Node(apexGroups["cell1"][0]).TryReadMetric("stripedns_cell_lag_seconds")
		if err == nil && lag < 1 {
			err = fmt.Errorf("the lag is %v s", lag)
		}
		return err
	})
	for _, node := range cluster.Nodes {
		node.Pause()
	}

	// These servers have answered no query yet, so they have cached neither the SOA record nor a proof.
	for index, question := range []struct {
		name       string
		recordType uint16
	}{{"example.", dns.TypeDNSKEY}, {"absent.example.", dns.TypeA}} {
		response, err := queryWithDO(cluster.Cells[0][index].DNS, question.name, question.recordType)
		require.NoError(t, err)
		require.NotEqual(t, dns.RcodeServerFailure, response.Rcode, question.name)
	}
	server := cluster.Cells[0][7]
	resolver := launchUnbound(t, formatStubZones([]*harness.Process{server}, []string{"example."}), anchor)
	waitForValidation(t, resolver)
	for pattern, recordType := range map[string]uint16{
		"host%d.example.": dns.TypeA, "host%d.co.example.": dns.TypeTXT, "absent%d.example.": dns.TypeA, "child%d.example.": dns.TypeDS,
	} {
		require.Equal(t, outageNameCount, countValidated(t, server, resolver, pattern, recordType, true), pattern)
	}
	soa, err := queryWithDO(server.DNS, "example.", dns.TypeSOA)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeServerFailure, soa.Rcode, "the serial is pending")
}

// outageVariable lengthens the outage of TestCellsOutliveTheCore, for example to "10m".
const outageVariable = "STRIPEDNS_CORE_OUTAGE"

func TestCellsOutliveTheCore(t *testing.T) {
	t.Parallel()
	// The default outlasts two leases.
	outage, err := time.ParseDuration(cmp.Or(os.Getenv(outageVariable), "6s"))
	require.NoError(t, err)
	cluster := harness.Start(t, harness.Options{CellCount: 2, Zones: []string{formatOutageZone(false)}})
	anchor := signZone(t, cluster, "--denial", "nsec3", "example.")
	waitForSignedMirrors(t, cluster)
	for _, server := range cluster.ListCellServers() {
		harness.WaitUntil(t, "the cells are witnesses, and no key is pending", func() error {
			groupCount, pendingCount := server.ReadMetric("stripedns_cell_witness_groups"), server.ReadMetric("stripedns_cell_pending_keys")
			if groupCount != 3 || pendingCount > 0 {
				return fmt.Errorf("%v groups of witnesses, %v pending keys", groupCount, pendingCount)
			}
			return nil
		})
	}
	harness.KillAll(cluster.Nodes...)
	time.Sleep(outage)

	for _, cell := range cluster.Cells {
		resolver := launchUnbound(t, formatStubZones(cell, []string{"example."}), anchor)
		waitForValidation(t, resolver)
		for pattern, recordType := range map[string]uint16{"host%d.example.": dns.TypeA, "absent%d.example.": dns.TypeA, "child%d.example.": dns.TypeDS} {
			require.Equal(t, outageNameCount, countValidated(t, cell[0], resolver, pattern, recordType, true), pattern)
		}
		for path, expected := range map[string]string{"/readyz": "", "/api/v1/cluster/status": "no contact with the core", "/": "<html"} {
			request, err := http.NewRequest(http.MethodGet, "http://"+cell[1].HTTP+path, nil)
			require.NoError(t, err)
			request.Header.Set("X-API-Key", cluster.File.APIToken)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			require.Equal(t, http.StatusOK, response.StatusCode, "%s: %s", path, body)
			require.Contains(t, string(body), expected)
		}
	}
	require.Contains(t, cluster.Execute("status").Stdout, "no contact with the core")
}

func waitForValidation(t *testing.T, resolver string) {
	harness.WaitUntil(t, "Unbound validates", func() error {
		response, err := queryWithDO(resolver, "example.", dns.TypeDNSKEY)
		if err == nil && !response.AuthenticatedData {
			err = fmt.Errorf("response without AD: %s", response)
		}
		return err
	})
}
