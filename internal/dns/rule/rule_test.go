package rule

import (
	"net/netip"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func compile(source Rule) *Matcher {
	return Compile(testutil.RequireValue(source.Normalize()), new(atomic.Uint64))
}

func newQuery(client, name string, recordType uint16) *Query {
	return &Query{Client: netip.MustParseAddr(client), Name: testutil.RequireValue(zone.ParseName(name)), Type: recordType, IsDatagram: true}
}

func TestNormalizeRefusesInvalidRules(t *testing.T) {
	for expected, source := range map[string]Rule{
		`action is "block"`:             {Action: "block", Types: []string{"A"}},
		"needs a network":               {Action: Drop},
		"one of the suffixes is empty":  {Action: Drop, Suffixes: []string{""}},
		"host bits, unlike 192.0.2.0/2": {Action: Drop, Networks: []string{"192.0.2.1/24"}},
		"expected an address":           {Action: Drop, Networks: []string{"::ffff:192.0.2.1"}},
		`a name without "*"`:            {Action: Drop, Suffixes: []string{"*.victim.example"}},
		"the limit is 256":              {Action: Drop, Networks: make([]string, 257)},
		"no rule applies to transfers":  {Action: Drop, Types: []string{"TYPE252"}},
		"expected a mnemonic":           {Action: Drop, Types: []string{"TYPE65536"}},
		`comment is "\x1b[2J"`:          {Action: Drop, Types: []string{"A"}, Comment: "\x1b[2J"},
		"takes no setting":              {Action: Drop, Types: []string{"A"}, Value: 1},
		"takes no network":              {Action: Override, Setting: LookupsPerSecond, IsTrial: true},
		`setting is "dnstap.collector"`: {Action: Override, Setting: "dnstap.collector"},
		"is 0, expected 1":              {Action: Override, Setting: DnstapSampleInterval},
	} {
		_, err := source.Normalize()
		require.ErrorIs(t, err, catalog.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestIDDependsOnlyOnConditionsAndCell(t *testing.T) {
	getID := func(source Rule) string { return testutil.RequireValue(source.Normalize()).GetID() }
	id := getID(Rule{Action: Drop, Suffixes: []string{"B.example", "a.example."}, Types: []string{"TYPE1"}})
	same := Rule{Action: Truncate, IsTrial: true, Suffixes: []string{"a.example", "b.example", "A.example"}, Types: []string{"a"}, Comment: "text"}
	require.Equal(t, id, getID(same))
	same.Cell = "cell1"
	require.NotEqual(t, id, getID(same))
}

func TestMatcherNeedsEveryCondition(t *testing.T) {
	matcher := compile(Rule{
		Action: Drop, Suffixes: []string{"victim.example"}, Types: []string{"A", "ANY"},
		Networks: []string{"10.1.0.0/16", "10.0.0.0/8", "10.0.0.0/24", "192.0.2.7", "2001:db8::/32"},
	})
	for _, client := range []string{"10.0.0.0", "10.200.0.1", "192.0.2.7", "2001:db8:ffff::1"} {
		require.True(t, matcher.Matches(newQuery(client, "a.b.victim.example", dns.TypeANY)), client)
	}
	for _, client := range []string{"9.255.255.255", "11.0.0.0", "192.0.2.8", "::1", "2001:db9::1"} {
		require.False(t, matcher.Matches(newQuery(client, "victim.example", dns.TypeA)), client)
	}
	require.True(t, matcher.Matches(newQuery("10.0.0.1", "victim.example", dns.TypeA)))
	require.False(t, matcher.Matches(newQuery("10.0.0.1", "victim.example", dns.TypeAAAA)))
	for _, name := range []string{"example", "novictim.example", `a\006victim.example`, "victim.example.test"} {
		require.False(t, matcher.Matches(newQuery("10.0.0.1", name, dns.TypeA)), name)
	}
}

func TestProbesAndApexQueriesNeedAnExplicitCondition(t *testing.T) {
	probe, apex := newQuery("10.0.0.1", "id.server", dns.TypeTXT), newQuery("10.0.0.1", "example", dns.TypeSOA)
	probe.IsProbe, apex.IsApexSOA = true, true
	all, byType := compile(Rule{Action: Drop, Suffixes: []string{"."}}), compile(Rule{Action: Drop, Types: []string{"SOA", "TXT"}})
	byNetwork := compile(Rule{Action: Drop, Networks: []string{"10.0.0.1"}})
	require.Equal(t, []bool{false, false, true}, []bool{all.Matches(probe), byType.Matches(probe), byNetwork.Matches(probe)})
	require.Equal(t, []bool{false, true, true}, []bool{all.Matches(apex), byType.Matches(apex), byNetwork.Matches(apex)})
}

func TestSetCountsEveryMatchAndPrefersDrop(t *testing.T) {
	trial, drop := compile(Rule{Action: Drop, Suffixes: []string{"."}, IsTrial: true}), compile(Rule{Action: Drop, Types: []string{"ANY"}})
	truncate := compile(Rule{Action: Truncate, Suffixes: []string{"example"}})
	rules, stream := Set{trial, drop, truncate}, newQuery("::1", "example", dns.TypeA)
	stream.IsDatagram = false
	require.Equal(t, Drop, rules.Apply(newQuery("::1", "example", dns.TypeANY)))
	require.Equal(t, Truncate, rules.Apply(newQuery("::1", "example", dns.TypeA)))
	require.Empty(t, rules.Apply(stream))
	require.False(t, rules.Blocks(stream))
	require.Equal(t, []uint64{3, 1, 2}, []uint64{trial.matchCount.Load(), drop.matchCount.Load(), truncate.matchCount.Load()})
}

func TestEveryTypeKeepsItsNumberInText(t *testing.T) {
	for number := range 1 << 16 {
		if actual, err := ParseType(FormatType(uint16(number))); !IsTransfer(uint16(number)) && (err != nil || int(actual) != number) {
			t.Fatalf("type %d is parsed as %d, with error %v", number, actual, err)
		}
	}
}

func FuzzFormatName(f *testing.F) {
	f.Add([]byte("\x08$(id)\x1b.\\\x02Ab\x00"))
	pattern := regexp.MustCompile(`^([a-z0-9_.-]|\\\d{3})+$`)
	f.Fuzz(func(t *testing.T, name []byte) {
		if len(name) == 0 || zone.MeasureName(name) != len(name) {
			return
		}
		require.Regexp(t, pattern, FormatName(name))
		require.Equal(t, dnswire.AppendLower(nil, name), testutil.RequireValue(zone.ParseName(FormatName(name))))
	})
}

func FuzzNormalize(f *testing.F) {
	f.Add("192.0.2.0/24", `A\.b.example`, "type65")
	f.Fuzz(func(t *testing.T, network, suffix, recordType string) {
		list := func(text string) []string {
			return slices.DeleteFunc([]string{text}, func(text string) bool { return text == "" })
		}
		normalized, err := Rule{Action: Drop, Networks: list(network), Suffixes: list(suffix), Types: list(recordType)}.Normalize()
		if err == nil {
			require.Equal(t, normalized, testutil.RequireValue(normalized.Normalize()))
			Compile(normalized, nil).Matches(newQuery("192.0.2.1", "www.example", dns.TypeA))
		}
	})
}
