package zone_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
)

func TestReferralCostFollowsTheStripeSize(t *testing.T) {
	const serverCount = 1500
	var text strings.Builder
	var expectedGlue []string
	for index := range serverCount {
		fmt.Fprintf(&text, "cut NS n%d.cut\nn%[1]d.cut TXT \"a host without an address fills no response\"\n", index)
		if index%100 == 99 {
			fmt.Fprintf(&text, "n%d.cut A 192.0.2.1\nn%[1]d.cut AAAA 2001:db8::1\n", index)
			expectedGlue = append(expectedGlue, fmt.Sprintf("n%d.cut.test. A", index), fmt.Sprintf("n%d.cut.test. AAAA", index))
		}
	}
	served := zonetest.Load(t, zoneHeader+text.String(), 1<<20)
	question, query := served.MakeQuery(t, newQuery("www.cut.test.", dns.TypeA), dns.MaxMsgSize)
	require.Equal(t, "\x03cut\x04test\x00", string(query.Route.Stripe))
	var answerer zone.Answerer
	message, status := answerer.Answer(question, query, served)
	require.Equal(t, zone.Complete, status)

	var response dns.Msg
	require.NoError(t, response.Unpack(message))
	require.Len(t, response.Ns, serverCount)
	var glue []string
	for _, record := range response.Extra {
		glue = append(glue, record.Header().Name+" "+dns.TypeToString[record.Header().Rrtype])
	}
	require.ElementsMatch(t, expectedGlue, glue)
	require.LessOrEqual(t, answerer.GetGlueScanSize(), 2*len(served.Values[string(query.Route.Stripe)]))
}
