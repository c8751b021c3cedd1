package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

// TestTransactionsSurviveCrashes kills coordinators, leaders and the controller in mid-transaction.
func TestTransactionsSurviveCrashes(t *testing.T) {
	cluster := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{makeCounterZone(0)}})
	load := startCounterLoad(t, cluster.Processes())
	for domain := range 5 {
		load.waitForProgress()
		load.checkExport(cluster)
		killed := append(cluster.Domains(domain, (domain+1)%5), cluster.Gateways[0])
		harness.KillAll(killed...)
		load.waitForProgress()
		load.checkExport(cluster)
		for _, process := range killed {
			process.Restart()
		}
		cluster.WaitUntilHealthy()
	}
	load.finish(cluster)
}

// BenchmarkUpdateLatency alternates sequential updates of one and of two names, over UDP.
func BenchmarkUpdateLatency(b *testing.B) {
	cluster := harness.Start(b, harness.Options{NodeCount: 10, Zones: []string{harness.ExampleZone}})
	var latencies [2][]time.Duration
	for sequence := 0; b.Loop(); sequence++ {
		var records []string
		for name := range 1 + sequence%2 {
			records = append(records, fmt.Sprintf("n%d-%d.example. 60 TXT %d", name, sequence%1000, sequence))
		}
		message, start := harness.NewReplacement(b, origin, records...), time.Now()
		response, err := harness.Exchange("udp", cluster.Gateways[0].DNS, message, &cluster.File.TSIG)
		if err != nil || response.Rcode != dns.RcodeSuccess {
			b.Fatalf("update: %v, %v", response, err)
		}
		latencies[sequence%2] = append(latencies[sequence%2], time.Since(start))
		// The cleanup of a transaction would otherwise delay the next update of one name.
		time.Sleep(10 * time.Millisecond)
	}
	for index, samples := range latencies {
		reportPercentiles(b, fmt.Sprintf("%d-name", index+1), samples)
	}
}

func reportPercentiles(b *testing.B, label string, samples []time.Duration) {
	slices.Sort(samples)
	for _, percentile := range []int{50, 99} {
		if len(samples) > 0 {
			b.ReportMetric(1000*samples[len(samples)*percentile/100].Seconds(), fmt.Sprintf("%s-p%d-ms", label, percentile))
		}
	}
}
