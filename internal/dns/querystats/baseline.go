package querystats

import (
	"math/rand/v2"

	"github.com/stripedns/stripedns/internal/dns/rule"
)

const (
	baselineSize = 512
	// A period weighs as much as its queries, up to fullWeight, so that no rate of a flood outweighs the time before it.
	fullWeight = 100
	// maxHistoryWeight makes the baseline forget with a time constant of 30 minutes, and maxDailyWeight with one of a day.
	maxHistoryWeight, maxDailyWeight = 1800 * fullWeight, 86400 * fullWeight
	// The usual rate follows the first startPeriodCount busy periods at once, and then rises by at most maxRateStep in a period.
	startPeriodCount, maxRateStep = 3, 1.01
)

// baseline is a sample of the ordinary queries: those of the periods without an overload.
type baseline struct {
	// queries is empty, or has baselineSize elements. pending has the samples of the current period.
	queries, pending []*rule.Query
	historyWeight    float64
	// dailyQueries is like queries, but a flood below the capacity takes hours, not minutes, to become a part of it.
	dailyQueries    []*rule.Query
	dailyWeight     float64
	busyPeriodCount int
	// usualRate is in queries per second.
	usualRate float64
	// coverage is the share of the ordinary queries that the networks of the panel send, and nameErrorShare that for nonexistent names.
	coverage, nameErrorShare float64
	// The share of the new networks falls after a start, which the recent value follows. The mean of the history bounds a flood's effect on it.
	recentNewcomerShare, meanNewcomerShare float64
	// panelWeight is the historyWeight of nameErrorShare.
	panelWeight float64
}

// learn adds a period without an overload. One above the usual rate counts less, because it may be an attack.
func (b *baseline) learn(queryCount, seconds float64, panelCounts outcomeCounts, newcomerShare float64) {
	rate := queryCount / seconds
	if rate >= fullWeight {
		b.busyPeriodCount++
	}
	if b.busyPeriodCount <= startPeriodCount {
		b.usualRate = rate
	} else {
		b.usualRate = min(max(rate, b.usualRate/maxRateStep, fullWeight), b.usualRate*maxRateStep)
	}
	discount := min(b.usualRate/rate, 1)
	weight := min(queryCount, fullWeight) * discount * discount
	if len(b.queries) == 0 {
		b.queries, b.dailyQueries = make([]*rule.Query, baselineSize), make([]*rule.Query, baselineSize)
	} else {
		total := panelCounts.sum()
		// The panel grows with the first periods, so its coverage forgets quickly.
		b.coverage += (divide(total, queryCount) - b.coverage) * weight / fullWeight / 2
		panelWeight := weight * divide(total, fullWeight)
		b.panelWeight = min(b.panelWeight+panelWeight, maxHistoryWeight)
		b.nameErrorShare += (divide(panelCounts[NameError]+panelCounts[NameRefused], total) - b.nameErrorShare) * divide(panelWeight, b.panelWeight)
	}
	b.historyWeight = min(b.historyWeight+weight, maxHistoryWeight)
	b.recentNewcomerShare += (newcomerShare - b.recentNewcomerShare) * weight / min(b.historyWeight, fullWeight)
	b.meanNewcomerShare += (newcomerShare - b.meanNewcomerShare) * weight / b.historyWeight
	b.dailyWeight = min(b.dailyWeight+weight, maxDailyWeight)
	b.replaceQueries(b.queries, weight/b.historyWeight)
	b.replaceQueries(b.dailyQueries, weight/b.dailyWeight)
}

// replaceQueries replaces each of queries by one of b.pending, with the given probability.
func (b *baseline) replaceQueries(queries []*rule.Query, probability float64) {
	for index := range queries {
		if rand.Float64() < probability {
			queries[index] = b.pending[rand.IntN(len(b.pending))]
		}
	}
}

func (b *baseline) getNewcomerShare() float64 { return min(b.recentNewcomerShare, b.meanNewcomerShare) }

// isKnown is false until the baseline has as much weight as one busy period.
func (b *baseline) isKnown() bool { return b.historyWeight >= fullWeight }

func getShare(queries []*rule.Query, matches func(*rule.Query) bool) float64 {
	count := 0
	for _, query := range queries {
		if matches(query) {
			count++
		}
	}
	return divide(float64(count), float64(len(queries)))
}

// MeasureOrdinary returns the usual rate of queries, and the share of the baseline that matches. The rate is 0 without a baseline.
func (r *Recorder) MeasureOrdinary(matches func(*rule.Query) bool) (queriesPerSecond, share float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.baseline.isKnown() {
		return 0, 0
	}
	return r.baseline.usualRate, getShare(r.baseline.queries, matches)
}

// divide returns the share of part in whole, or 0 if there is nothing.
func divide(part, whole float64) float64 {
	if whole <= 0 {
		return 0
	}
	return min(part/whole, 1)
}
