package querystats

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/rule"
)

// The samples are random. Each tolerance is at least six standard deviations.

const apex, victim = "\x07example\x00", "\x06victim\x07example\x00"

// firstNewNetwork is the lowest number of a network that is new.
const firstNewNetwork = 10_000

// model is a front end with one worker, in virtual time.
type model struct {
	*Recorder
	sampler *Sampler
	now     time.Time
	rules   rule.Set
}

// stream is a class of queries. Query number n has the outcome that getOutcome returns.
type stream struct {
	rate                       int
	firstNetwork, networkCount int
	suffix                     string
	getOutcome                 func(number int) Outcome
}

func newModel() *model {
	m := &model{now: time.Unix(1e9, 0)}
	m.Recorder = NewRecorder(m.now)
	m.sampler = m.NewSampler()
	return m
}

func endWith(outcome Outcome) func(int) Outcome { return func(int) Outcome { return outcome } }

// newOrdinary has 25% nonexistent names, which end with nameOutcome.
func newOrdinary(rate int, nameOutcome Outcome) stream {
	return stream{rate, 0, 101, apex, func(number int) Outcome {
		if number%4 == 0 {
			return nameOutcome
		}
		return Answered
	}}
}

// run returns the estimates of the last second.
func (m *model) run(seconds int, streams ...stream) (ordinaryRate, failedShare float64) {
	for range seconds {
		period := Period{Duration: time.Second}
		for step := range 100 {
			if m.now = m.now.Add(10 * time.Millisecond); step%10 == 0 {
				m.sampler.Adjust(m.now)
			}
			for _, each := range streams {
				for index := range each.rate / 100 {
					m.handleQuery(&period, each, step*each.rate/100+index)
				}
			}
		}
		count, failedCount := m.EndPeriod(period, m.rules)
		ordinaryRate, failedShare = count, divide(failedCount, count)
	}
	return ordinaryRate, failedShare
}

func (m *model) handleQuery(period *Period, source stream, number int) {
	network := source.firstNetwork + number%source.networkCount
	sample := Sample{ApexSize: len(apex), Weight: 1, Query: rule.Query{
		Client: netip.AddrFrom4([4]byte{10, byte(network >> 8), byte(network), 1}), Name: []byte("\x01a" + source.suffix), Type: dns.TypeA,
	}}
	if sample.IsRefused = m.rules.Blocks(&sample.Query); m.sampler.CountQuery() {
		sample.Name = fmt.Appendf(nil, "\x08%08x%s", rand.Uint32(), source.suffix)
		m.sampler.AddSample(&sample, m.now)
	}
	outcome := source.getOutcome(number)
	if period.QueryCount++; sample.IsRefused || outcome >= Failed {
		period.UnansweredCount++
	}
	switch {
	case sample.IsRefused:
		period.BlockedCount++
		return
	case outcome == NameRefused:
		period.RefusedCount, period.SuspectCount = period.RefusedCount+1, period.SuspectCount+1
	case outcome == SourceRefused:
		period.RefusedCount++
	}
	m.sampler.CountOutcome(sample.Client, network >= firstNewNetwork, outcome, 1)
}

func TestFailedShareIsThatOfOrdinaryClients(t *testing.T) {
	refuseTwoOfThree := func(number int) Outcome { return []Outcome{Answered, SourceRefused, SourceRefused}[number%3] }
	for name, test := range map[string]struct {
		streams  []stream
		expected float64
	}{
		"overload":             {[]stream{{30_300, 0, 101, apex, refuseTwoOfThree}}, 2.0 / 3},
		"forged sources":       {[]stream{newOrdinary(2000, NameError), {50_000, 1000, 30_000, apex, endWith(SourceRefused)}}, 0},
		"other resolvers":      {[]stream{newOrdinary(2000, NameError), {50_000, 1000, 100, victim, endWith(NameRefused)}}, 0},
		"ordinary resolvers":   {[]stream{newOrdinary(2000, NameRefused), {50_000, 0, 101, victim, endWith(NameRefused)}}, 0.25},
		"SERVFAIL for a tenth": {[]stream{newOrdinary(1800, NameError), {200, 0, 101, apex, endWith(Failed)}}, 0.1},
	} {
		m := newModel()
		m.run(10, newOrdinary(2000, NameError))
		// The attack lasts longer than the history, and still does not become ordinary.
		_, actual := m.run(12, test.streams...)
		require.InDelta(t, test.expected, actual, 0.02, name)
	}
}

func TestNewNetworksFailInTheirUsualShare(t *testing.T) {
	m, ordinary := newModel(), newOrdinary(1800, NameError)
	m.run(10, ordinary, stream{200, firstNewNetwork, 200, apex, endWith(Answered)})
	_, share := m.run(3, ordinary, stream{50_000, firstNewNetwork + 200, 30_000, apex, endWith(SourceRefused)})
	require.InDelta(t, 0.1, share, 0.001)
}

func TestOverloadWithoutABaselineCountsAllButSuspectNames(t *testing.T) {
	rate, share := newModel().run(2, newOrdinary(1000, NameError), stream{3000, 200, 10, apex, endWith(SourceRefused)}, stream{9000, 300, 10, apex, endWith(NameRefused)})
	require.Equal(t, []float64{4000, 0.75}, []float64{rate, share})
}

func blockSuffix(suffix string) rule.Set {
	return rule.Set{rule.Compile(rule.Rule{Action: rule.Drop, Suffixes: []string{suffix}}, new(atomic.Uint64))}
}

func TestRulesFailOnlyTheQueriesOfTheBaseline(t *testing.T) {
	m, ordinary, flood := newModel(), newOrdinary(1000, NameError), stream{20_000, 0, 100, victim, endWith(NameError)}
	m.run(10, ordinary)
	m.run(10, ordinary, flood) // It is below the capacity.
	rate, share := m.MeasureOrdinary(blockSuffix("victim.example.").Blocks)
	require.InDelta(t, 1000, rate, 200)
	require.Less(t, share, 0.05)
	m.rules = blockSuffix("victim.example.")
	rate, share = m.run(2, ordinary, flood)
	require.Equal(t, []float64{1000, 0}, []float64{rate, share})
	m.rules = blockSuffix("example.")
	_, share = m.run(30, ordinary, flood)
	require.Equal(t, 1.0, share)
}

// A flood below the capacity enters the sample of the last half hour within minutes (N422).
func TestBlockingAnAbsorbedFloodIsNoFailure(t *testing.T) {
	m, ordinary, flood := newModel(), newOrdinary(100, NameError), stream{200, 0, 100, victim, endWith(Answered)}
	m.run(10, ordinary)
	// Four hours of the same queries.
	m.baseline.pending = slices.Clone(m.baseline.queries)
	for range 4 * 3600 {
		m.baseline.learn(100, 1, outcomeCounts{}, 0)
	}
	m.baseline.pending = nil
	m.run(600, ordinary, flood)
	m.rules = blockSuffix("victim.example.")
	_, share := m.run(2, ordinary, flood)
	require.Zero(t, share)
	m.rules = blockSuffix("example.")
	_, share = m.run(2, ordinary, flood)
	require.Equal(t, 1.0, share)
}

func TestTopCoversTheLastMinute(t *testing.T) {
	m, ordinary := newModel(), stream{1000, 0, 1, apex, endWith(Answered)}
	m.run(55, ordinary, stream{3000, 1000, 30_000, victim, endWith(NameError)})
	top := m.GetTop(m.now)
	require.InEpsilon(t, 4000, top.QueriesPerSecond, 0.1)
	require.InEpsilon(t, 3000, top.Suffixes[victim], 0.15)
	require.InEpsilon(t, 1000, top.Networks["10.0.0.0/24"], 0.2)
	require.Equal(t, []string{apex, victim}, SortKeys(top.Suffixes)[:2])
	require.Equal(t, top.QueriesPerSecond, top.Types["A"])
	require.LessOrEqual(t, max(len(top.Networks), len(top.Suffixes)), MaxKeyCount)
	m.run(61, ordinary)
	require.NotContains(t, m.GetTop(m.now).Suffixes, victim)
	require.Zero(t, m.GetTop(m.now.Add(time.Minute)).QueriesPerSecond)
}

func TestSampleSizeDoesNotGrowWithTheRate(t *testing.T) {
	m, sampleCount := newModel(), 0
	for number := range 3_000_000 {
		if number%100_000 == 0 {
			m.now = m.now.Add(100 * time.Millisecond)
			m.sampler.Adjust(m.now)
		}
		if m.sampler.CountQuery() {
			m.sampler.AddSample(&Sample{Query: rule.Query{Client: netip.IPv6Loopback(), Name: []byte(apex)}, Weight: 1}, m.now)
			sampleCount++
		}
	}
	require.Less(t, sampleCount, 1000)
}

// BenchmarkQuery measures all that the package costs for each query of 2,048 resolvers with random names, at several rates.
func BenchmarkQuery(b *testing.B) {
	for _, rate := range []int{100, 3300, 50_000} {
		b.Run(fmt.Sprint(rate, "-a-second"), func(b *testing.B) {
			m, sample := newModel(), Sample{ApexSize: len(apex), Weight: 1}
			for number := 1; b.Loop(); number++ {
				network := rand.Uint32N(2048)
				sample.Client = netip.AddrFrom4([4]byte{10, byte(network >> 8), byte(network), 1})
				if m.sampler.CountQuery() {
					sample.Name = fmt.Appendf(sample.Name[:0], "\x03www\x08%08x%s", rand.Uint32(), apex)
					m.sampler.AddSample(&sample, m.now)
				}
				if m.sampler.CountOutcome(sample.Client, false, Answered, 1); number%(rate/10) == 0 {
					m.now = m.now.Add(100 * time.Millisecond)
					m.sampler.Adjust(m.now)
				}
				if number%rate == 0 {
					m.EndPeriod(Period{Duration: time.Second, QueryCount: float64(rate)}, nil)
				}
			}
		})
	}
}
