package load

import (
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
)

const (
	testDuration                     = 400 * time.Millisecond
	testLookupCount, testUpdateCount = 200, 40
)

func (s *mockServer) newConfig() Config {
	config, servers := NewConfig(s.zone), []netip.AddrPort{s.address}
	config.Timeout, config.TSIG = 30*time.Second, testKey
	config.Lookups = []Stream{{Name: report.SeriesLookups, Transport: UDP, Servers: servers, Schedule: Schedule{{testLookupCount / testDuration.Seconds(), testDuration}}}}
	config.Updates.Servers, config.Updates.Schedule = servers, Schedule{{testUpdateCount / testDuration.Seconds(), testDuration}}
	return config
}

func runGenerator(t *testing.T, config Config) *report.Result {
	t.Helper()
	generator, err := NewGenerator(config)
	if err != nil {
		t.Error(err)
		return &report.Result{}
	}
	defer generator.Close()
	generator.Run(t.Context())
	if err := generator.CheckUpdatedNames(t.Context()); err != nil {
		t.Error(err)
	}
	return generator.BuildResult()
}

func expectAllCorrect(t *testing.T, result *report.Result, generatorCount uint64) {
	t.Helper()
	series := result.Summarize().Series
	if final := series[report.SeriesFinalCheck]; series[report.SeriesLookups].Correct != generatorCount*testLookupCount ||
		series[report.SeriesUpdates].Correct != generatorCount*testUpdateCount || final.Correct == 0 || final.Correct != final.Scheduled {
		t.Errorf("expected every request to be correct:\n%s", result.FormatText())
	}
}

// The runs share one server, so each but the first also starts from an earlier run's updates.
func TestCorrectServerPassesWithEveryTransportAndPattern(t *testing.T) {
	server := startMockServer(t)
	for _, test := range []struct {
		lookups, updates Transport
		pattern          UpdatePattern
	}{{UDP, UDP, OneName}, {TCP, TCP, HotName}, {Client, UDP, TwoNames}} {
		config := server.newConfig()
		config.Lookups[0].Transport, config.Updates.Transport, config.UpdatePattern = test.lookups, test.updates, test.pattern
		expectAllCorrect(t, runGenerator(t, config), 1)
	}
}

func TestGeneratorsOfOneRunAcceptEachOthersUpdates(t *testing.T) {
	config := startMockServer(t).newConfig()
	config.Start, config.GeneratorCount = time.Now().Add(time.Second), 2
	var results [2]*report.Result
	var group sync.WaitGroup
	for config.GeneratorIndex = range results {
		own := config
		group.Go(func() { results[own.GeneratorIndex] = runGenerator(t, own) })
	}
	group.Wait()
	require.NoError(t, results[0].Merge(results[1]))
	expectAllCorrect(t, results[0], 2)
}

func TestLateGeneratorCountsFromTheSchedule(t *testing.T) {
	const lateness = time.Second
	config := startMockServer(t).newConfig()
	// The idle phase keeps the run from being over before the generator is ready.
	config.Updates.Schedule, config.Lookups[0].Schedule = nil, append(config.Lookups[0].Schedule, Phase{0, time.Minute})
	config.Start = time.Now().Add(-testDuration - lateness)
	actual := runGenerator(t, config).Summarize().Series[report.SeriesLookups]
	if actual.Correct != testLookupCount || actual.P50 < report.ConvertDuration(lateness) {
		t.Errorf("summary = %+v, expected %d correct lookups that took at least %v", actual, testLookupCount, lateness)
	}
}

func TestFinalCheckCountsNamesAfterItsTimeoutAsLost(t *testing.T) {
	config := startMockServer(t).newConfig()
	config.FinalCheckTimeout = time.Nanosecond
	generator, err := NewGenerator(config)
	require.NoError(t, err)
	defer generator.Close()
	generator.Run(t.Context())
	time.Sleep(time.Until(generator.Start().Add(testDuration + time.Millisecond)))
	require.NoError(t, generator.CheckUpdatedNames(t.Context()))
	if final := generator.BuildResult().Summarize().Series[report.SeriesFinalCheck]; final.Lost == 0 || final.Lost != final.Scheduled {
		t.Errorf("final check = %+v, expected every name to be lost", final)
	}
}

func TestDiscardedUpdatesAreReportedAsWrong(t *testing.T) {
	server := startMockServer(t)
	server.configure(func() { server.discardsUpdates = true })
	result := runGenerator(t, server.newConfig())
	final := result.Summarize().Series[report.SeriesFinalCheck]
	if final.Wrong == 0 || final.Wrong != final.Scheduled || !strings.Contains(result.WrongExamples[0], "stale") {
		t.Errorf("expected every updated name to be stale:\n%s", result.FormatText())
	}
}

func TestFailedAndLostLookupsAreInfinite(t *testing.T) {
	server, queryCount := startMockServer(t), 0
	server.configure(func() {
		server.editResponse = func(response *dns.Msg) bool {
			queryCount++
			response.Rcode = dns.RcodeServerFailure
			return queryCount > 10
		}
	})
	config := server.newConfig()
	config.Timeout, config.Updates.Schedule = 2*time.Second, nil
	actual := runGenerator(t, config).Summarize().Series[report.SeriesLookups]
	if actual.Lost != 10 || actual.Failed != testLookupCount-10 || !actual.P50.IsInfinite() {
		t.Errorf("summary = %+v, expected 10 lost lookups, the others failed, and an infinite p50", actual)
	}
}

func TestUnansweredLookupsAreDividedByName(t *testing.T) {
	server := startMockServer(t)
	var expected report.Unanswered
	server.configure(func() {
		server.editResponse = func(response *dns.Msg) bool {
			switch index, exists := server.indexes[strings.ToLower(response.Question[0].Name)]; {
			case !exists:
				expected.NonexistentCount++
			case index == 0:
				expected.RecentlyUpdatedCount++
			default:
				expected.OtherCount++
			}
			response.Rcode = dns.RcodeServerFailure
			return true
		}
	})
	config := server.newConfig()
	config.UpdatePattern = HotName
	generator, err := NewGenerator(config)
	require.NoError(t, err)
	defer generator.Close()
	// The updates of name 0 end before the lookups begin.
	generator.loops[1](t.Context())
	generator.loops[0](t.Context())
	actual := generator.BuildResult().Unanswered
	server.configure(func() { require.Equal(t, expected, actual) })
	require.Positive(t, min(actual.NonexistentCount, actual.RecentlyUpdatedCount, actual.OtherCount))
}

// A closed loop would see one slow lookup here; the open loop keeps its schedule.
func TestStallDelaysEveryLookupScheduledDuringIt(t *testing.T) {
	server := startMockServer(t)
	stall := sync.OnceFunc(func() { time.Sleep(testDuration) })
	server.configure(func() { server.editResponse = func(*dns.Msg) bool { stall(); return true } })
	actual := runGenerator(t, server.newConfig()).Summarize().Series[report.SeriesLookups]
	if minimum := report.ConvertDuration(testDuration / 3); actual.P50 < minimum || actual.Correct != testLookupCount {
		t.Errorf("summary = %+v, expected %d correct lookups and a p50 of at least %v ms", actual, testLookupCount, minimum)
	}
}

func TestClosedLoopKeepsItsWindow(t *testing.T) {
	server := startMockServer(t)
	server.configure(func() { server.editResponse = func(*dns.Msg) bool { return false } })
	config := server.newConfig()
	config.Lookups[0].Outstanding, config.Lookups[0].WorkerCount, config.Updates.Schedule = 7, 2, nil
	config.Lookups[0].Schedule[0].Duration, config.Timeout = time.Second, time.Second
	if actual := runGenerator(t, config).Summarize().Series[report.SeriesLookups]; actual.Scheduled != 7 {
		t.Errorf("lookups sent to a silent server = %d, expected the window of 7", actual.Scheduled)
	}
}

func TestScheduleYieldsEachSendTimeOnce(t *testing.T) {
	schedule, err := ParseSchedule("2:2s,0:1s,4", time.Second)
	require.NoError(t, err)
	var actual []float64
	for worker := range 3 {
		for offset := range schedule.listTimes(worker, 3) {
			actual = append(actual, offset.Seconds())
		}
	}
	if expected := []float64{0, 0.5, 1, 1.5, 3, 3.25, 3.5, 3.75}; !slices.Equal(slices.Sorted(slices.Values(actual)), expected) {
		t.Errorf("send times = %v, expected %v", actual, expected)
	}
}

func FuzzParseSchedule(f *testing.F) {
	for _, text := range []string{"100", "1e3:2s,0:1m", "NaN", "-1", "5:0s", ""} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		schedule, err := ParseSchedule(text, time.Second)
		if duration := schedule.GetDuration(); err == nil && (duration <= 0 || duration > maxDuration || !isInRange(schedule.GetPeakRate(), 0, maxRate)) {
			t.Errorf("ParseSchedule(%q) accepted %v", text, schedule)
		}
	})
}

func TestPopularityFollowsZipf(t *testing.T) {
	const nameCount, drawCount = 1000, 400_000
	zone, err := registry.NewZone(registry.NewSpec(nameCount))
	require.NoError(t, err)
	config := NewConfig(zone)
	picker, counts, harmonicSum := newPicker(&config, 1), [nameCount]float64{}, 0.0
	for range drawCount {
		counts[picker.drawPopular()]++
	}
	for rank := 1.0; rank <= nameCount; rank++ {
		harmonicSum += 1 / rank
	}
	for _, index := range []int{0, 1, 9} {
		// The tolerance is at least 7 standard deviations.
		if expected := drawCount / harmonicSum / float64(index+1); math.Abs(counts[index]/expected-1) > 0.1 {
			t.Errorf("draws of index %d = %v, expected %.0f", index, counts[index], expected)
		}
	}
}

func TestInvalidConfigIsRejected(t *testing.T) {
	server := startMockServer(t)
	for expected, edit := range map[string]func(*Config){
		"zipf exponent":     func(c *Config) { c.ZipfExponent = 0.5 },
		"common start time": func(c *Config) { c.GeneratorCount = 2 },
		"in the past":       func(c *Config) { c.Start = time.Unix(1, 0) },
		"TSIG key":          func(c *Config) { c.TSIG.Secret = "not base64" },
		"transport":         func(c *Config) { c.Lookups[0].Transport = "quic" },
		"no server address": func(c *Config) { c.Updates.Servers = nil },
	} {
		config := server.newConfig()
		edit(&config)
		if _, err := NewGenerator(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one about %q", err, expected)
		}
	}
}
