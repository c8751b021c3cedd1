// Package querystats describes the queries of one front end: the busiest sources, suffixes and types (top.go), the mix of its
// ordinary traffic (baseline.go), and the share of that traffic that fails (failures.go).
//
// Each worker has a Sampler, which passes about samplesPerSecond queries to the shared Recorder, whatever the rate. Every other
// query costs a decrement and one probe of a small table.
package querystats

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/dns/rule"
)

const (
	samplesPerSecond = 100
	// After maxBurstCount samples without a call of Sampler.Adjust, the interval doubles.
	maxBurstCount = 32
	// A network is an IPv4 /24 or an IPv6 /48, as in package admission.
	ipv4NetworkBits, ipv6NetworkBits = 24, 48
)

// Recorder is safe for concurrent use.
type Recorder struct {
	panel panel
	// mutex guards the other fields, and the changes of panel.
	mutex    sync.Mutex
	samplers []*Sampler
	top      topWindow
	baseline baseline
}

// NewRecorder returns the Recorder of a front end that starts at now.
func NewRecorder(now time.Time) *Recorder {
	return &Recorder{top: topWindow{startedAt: now}, panel: panel{multiplier: rand.Uint64() | 1}, baseline: baseline{coverage: 1}}
}

// Sampler belongs to one worker, and is not safe for concurrent use.
type Sampler struct {
	recorder *Recorder
	// Each query is sampled with the probability 1/interval. remainingCount more of them end with the next sample.
	interval, remainingCount int
	// queryCount and sampleCount start at adjustedAt.
	queryCount, sampleCount int
	adjustedAt              time.Time
	outcomes                [panelSlotCount]outcomeCounters
	newcomerOutcomes        outcomeCounters
}

// NewSampler returns the Sampler of a further worker.
func (r *Recorder) NewSampler() *Sampler {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	sampler := &Sampler{recorder: r, interval: 1, remainingCount: 1}
	r.samplers = append(r.samplers, sampler)
	return sampler
}

// Adjust follows the rate of queries. The worker calls it about ten times a second while it has any.
func (s *Sampler) Adjust(now time.Time) {
	if elapsed := now.Sub(s.adjustedAt); elapsed > 0 {
		s.interval = max(int(float64(s.queryCount)/elapsed.Seconds()/samplesPerSecond), 1)
		s.queryCount, s.sampleCount, s.adjustedAt = 0, 0, now
		s.drawGap()
	}
}

// drawGap uses the geometric distribution, which has no memory, so a change of the interval causes no bias.
func (s *Sampler) drawGap() {
	s.remainingCount = 1 + int(math.Log(1-rand.Float64())/math.Log1p(-1/float64(s.interval)))
}

// CountQuery reports whether the query is in the sample. The caller then passes it to AddSample.
func (s *Sampler) CountQuery() bool {
	s.queryCount++
	s.remainingCount--
	return s.remainingCount <= 0
}

// Sample is one query. It stands for Weight queries that have reached the machine, for each one that has reached the worker.
type Sample struct {
	rule.Query
	// ApexSize is the size of the name of the query's zone, or 0 outside every zone.
	ApexSize int
	Weight   float64
	// IsRefused keeps the query out of the baseline.
	IsRefused bool
}

// AddSample does not retain sample.
func (s *Sampler) AddSample(sample *Sample, now time.Time) {
	r, weight := s.recorder, int64(sample.Weight*float64(s.interval)+rand.Float64())
	if s.sampleCount++; s.sampleCount%maxBurstCount == 0 {
		s.interval *= 2
	}
	s.drawGap()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.top.add(sample, weight, now)
	if !sample.IsRefused && len(r.baseline.pending) < baselineSize {
		query := sample.Query
		query.Name = slices.Clone(query.Name)
		r.baseline.pending = append(r.baseline.pending, &query)
	}
}

func getNetwork(client netip.Addr) netip.Prefix {
	if client.Is4() {
		return netip.PrefixFrom(client, ipv4NetworkBits).Masked()
	}
	return netip.PrefixFrom(client, ipv6NetworkBits).Masked()
}
