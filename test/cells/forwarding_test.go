package cells_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestUpdatesThroughACell(t *testing.T) {
	cluster := startCluster(t, 2, 5)
	server, reader := cluster.Cells[0][0], cluster.Cells[1][3]
	for index, network := range []string{"udp", "tcp"} {
		address := fmt.Sprint("192.0.2.", 10+index)
		response, err := harness.Exchange(network, server.DNS, harness.NewReplacement(t, origin, "www.example. 300 A "+address), &cluster.File.TSIG)
		require.NoError(t, err, "the response must have a valid signature")
		require.Equal(t, dns.RcodeSuccess, response.Rcode)
		reader.ExpectAnswer("www.example.", dns.TypeA, address)
	}
	require.EqualValues(t, 2, server.ReadMetric("stripedns_cell_forwarded_updates_total"))

	unmet := harness.NewReplacement(t, origin, "www.example. 300 A 192.0.2.66")
	unmet.NameNotUsed(harness.ParseRecords(t, "www.example. 0 A 192.0.2.1"))
	require.Equal(t, dns.RcodeYXDomain, server.Update(unmet))
	response, err := harness.Exchange("udp", server.DNS, unmet, nil)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeRefused, response.Rcode)

	code, body := sendRequest(cluster, server, http.MethodPatch, "/api/v1/servers/localhost/zones/example.",
		`{"rrsets": [{"name": "www.example.", "type": "A", "ttl": 300, "changetype": "REPLACE", "records": [{"content": "192.0.2.12"}]}]}`)
	require.Equal(t, http.StatusNoContent, code, body)
	reader.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.12")
	code, body = sendRequest(cluster, server, http.MethodGet, "/api/v1/servers/localhost/zones/example./export", "")
	require.Equal(t, http.StatusOK, code, body)
	require.Contains(t, body, "192.0.2.12")
}

func TestTheCoreChecksTheKeyAndTheClientOfAForwardedUpdate(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	key := decodeJSON[config.TSIG](t, cluster.Run("key", "create", "client", "--json"))
	send := func(address string) (rcode int, localAddress string) {
		client := dns.Client{Net: "tcp", TsigSecret: map[string]string{key.Name: key.Secret}, Timeout: 15 * time.Second}
		conn, err := client.Dial(server.DNS)
		require.NoError(t, err)
		defer conn.Close()
		request := harness.NewReplacement(t, origin, "www.example. 300 A "+address).SetTsig(key.Name, dns.HmacSHA256, 300, time.Now().Unix())
		response, _, err := client.ExchangeWithConn(request, conn) // A rejection is unsigned, and so also an error.
		require.NotNil(t, response, err)
		return response.Rcode, conn.LocalAddr().String()
	}
	rcode, localAddress := send("192.0.2.7")
	require.Equal(t, dns.RcodeSuccess, rcode)
	harness.WaitUntil(t, "the core has logged the client", func() error {
		for _, node := range cluster.Nodes {
			if log, _ := os.ReadFile(node.Log); strings.Contains(string(log), "key=client. client="+localAddress) {
				return nil
			}
		}
		return fmt.Errorf("no log has %s", localAddress)
	})

	cluster.Run("key", "revoke", "client")
	rcode, _ = send("192.0.2.66")
	require.Contains(t, []int{dns.RcodeNotAuth, dns.RcodeRefused}, rcode)
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.7")
}

func TestForwardingAvoidsPausedServersOfTheCore(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	waitForMetric(t, server, "stripedns_cell_core_links", kv.GroupSize)
	applyToAll(cluster.Domains(0, 1), (*harness.Process).Pause)
	// Each of the five links gets one of these updates.
	for index := range 2 * kv.GroupSize {
		server.SetRecords(origin, fmt.Sprint("www.example. 300 A 192.0.2.", index))
	}
	cluster.Cells[0][1].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.9")
	require.Positive(t, server.ReadMetric("stripedns_cell_forwarded_copies_total"))

	// The paused servers then read the first copies, which must not return.
	applyToAll(cluster.Domains(0, 1), (*harness.Process).Resume)
	cluster.WaitUntilHealthy()
	waitForMetric(t, server, "stripedns_cell_core_links", kv.GroupSize)
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.9")

	harness.KillAll(cluster.Nodes...)
	require.Equal(t, dns.RcodeServerFailure, server.Update(harness.NewReplacement(t, origin, "www.example. 300 A 192.0.2.66")))
}

func TestACellRefusesTransfersAndRelaysNotify(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	response, err := harness.Exchange("tcp", server.DNS, new(dns.Msg).SetAxfr(origin).SetEdns0(dns.DefaultMsgSize, false), &cluster.File.TSIG)
	require.NoError(t, err)
	require.Equal(t, dns.RcodeRefused, response.Rcode)
	require.Contains(t, response.IsEdns0().String(), "a cell serves no transfers")

	// The zone's refresh interval is two hours, so only the NOTIFY explains the change.
	primary := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	cluster.Run("zone", "delete", origin)
	cluster.Run("zone", "import", "--origin", origin, "--from-primary", primary.Gateways[0].DNS, "--follow",
		"--key-file", harness.WriteFile(t, "primary.key", primary.File.TSIG.FormatKeyFile()))
	primary.Run("zone", "notify", origin, server.DNS)
	primary.Gateways[0].SetRecords(origin, "www.example. 300 A 192.0.2.7")
	server.WaitUntilAnswer("www.example.", dns.TypeA, "192.0.2.7")
}

// A cell answers these routes itself. TestEveryRouteGivesTheSameResultThroughACell of package httpapi covers those that it forwards.
func TestACellDescribesTheClusterAsTheCoreDoes(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	// A value names the field that is compared, because others depend on the time. An empty one compares all.
	for path, field := range map[string]string{
		"status": "healthy", "locate?name=www.example.": "", "certificates": "certificates", "rules": "", "top": "front_end_count",
		"plan?change=" + url.QueryEscape(`{"action": "drain_cells", "cells": ["cell1"], "force": true}`): "",
	} {
		harness.WaitUntil(t, path+" is the same", func() error {
			var values []any
			for _, server := range []*harness.Process{cluster.Nodes[0], cluster.Cells[0][0]} {
				code, body := sendRequest(cluster, server, http.MethodGet, "/api/v1/cluster/"+path, "")
				if code != http.StatusOK {
					return fmt.Errorf("status %d: %s", code, body)
				}
				if fields := decodeJSON[map[string]any](t, body); field == "" {
					values = append(values, fields)
				} else {
					require.Contains(t, fields, field)
					values = append(values, fields[field])
				}
			}
			if !reflect.DeepEqual(values[0], values[1]) {
				return fmt.Errorf("the cell returns %v, expected %v", values[1], values[0])
			}
			return nil
		})
	}
}

func TestACellLearnsWhichServersOfTheCoreLackAQuorum(t *testing.T) {
	cluster := startCluster(t, 1, 5)
	server := cluster.Cells[0][0]
	waitForAvoidedLinks := func(expected float64) {
		harness.WaitUntil(t, fmt.Sprint(expected, " links are avoided"), func() error {
			// Each request probes a server. This one needs no quorum, so it succeeds at an avoided server too.
			code, body := sendRequest(cluster, server, http.MethodGet, "/api", "")
			if actual := server.ReadMetric("stripedns_cell_core_links_avoided"); actual != expected || code != http.StatusOK {
				return fmt.Errorf("%v links are avoided, and the status is %d: %s", actual, code, body)
			}
			return nil
		})
	}
	harness.KillAll(cluster.Domains(0, 1, 2)...)
	waitForAvoidedLinks(2)
	applyToAll(cluster.Domains(0, 1, 2), restart)
	waitForAvoidedLinks(0)
}
