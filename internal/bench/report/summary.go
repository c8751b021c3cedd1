package report

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// PromisedLatency is the bound of the promise on lookups under attack.
const PromisedLatency Milliseconds = 200

// Summary holds the figures that are derived from a Result.
type Summary struct {
	Series map[string]SeriesSummary `json:"series"`
	Usage  UsageSummary             `json:"usage"`
	Attack *AttackSummary           `json:"attack,omitempty"`
}

// SeriesSummary describes the outcomes of a set of requests.
type SeriesSummary struct {
	Scheduled      uint64  `json:"scheduled"`
	Correct        uint64  `json:"correct"`
	Failed         uint64  `json:"failed"`
	Lost           uint64  `json:"lost"`
	Wrong          uint64  `json:"wrong"`
	CorrectPercent float64 `json:"correct_percent"`
	// TimelyPercent is the share with a correct response within PromisedLatency.
	TimelyPercent    float64      `json:"timely_percent"`
	CorrectPerSecond float64      `json:"correct_per_second"`
	P50              Milliseconds `json:"p50_ms"`
	P99              Milliseconds `json:"p99_ms"`
	P999             Milliseconds `json:"p999_ms"`
	// MaxCorrect is the highest latency of a correct response.
	MaxCorrect Milliseconds `json:"max_correct_ms"`
	// WorstSecondP99 is the highest p99 of any window of one second.
	WorstSecondP99 Milliseconds `json:"worst_second_p99_ms"`
	LongestPause   Milliseconds `json:"longest_pause_ms"`
	// Seconds has one element for each whole second.
	Seconds []SecondSummary `json:"seconds,omitempty"`
}

// SecondSummary describes the requests that were scheduled in one second.
type SecondSummary struct {
	Correct uint64       `json:"correct"`
	P99     Milliseconds `json:"p99_ms"`
}

// UsageSummary relates the server processes' usage to the lookups of the same period.
type UsageSummary struct {
	// CPUProcessCount and MetricsProcessCount count the processes that the sums include.
	CPUProcessCount     int     `json:"cpu_process_count"`
	MetricsProcessCount int     `json:"metrics_process_count"`
	CPUSeconds          float64 `json:"cpu_seconds"`
	LookupsPerCPUSecond float64 `json:"lookups_per_cpu_second"`
	PSSBytes            uint64  `json:"pss_bytes"`
	// ReadsPerLookup is the number of fragment reads requested for each quorum lookup that the
	// processes started, those of a flood too.
	ReadsPerLookup float64 `json:"reads_per_lookup"`
	ParityDecodes  float64 `json:"parity_decodes"`
	// ShedRequests and ServedReadsPerSecond are by process name, without zeros.
	ShedRequests         map[string]float64 `json:"shed_requests"`
	ServedReadsPerSecond map[string]float64 `json:"served_reads_per_second"`
	// QuorumReadsPerSecond is what each front end passed on to its peers.
	QuorumReadsPerSecond map[string]float64 `json:"quorum_reads_per_second"`
	// Cells is nil without cells.
	Cells *CellSummary `json:"cells,omitempty"`
}

// CellSummary describes the servers of all cells.
type CellSummary struct {
	// PendingPercent is the share of their reads that met a pending key.
	PendingPercent float64 `json:"pending_percent"`
	// MaxPSSBytes is that of the largest one.
	MaxPSSBytes uint64 `json:"max_pss_bytes"`
}

// AttackSummary covers the time from the start of the first round to the end of the last.
type AttackSummary struct {
	Series map[string]SeriesSummary `json:"series"`
	// BeforeP99 has the p99 of each series in Attack.Before.
	BeforeP99 map[string]Milliseconds `json:"before_p99_ms"`
	Before    UsageSummary            `json:"before"`
	Steady    UsageSummary            `json:"steady"`
	// Groups covers the main lookups of the whole run, with the highest p99 first.
	Groups []GroupSummary `json:"groups"`
}

// GroupSummary describes the lookups of the shards that one set of servers holds.
type GroupSummary struct {
	Servers [kv.GroupSize]kv.ServerID `json:"servers"`
	// AttackedCount is the highest number of members that were attacked at once.
	AttackedCount int           `json:"attacked_count"`
	Lookups       SeriesSummary `json:"lookups"`
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

func summarizeHistogram(total Histogram, duration time.Duration) SeriesSummary {
	return SeriesSummary{
		Scheduled: total.Scheduled, Correct: total.Correct, Failed: total.Failed, Wrong: total.Wrong,
		Lost:             total.Scheduled - total.Correct - total.Failed - total.Wrong,
		CorrectPercent:   divideOrZero(100*float64(total.Correct), float64(total.Scheduled)),
		TimelyPercent:    divideOrZero(100*float64(total.countWithin(PromisedLatency)), float64(total.Scheduled)),
		CorrectPerSecond: divideOrZero(float64(total.Correct), duration.Seconds()),
		P50:              total.GetQuantile(0.5), P99: total.GetQuantile(0.99), P999: total.GetQuantile(0.999),
		MaxCorrect: total.getLatencyAtRank(total.Correct),
	}
}

// Summarize returns the figures of the series.
func (s *Series) Summarize() SeriesSummary {
	summary := summarizeHistogram(MergeHistograms(s.Intervals), time.Duration(len(s.Intervals))*IntervalDuration)
	summary.LongestPause = ConvertDuration(s.LongestPause)
	width := min(IntervalsPerSecond, len(s.Intervals))
	for end := width; end <= len(s.Intervals); end++ {
		window := MergeHistograms(s.Intervals[end-width : end])
		p99 := window.GetQuantile(0.99)
		summary.WorstSecondP99 = max(summary.WorstSecondP99, p99)
		if end > 0 && end%IntervalsPerSecond == 0 {
			summary.Seconds = append(summary.Seconds, SecondSummary{window.Correct, p99})
		}
	}
	return summary
}

// Summarize returns the figures of the run.
func (r *Result) Summarize() Summary {
	summary := Summary{Series: map[string]SeriesSummary{}, Usage: r.summarizeUsage(Period{To: r.Duration, Processes: r.Processes})}
	for _, series := range r.Series {
		summary.Series[series.Name] = series.Summarize()
	}
	if r.Attack != nil && len(r.Attack.Rounds) > 0 {
		summary.Attack = r.summarizeAttack()
	}
	return summary
}

func (r *Result) summarizeUsage(period Period) UsageSummary {
	var lookups Histogram
	for _, series := range r.Series {
		if series.Name != SeriesUpdates && series.Name != SeriesFinalCheck {
			lookups.Merge(MergeHistograms(series.Slice(period.From, period.To).Intervals))
		}
	}
	summary := UsageSummary{ShedRequests: map[string]float64{}, ServedReadsPerSecond: map[string]float64{}}
	summary.QuorumReadsPerSecond = map[string]float64{}
	var readCount, lookupCount float64
	for _, process := range period.Processes {
		if process.HasCPU {
			summary.CPUProcessCount++
			summary.CPUSeconds += process.CPUSeconds
			summary.PSSBytes += process.PSSBytes
		}
		if process.Counters == nil {
			continue
		}
		summary.MetricsProcessCount++
		lookupCount += process.sumCounters(lookupCounters)
		summary.QuorumReadsPerSecond[process.Name] = divideOrZero(process.sumCounters(lookupCounters), (period.To - period.From).Seconds())
		readCount += process.sumCounters(requestedReadCounters)
		summary.ParityDecodes += process.sumCounters(parityDecodeCounters)
		if shedCount := process.sumCounters(shedCounters); shedCount > 0 {
			summary.ShedRequests[process.Name] = shedCount
		}
		if servedCount := process.sumCounters(servedReadCounters); servedCount > 0 {
			summary.ServedReadsPerSecond[process.Name] = divideOrZero(servedCount, (period.To - period.From).Seconds())
		}
	}
	summary.LookupsPerCPUSecond = divideOrZero(float64(lookups.Correct), summary.CPUSeconds)
	summary.ReadsPerLookup = divideOrZero(readCount, lookupCount)
	summary.Cells = summarizeCells(period.Processes)
	return summary
}

func summarizeCells(processes []ProcessUsage) (summary *CellSummary) {
	var pendingCount, readCount float64
	for _, process := range processes {
		if process.Cell != "" {
			pendingCount, readCount = pendingCount+process.Counters[PendingReadCounter], readCount+process.Counters[CellReadCounter]
			summary = cmp.Or(summary, &CellSummary{})
			summary.PendingPercent, summary.MaxPSSBytes = divideOrZero(100*pendingCount, readCount), max(summary.MaxPSSBytes, process.PSSBytes)
		}
	}
	return summary
}

func (r *Result) summarizeAttack() *AttackSummary {
	rounds := r.Attack.Rounds
	summary := &AttackSummary{
		Series: map[string]SeriesSummary{}, BeforeP99: map[string]Milliseconds{},
		Before: r.summarizeUsage(r.Attack.Before), Steady: r.summarizeUsage(r.Attack.Steady),
	}
	for _, series := range r.Series {
		if series.Name != SeriesFinalCheck {
			attacked := series.Slice(rounds[0].From, rounds[len(rounds)-1].To)
			attacked.LongestPause = series.LongestPause
			summary.Series[series.Name] = attacked.Summarize()
			before := series.Slice(r.Attack.Before.From, r.Attack.Before.To)
			summary.BeforeP99[series.Name] = before.Summarize().P99
		}
	}
	byGroup := map[[kv.GroupSize]kv.ServerID][]Histogram{}
	for shard, histogram := range r.FindSeries(SeriesLookups).Shards {
		if histogram.Scheduled > 0 && shard < len(r.Attack.Groups) {
			byGroup[r.Attack.Groups[shard]] = append(byGroup[r.Attack.Groups[shard]], histogram)
		}
	}
	for servers := range byGroup {
		group := GroupSummary{Servers: servers, Lookups: summarizeHistogram(MergeHistograms(byGroup[servers]), r.Duration)}
		for _, round := range rounds {
			group.AttackedCount = max(group.AttackedCount, CountMembers(servers, round.Targets))
		}
		summary.Groups = append(summary.Groups, group)
	}
	slices.SortFunc(summary.Groups, func(a, b GroupSummary) int {
		return cmp.Or(cmp.Compare(b.Lookups.P99, a.Lookups.P99), slices.Compare(a.Servers[:], b.Servers[:]))
	})
	return summary
}

// CountMembers returns the number of a group's servers that are among targets.
func CountMembers(group [kv.GroupSize]kv.ServerID, targets []kv.ServerID) (count int) {
	for _, server := range group {
		if slices.Contains(targets, server) {
			count++
		}
	}
	return count
}
