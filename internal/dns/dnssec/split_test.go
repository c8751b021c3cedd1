package dnssec_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
)

// Each update comes through a process that knows no split record, and its predecessors in the chain lie below several.
func TestSubtreesOfASignedZoneAreSplit(t *testing.T) {
	for _, denial := range denials {
		first := newSignedCluster(t, denial, 1)
		var writers sync.WaitGroup
		for parent, data := range map[string]string{"a.grown": "A 192.0.2.1", "b.grown": "NS ns.invalid.", "grown2": "TXT text"} {
			writers.Go(func() {
				for index := range 300 {
					writer := first.NewProcess()
					change := fmt.Sprintf("add a-long-label%d.%s.example. 60 %s", index, parent, data)
					assert.Equal(t, dns.RcodeSuccess, writer.TryUpdate(origin, change), change)
					writer.Coordinator.WaitForCleanups()
				}
			})
		}
		writers.Wait()
		first.Update(origin, "add grown1.example. 60 A 192.0.2.1", "add grown3.example. 60 A 192.0.2.1", "add *.grown2.example. 60 A 192.0.2.2")
		results, err := first.Store.Read(t.Context(), []kv.Key{first.GetKey("a.grown.example."), first.GetKey("b.grown.example.")}...)
		require.NoError(t, err)
		require.True(t, zone.GetSplitRecord(results[0].Value).Exists && zone.GetSplitRecord(results[1].Value).Exists, denial)
		for name, expected := range map[string]int{
			"a-long-label7.a.grown": dns.RcodeSuccess, "x.a-long-label7.b.grown": dns.RcodeSuccess, "grown": dns.RcodeSuccess,
			"b.grown": dns.RcodeSuccess, "none.grown2": dns.RcodeSuccess, "none.a.grown": dns.RcodeNameError, "none.grown": dns.RcodeNameError,
		} {
			reader := first.NewProcess()
			response, err := resolveWithDO(t.Context(), reader.NewResolver(), name+".example.", dns.TypeA, 1)
			require.NoError(t, err, "%s with %s", name, denial)
			require.Equal(t, expected, response.Rcode, "%s with %s", name, denial)
		}
		first.Coordinator.WaitForCleanups()
		requireEqualToRebuild(t, first)
	}
}

// nestedNames are at and below the split points co and in.co. Each pair of them may be the last to keep one.
var nestedNames = strings.Fields("co *.co a.co b.co x.b.co in.co *.in.co a.in.co b.in.co c.in.co d.in.co e.in.co cut.in.co")

// TestSplitPointsExistOnlyWithDescendants empties and refills nested split points through concurrent writers. It compares
// each resulting zone with one that has the same records and no split point.
func TestSplitPointsExistOnlyWithDescendants(t *testing.T) {
	padding := fmt.Sprintf(`a.in.co 60 TYPE10 \# %d %s`, zone.SplitSize, strings.Repeat("00", zone.SplitSize))
	for seed, denial := range slices.Concat(denials, denials, []dnssec.Denial{"", ""}) {
		t.Run(fmt.Sprint(seed, denial), func(t *testing.T) {
			t.Parallel()
			text := "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n" + []string{"", "* TXT wildcard\n"}[seed%2]
			isImported := seed%4 < 2
			if isImported {
				text += padding + "\n"
			}
			for index := range 12 {
				text += fmt.Sprintf("other%d TXT other\n", index) // These spread the chain over several pages.
			}
			first := querytest.NewCluster(t, text)
			if denial != "" {
				first.Sign(origin, denial)
			}
			if !isImported {
				first.Update(origin, "add "+padding)
				first.Update(origin, "delete a.in.co")
			}
			padded := []byte("\x01a\x02in\x02co\x07example\x00")
			routed, err := update.ReadRouted(t.Context(), first.Store, first.Catalog, first.Catalog.GetState().ListZones()[0], padded)
			require.NoError(t, err)
			require.Equal(t, "in.co.example.", zone.FormatName(routed.Layout.Route(padded).SplitPoint))

			// The time stands still for this resolver, so its cached proofs become outdated.
			rcodes, resolver := map[int]bool{}, first.NewResolver()
			for round := range 24 {
				changeNestedNames(t, first, uint64(seed<<8+round), []float64{0.5, 0.1, 0}[round%3])
				rcodes[requireEqualToUnsplit(t, first, resolver)] = true
				if denial != "" {
					requireEqualToRebuild(t, first)
				}
			}
			require.True(t, rcodes[dns.RcodeSuccess] && (rcodes[dns.RcodeNameError] || seed%2 == 1))
		})
	}
}

// changeNestedNames has three writers add or delete each of nestedNames, in updates of one or two names.
func changeNestedNames(t *testing.T, first *querytest.Process, seed uint64, additionRate float64) {
	random := rand.New(rand.NewPCG(seed, 0))
	var changes []string
	for _, index := range random.Perm(len(nestedNames)) {
		switch name := nestedNames[index]; {
		case random.Float64() >= additionRate:
			changes = append(changes, "delete "+name)
		case name == "cut.in.co":
			changes = append(changes, "add "+name+" 60 NS ns.invalid.")
		default:
			changes = append(changes, "add "+name+" 60 TXT "+name)
		}
	}
	var writers sync.WaitGroup
	for share := range slices.Chunk(changes, 5) {
		writer, updateSize := first.NewProcess(), 1+random.IntN(2)
		writers.Go(func() {
			defer writer.Coordinator.WaitForCleanups()
			for part := range slices.Chunk(share, updateSize) {
				assert.Equal(t, dns.RcodeSuccess, writer.TryUpdate(origin, part...), "%q", part)
			}
		})
	}
	writers.Wait()
}

// requireEqualToUnsplit compares answers with and without the DO flag, and returns the RCODE for the outer split point.
func requireEqualToUnsplit(t *testing.T, process *querytest.Process, resolver *querytest.Resolver) (rcode int) {
	var text strings.Builder
	require.NoError(t, process.Transfer.ExportText(t.Context(), apex, &text))
	unsplit := zonetest.Load(t, text.String(), kv.MaxValueSize)
	for _, labels := range slices.Concat([]string{"none.co", "none.in.co", "x.none.in.co", "x.*.in.co"}, nestedNames[1:], nestedNames[:1]) {
		for _, isDNSSECOK := range []bool{false, true} {
			request := new(dns.Msg).SetQuestion(labels+"."+origin, dns.TypeTXT).SetEdns0(4096, isDNSSECOK)
			start, question := unsplit.MakeQuery(t, request, 4096)
			answer, err := resolver.Resolve(t.Context(), query.Question{Start: start, SizeLimit: 4096, IsDNSSECOK: question.IsDNSSECOK}, 1)
			require.NoError(t, err)
			expected, actual := unsplit.Answer(t, request, 4096), new(dns.Msg)
			require.NoError(t, actual.Unpack(answer.Message))
			require.False(t, answer.IsUnproven, "%s", actual)
			require.Equal(t, fmt.Sprint(expected.Rcode, expected.Answer), fmt.Sprint(actual.Rcode, actual.Answer), "%s in\n%s", labels, &text)
			requireNoContradiction(t, actual)
			rcode = actual.Rcode
		}
	}
	return rcode
}

// requireNoContradiction requires that no NSEC3 record denies a name at or above one that another record matches.
func requireNoContradiction(t *testing.T, response *dns.Msg) {
	name, isMatched := response.Question[0].Name, false
	hasRecord := func(matches func(*dns.NSEC3) bool) bool {
		return slices.ContainsFunc(response.Ns, func(record dns.RR) bool { link, isLink := record.(*dns.NSEC3); return isLink && matches(link) })
	}
	for _, offset := range dns.Split(name) {
		if ancestor := name[offset:]; ancestor != origin {
			isMatched = isMatched || hasRecord(func(link *dns.NSEC3) bool { return link.Match(ancestor) })
			isDenied := hasRecord(func(link *dns.NSEC3) bool { return link.Cover(ancestor) && !link.Match(ancestor) })
			require.False(t, isMatched && isDenied, "%s is denied in\n%s", ancestor, response)
		}
	}
}
