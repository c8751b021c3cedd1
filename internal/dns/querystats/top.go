package querystats

import (
	"cmp"
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"github.com/apache/datasketches-go/frequencies"

	"github.com/stripedns/stripedns/internal/dns/rule"
)

const (
	// A Top covers the current bucket and the earlier ones, so between 50 and 60 s.
	bucketCount, bucketDuration = 6, 10 * time.Second
	// sketchSize bounds each sketch at 768 keys. A count is too low by at most 3.5/sketchSize of the sketch's total.
	sketchSize = 1024
	// MaxSuffixDepth is the number of labels below a zone's apex that are counted.
	MaxSuffixDepth = 3
	// MaxKeyCount bounds each map of a Top.
	MaxKeyCount = 200
)

// Top holds the busiest keys of about the last minute, each with its queries per second.
type Top struct {
	QueriesPerSecond float64
	// Networks and Types have the keys of a rule.Rule. Suffixes has wire-format names, and counts a query for each of its suffixes.
	Networks, Suffixes, Types map[string]float64
}

type sketch = frequencies.ItemsSketch[string]

// seededHasher keeps an attacker from choosing names that collide.
type seededHasher struct{ seed maphash.Seed }

func (h seededHasher) Hash(key string) uint64 { return maphash.String(h.seed, key) }

func newSketch() *sketch {
	created, err := frequencies.NewFrequencyItemsSketchWithMaxMapSize(sketchSize, seededHasher{maphash.MakeSeed()}, nil)
	if err != nil {
		panic(err) // sketchSize is a power of 2.
	}
	return created
}

// topBucket covers the period with its number. Its sketches are nil until the first sample.
type topBucket struct {
	number                    int
	networks, suffixes, types *sketch
}

type topWindow struct {
	startedAt time.Time
	buckets   [bucketCount]topBucket
}

func (w *topWindow) getBucketNumber(now time.Time) int {
	return int(max(now.Sub(w.startedAt), 0) / bucketDuration)
}

func (w *topWindow) add(sample *Sample, weight int64, now time.Time) {
	number := w.getBucketNumber(now)
	bucket := &w.buckets[number%bucketCount]
	if bucket.networks == nil || bucket.number != number {
		*bucket = topBucket{number, newSketch(), newSketch(), newSketch()}
	}
	// UpdateMany fails only for a negative weight.
	_ = bucket.networks.UpdateMany(getNetwork(sample.Client).String(), weight)
	_ = bucket.types.UpdateMany(rule.FormatType(sample.Type), weight)
	var suffixes []string
	for name := string(sample.Name); ; name = name[1+name[0]:] {
		if suffixes = append(suffixes, name); len(name) <= max(sample.ApexSize, 1) {
			break
		}
	}
	for _, suffix := range suffixes[max(len(suffixes)-1-MaxSuffixDepth, 0):] {
		_ = bucket.suffixes.UpdateMany(suffix, weight)
	}
}

// GetTop returns the figures of the minute before now.
func (r *Recorder) GetTop(now time.Time) Top {
	top, number := Top{Networks: map[string]float64{}, Suffixes: map[string]float64{}, Types: map[string]float64{}}, r.top.getBucketNumber(now)
	firstNumber := max(number-bucketCount+1, 0)
	seconds := max(now.Sub(r.top.startedAt)-time.Duration(firstNumber)*bucketDuration, time.Second).Seconds()
	for index := range bucketCount {
		// The workers wait for the mutex, so it is released after each bucket.
		r.mutex.Lock()
		if bucket := &r.top.buckets[index]; bucket.networks != nil && bucket.number >= firstNumber {
			top.QueriesPerSecond += float64(bucket.types.GetStreamLength()) / seconds
			addRates(top.Networks, bucket.networks, seconds)
			addRates(top.Suffixes, bucket.suffixes, seconds)
			addRates(top.Types, bucket.types, seconds)
		}
		r.mutex.Unlock()
	}
	for _, rates := range []map[string]float64{top.Networks, top.Suffixes, top.Types} {
		for _, key := range SortKeys(rates)[min(len(rates), MaxKeyCount):] {
			delete(rates, key)
		}
	}
	return top
}

// addRates uses the lower bounds, so that the random keys of a flood do not gain the sketch's error.
func addRates(rates map[string]float64, counts *sketch, seconds float64) {
	rows, _ := counts.GetFrequentItems(frequencies.ErrorTypeEnum.NoFalseNegatives) // It fails only for a nil key.
	for index := range rows {
		rates[rows[index].GetItem()] += float64(rows[index].GetLowerBound()) / seconds
	}
}

// SortKeys returns the keys of rates, the busiest first.
func SortKeys(rates map[string]float64) []string {
	return slices.SortedFunc(maps.Keys(rates), func(a, b string) int {
		return cmp.Or(cmp.Compare(rates[b], rates[a]), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
}
