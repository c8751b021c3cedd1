package zone_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
)

var templateParents = []string{"example.", "co.example.", "a.long-parent.example.", "insecure.example."}

// loadRandomRegistry returns a signed zone in which templateParents are split points, unless they are absent.
func loadRandomRegistry(t *testing.T, random *rand.Rand, denial dnssec.Denial) *zonetest.Zone {
	var text strings.Builder
	text.WriteString("$ORIGIN example.\n$TTL 300\n@ SOA n0.co hostmaster 1 7200 3600 1209600 60\n@ NS ns.invalid.\n")
	for _, parent := range templateParents[:1+random.IntN(2)*(len(templateParents)-1)] {
		for _, number := range random.Perm(60)[:30] {
			if fmt.Fprintf(&text, "n%d.%s ", number, parent); random.IntN(10) == 0 {
				fmt.Fprintf(&text, "CNAME n%d\n", random.IntN(60))
			} else if fmt.Fprintf(&text, "NS ns%d.invalid.\n", number); random.IntN(3) == 0 && parent != "insecure.example." {
				fmt.Fprintf(&text, " DS 1 13 2 %064d\n", number)
			}
		}
	}
	process := querytest.NewCluster(t, text.String())
	process.Sign("example.", denial)
	text.Reset()
	require.NoError(t, process.Transfer.ExportText(t.Context(), []byte("\x07example\x00"), &text))
	return zonetest.Load(t, text.String(), 400)
}

// sharedReadCounter counts the requests for zone.Shared values. It reads those for zone.Proof from proofZone.
type sharedReadCounter struct {
	*zonetest.Zone
	proofZone *zonetest.Zone
	count     int
}

func (c *sharedReadCounter) GetStripe(name []byte, need zone.Need) ([]byte, bool) {
	if need == zone.Shared {
		c.count++
	}
	if need == zone.Proof {
		return c.proofZone.GetStripe(name, need)
	}
	return c.Zone.GetStripe(name, need)
}

// Half of the covers come from another version of the zone, and some of them contradict the shared records, which may be outdated.
func TestTemplatesDoNotChangeResponses(t *testing.T) {
	var answerer zone.Answerer
	copyCounts, unprovenCount := map[int]int{}, 0
	for seed := range uint64(12) {
		random, denial := rand.New(rand.NewPCG(seed, 0)), dnssec.NSEC3OptOut
		if seed == 0 {
			denial = dnssec.NSEC3
		}
		source, other := &sharedReadCounter{Zone: loadRandomRegistry(t, random, denial)}, loadRandomRegistry(t, random, dnssec.NSEC3OptOut)
		var templates zone.DenialTemplates
		for range 2000 {
			name := fmt.Sprintf("%sn%d.%s", []string{"", "www.", "a.b."}[random.IntN(3)], random.IntN(60), templateParents[random.IntN(len(templateParents))])
			switch random.IntN(20) {
			case 0:
				name = "*." + templateParents[random.IntN(len(templateParents))]
			case 1:
				templates.Clear()
			case 2, 3, 4:
				name = strings.ToUpper(name)
			}
			request := new(dns.Msg).SetQuestion(name, []uint16{dns.TypeA, dns.TypeA, dns.TypeDS}[random.IntN(3)]).SetEdns0(1232, random.IntN(10) > 0)
			start, query := source.MakeQuery(t, request, []int{1232, 300 + random.IntN(600)}[random.IntN(2)])
			query.StripeKey = query.Chain.AppendKey(nil, query.Route.Stripe, query.Apex)
			cover, _, _ := nsec.SearchPage(other.Values[string(other.Layout.Chain.AppendRootName(nil, query.StripeKey))], query.StripeKey, nil, new([]byte))
			source.proofZone = source.Zone
			if link, _ := query.Chain.GetLink(cover); random.IntN(2) == 0 && nsec.IsBetween(cover.Key, query.StripeKey, link.Next) {
				source.proofZone = other
			}
			buildResponse := func() (text string, rcode int, status zone.Status) {
				source.count = 0
				message, status := answerer.Answer(slices.Clone(start), query, source)
				var response dns.Msg
				require.NoError(t, response.Unpack(message))
				require.LessOrEqual(t, len(message), query.SizeLimit)
				// A name that points into the question takes its letter case.
				return strings.ToLower(fmt.Sprint(status, answerer.GetProofUsage(), &response)), response.Rcode, status
			}
			expected, rcode, status := buildResponse()
			needsSharedValues := source.count > 0
			query.Templates = &templates
			actual, _, _ := buildResponse()
			require.Equal(t, expected, actual, "seed %d", seed)
			if needsSharedValues && source.count == 0 {
				require.Equal(t, dnssec.NSEC3OptOut, denial)
				copyCounts[rcode]++
			}
			if status == zone.Unproven {
				unprovenCount++
			}
		}
	}
	require.Greater(t, min(copyCounts[dns.RcodeSuccess], copyCounts[dns.RcodeNameError], unprovenCount), 200)
}
