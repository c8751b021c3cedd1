package clients_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/client"
	"github.com/stripedns/stripedns/test/harness"
)

func TestGoClientWithTwoServersOut(t *testing.T) {
	cluster := harness.Start(t, harness.Options{Zones: []string{testZone}})
	config := client.Config{Key: client.Key(cluster.File.TSIG), LookupTimeout: 10 * time.Second}
	for _, process := range cluster.Processes() {
		config.Servers = append(config.Servers, fmt.Sprint(process.DNS))
	}
	hedging, err := client.New(config)
	require.NoError(t, err)
	defer hedging.Close()
	require.NoError(t, hedging.Update(t.Context(), client.NewUpdate("example.").Replace(harness.ParseRecords(t, "www.example. 60 A 192.0.2.2")...)))
	cluster.Nodes[0].Pause()
	cluster.Nodes[1].Kill()
	for index := range 500 {
		result, err := hedging.Lookup(t.Context(), "www.example.", dns.TypeA)
		if err != nil || fmt.Sprint(harness.ListData(result.Message.Answer)) != "[192.0.2.2]" || result.Version.IsZero() {
			t.Fatalf("lookup %d = %+v, %v, expected 192.0.2.2 with a version", index, result, err)
		}
	}
}
