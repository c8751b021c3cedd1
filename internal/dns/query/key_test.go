package query_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
)

// The admission takes a name without a stripe for nonexistent, unless it has an AnchorPrefix.
func TestNameThatAWildcardMayAnswerHasAnAnchorPrefix(t *testing.T) {
	for record, expected := range map[string]string{"* A 192.0.2.1": "\x03www\x04shop", "*.co A 192.0.2.1": ""} {
		driver, err := query.NewDriver(querytest.NewCluster(t, makeZone("example.", record)).GetCluster(), channelSink{})
		require.NoError(t, err)
		t.Cleanup(driver.Close)
		results, prefix := make(chan outcome, 1), ""
		driver.RunBatch(func() {
			driver.Start(makeQuestion(t, "www.shop.example.", dns.TypeA), &results, func(target query.Target) bool {
				prefix = string(target.AnchorPrefix)
				return true
			})
		})
		<-results
		require.Equal(t, expected, prefix, record)
	}
}
