package query_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
)

// The admission takes a name without a stripe for nonexistent, unless it has an AnchorPrefix or a WildcardName.
func TestTargetNamesWhatAnApexWildcardMayAnswer(t *testing.T) {
	for record, expected := range map[string]string{"* A 192.0.2.1": "\x03www\x04shop\x07example\x00", "*.co A 192.0.2.1": ""} {
		driver, err := query.NewDriver(querytest.NewCluster(t, makeZone("example.", record)).GetCluster(), channelSink{})
		require.NoError(t, err)
		t.Cleanup(driver.Close)
		results, name := make(chan outcome, 1), ""
		driver.RunBatch(func() {
			driver.Start(makeQuestion(t, "www.shop.example.", dns.TypeA), &results, func(target query.Target) bool {
				name = string(target.WildcardName)
				return true
			})
		})
		<-results
		require.Equal(t, expected, name, record)
	}
}
