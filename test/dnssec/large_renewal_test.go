package dnssec_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// Each server is a signer, and so signs the steps that it performs.
func TestLargeZoneIsRenewedOnSeveralServers(t *testing.T) {
	t.Parallel()
	const metric = "stripedns_dnssec_signatures_total"
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + "$GENERATE 1-12000 host$.example. 300 A 192.0.2.1\n"}})
	cluster.Run("zone", "sign", "--signature-validity", "1h", "example.")
	cluster.Nodes[4].Kill()
	var before [4]float64
	for index := range before {
		before[index] = cluster.Nodes[index].ReadMetric(metric)
	}
	cluster.Run("zone", "keys", "policy", "--signature-validity", "100h", "example.")
	minExpiry := time.Now().Add(50 * time.Hour)
	harness.WaitUntil(t, "the signatures have the new validity", func() error {
		if expiry := showKeys(t, cluster, "example.").EarliestExpiry; expiry.Before(minExpiry) {
			return fmt.Errorf("the earliest expiry is %v", expiry)
		}
		return nil
	})
	signerCount := 0
	for index := range before {
		if cluster.Nodes[index].ReadMetric(metric) > before[index]+100 {
			signerCount++
		}
	}
	require.Greater(t, signerCount, 1)
	text := cluster.Run("zone", "export", "example.")
	for _, record := range parseZone(t, text) {
		if signature, isSignature := record.(*dns.RRSIG); isSignature {
			require.Greater(t, int64(signature.Expiration), minExpiry.Unix(), signature.Hdr.Name)
		}
	}
	verifyZone(t, "example.", text)
}
