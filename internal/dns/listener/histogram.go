package listener

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// The regular bounds are 2, 3, 4, 6, 8, 12, ... times latencyUnit, up to 9.8 s.
	latencyUnit       = 25 * time.Microsecond
	regularBoundCount = 36
	// The last bucket has no bound.
	latencyBucketCount = regularBoundCount + len(serviceBounds) + 1
)

// serviceBounds holds the promise for p99, and from specification 10 of ICANN's Registry Agreement the limits for UDP and for TCP.
// At five times its limit, a query counts as unanswered there.
var serviceBounds = [...]time.Duration{
	200 * time.Millisecond, 500 * time.Millisecond, 1500 * time.Millisecond, 2500 * time.Millisecond, 7500 * time.Millisecond,
}

// latencyBounds holds the upper bound of each bucket. That of the last serves only the interpolation.
var latencyBounds = func() (bounds [latencyBucketCount]time.Duration) {
	for index := range regularBoundCount + 1 {
		bounds[index] = time.Duration(2+index%2) << (index / 2) * latencyUnit
	}
	copy(bounds[regularBoundCount+1:], serviceBounds[:])
	slices.Sort(bounds[:])
	return bounds
}()

// latencyHistogram costs two atomic additions per sample, and no search below serviceBounds.
type latencyHistogram struct {
	buckets [latencyBucketCount]atomic.Uint64
	sum     atomic.Int64
}

func (h *latencyHistogram) record(latency time.Duration) {
	latency = max(latency, 0)
	index := 0
	if latency > serviceBounds[0] {
		index, _ = slices.BinarySearch(latencyBounds[:latencyBucketCount-1], latency)
	} else if units := uint64(latency / latencyUnit); units >= 2 {
		exponent := bits.Len64(units) - 2
		index = 2*exponent + int(units>>exponent) - 1
	}
	h.buckets[index].Add(1)
	h.sum.Add(int64(latency))
}

func getBucketBound(index int) time.Duration { return latencyBounds[index] }

// latencyTotals is a sum of histograms.
type latencyTotals struct {
	buckets [latencyBucketCount]uint64
	count   uint64
	seconds float64
}

func (t *latencyTotals) add(h *latencyHistogram) {
	for index := range t.buckets {
		count := h.buckets[index].Load()
		t.buckets[index] += count
		t.count += count
	}
	t.seconds += time.Duration(h.sum.Load()).Seconds()
}

// LatencyCounts holds the samples of one period in each bucket.
type LatencyCounts [latencyBucketCount]uint32

func (t *latencyTotals) getCountsSince(earlier *latencyTotals) (counts LatencyCounts) {
	for index := range counts {
		counts[index] = uint32(min(t.buckets[index]-earlier.buckets[index], math.MaxUint32))
	}
	return counts
}

// getQuantileSince interpolates a quantile of the samples added after earlier; 0 if there are none.
func (t *latencyTotals) getQuantileSince(earlier *latencyTotals, quantile float64) time.Duration {
	return GetLookupQuantile([]*Snapshot{{LookupsPerSecond: 1, LookupCounts: t.getCountsSince(earlier)}}, quantile)
}

// GetLookupQuantile interpolates a quantile of the lookups of several front ends; 0 if there are none.
func GetLookupQuantile(snapshots []*Snapshot, quantile float64) time.Duration {
	var rates [latencyBucketCount]float64
	var rank float64
	for _, snapshot := range snapshots {
		var total float64
		for _, count := range snapshot.LookupCounts {
			total += float64(count)
		}
		// The periods of the snapshots differ.
		for index, count := range snapshot.LookupCounts {
			rate := snapshot.LookupsPerSecond * float64(count) / max(total, 1)
			rates[index], rank = rates[index]+rate, rank+quantile*rate
		}
	}
	var lower time.Duration
	for index, upper := range latencyBounds {
		if rate := rates[index]; rate > 0 && rank <= rate {
			return lower + time.Duration(math.Round(float64(upper-lower)*rank/rate))
		}
		rank, lower = rank-rates[index], upper
	}
	return 0
}

// CountLatencies returns the LatencyCounts of samples.
func CountLatencies(samples ...time.Duration) LatencyCounts {
	var histogram latencyHistogram
	var totals latencyTotals
	for _, sample := range samples {
		histogram.record(sample)
	}
	totals.add(&histogram)
	return totals.getCountsSince(&latencyTotals{})
}
