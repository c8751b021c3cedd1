package dnssec_test

import (
	"encoding/json"
	"fmt"
	"testing"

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
	harness.WaitUntil(t, "Unbound validates", func() error {
		response, err := queryWithDO(resolver, "example.", dns.TypeDNSKEY)
		if err == nil && !response.AuthenticatedData {
			err = fmt.Errorf("response without AD: %s", response)
		}
		return err
	})
	for pattern, recordType := range map[string]uint16{
		"host%d.example.": dns.TypeA, "host%d.co.example.": dns.TypeTXT, "absent%d.example.": dns.TypeA, "child%d.example.": dns.TypeDS,
	} {
		require.Equal(t, outageNameCount, countValidated(t, server, resolver, pattern, recordType, true), pattern)
	}
	soa, err := queryWithDO(server.DNS, "example.", dns.TypeSOA)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeServerFailure, soa.Rcode, "the serial is pending")
}
