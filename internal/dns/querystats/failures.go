package querystats

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/dns/rule"
)

// A front end cannot tell an ordinary query from one of a flood. Its limits, however, treat all queries alike that share a network
// and a kind of name. An ordinary query therefore fails as often as all queries of its network and kind do. The workers count the
// outcomes for the networks of the baseline, the panel, and EndPeriod weights each network by its share of the baseline.
// The new networks share one quota, and most are in no sample, so they count as one further network.

const (
	// A network whose slot is taken is left out, which happens to at most an eighth of them.
	panelSlotBits  = 11
	panelSlotCount = 1 << panelSlotBits
	// maxCalmRefusedShare is the share of refused queries up to which a period adds to the baseline.
	maxCalmRefusedShare = 0.01
	// Rules may block maxAttackShare of the baseline without counting as failures, because it can hold the start of the attack.
	maxAttackShare = 0.1
)

// Outcome is the end of a query.
type Outcome uint8

// The outcomes.
const (
	Answered Outcome = iota
	NameError
	// Failed is SERVFAIL, or a response that the rate limit has truncated or dropped.
	Failed
	// NameRefused is a nonexistent or random name without its answer, and SourceRefused a query of any name that a quota has refused.
	NameRefused
	SourceRefused
	outcomeCount
)

type (
	outcomeCounters [outcomeCount]atomic.Uint32
	outcomeCounts   [outcomeCount]float64
)

func (c outcomeCounts) sum() (total float64) {
	for _, count := range c {
		total += count
	}
	return total
}

// panel is a direct-mapped table of networks.
type panel struct {
	multiplier uint64
	keys       [panelSlotCount]atomic.Uint64
	// weights counts the baseline's queries of each slot, and slots lists those with any.
	weights [panelSlotCount]uint16
	slots   []int
}

// findSlot returns a key that is not 0.
func (p *panel) findSlot(client netip.Addr) (slot int, key uint64) {
	bytes := client.As16()
	if key = binary.BigEndian.Uint64(bytes[:])>>(64-ipv6NetworkBits) | 1<<63; client.Is4() {
		key = binary.BigEndian.Uint64(bytes[8:]) >> (32 - ipv4NetworkBits)
	}
	hash := key * p.multiplier
	return int((hash ^ hash>>32) * p.multiplier >> (64 - panelSlotBits)), key
}

func (p *panel) rebuild(queries []*rule.Query) {
	previous := p.slots
	p.weights, p.slots = [panelSlotCount]uint16{}, nil
	for _, query := range queries {
		if slot, key := p.findSlot(query.Client); p.weights[slot] == 0 {
			p.keys[slot].Store(key)
			p.weights[slot], p.slots = 1, append(p.slots, slot)
		} else if p.keys[slot].Load() == key {
			p.weights[slot]++
		}
	}
	for _, slot := range previous {
		if p.weights[slot] == 0 {
			p.keys[slot].Store(0)
		}
	}
}

// CountOutcome records count queries of client. isNewcomer says that they share the quota of the new networks.
func (s *Sampler) CountOutcome(client netip.Addr, isNewcomer bool, outcome Outcome, count int) {
	p := &s.recorder.panel
	if isNewcomer {
		s.newcomerOutcomes[outcome].Add(uint32(count))
	} else if slot, key := p.findSlot(client); p.keys[slot].Load() == key {
		s.outcomes[slot][outcome].Add(uint32(count))
	}
}

// Period holds the counts of a front end since the last call of EndPeriod.
type Period struct {
	Duration time.Duration
	// Of QueryCount queries, UnansweredCount got no answer: no response, SERVFAIL, or TC from a limit or a rule.
	QueryCount, UnansweredCount float64
	// These are parts of UnansweredCount. RefusedCount is that of the quotas, and includes SuspectCount: the invalid, nonexistent or random.
	RefusedCount, SuspectCount, RateLimitedCount, BlockedCount float64
	// LostShare is the probability with which the queues of the sockets have lost a query or its response.
	LostShare float64
}

// EndPeriod estimates the ordinary queries of period, and those of them that got no answer. Both are exact if no limit or rule has applied.
func (r *Recorder) EndPeriod(period Period, rules rule.Set) (ordinaryCount, failedCount float64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	b, excludedCount := &r.baseline, period.SuspectCount+period.BlockedCount
	ordinaryCount, failedCount = max(period.QueryCount-excludedCount, 0), max(period.UnansweredCount-excludedCount, 0)
	total, panelCount, answeredShare := r.takePanelCounts()
	newcomers := r.takeCounts(func(sampler *Sampler) *outcomeCounters { return &sampler.newcomerOutcomes })
	if period.RefusedCount+period.RateLimitedCount > 0 && b.isKnown() && total.sum() > 0 {
		ordinaryCount = min(panelCount/b.coverage/(1-min(period.LostShare, 0.999)), period.QueryCount-period.BlockedCount)
		if newcomers.sum() > 0 {
			answeredShare += (newcomers.getAnsweredShare(b.nameErrorShare) - answeredShare) * b.getNewcomerShare()
		}
		failedCount = ordinaryCount * (1 - answeredShare*(1-period.LostShare))
	}
	if period.BlockedCount > 0 && b.isKnown() {
		if share := getShare(b.queries, rules.Blocks); share > maxAttackShare && getShare(b.dailyQueries, rules.Blocks) > maxAttackShare {
			blockedCount := min(period.BlockedCount, share*b.usualRate*period.Duration.Seconds())
			ordinaryCount, failedCount, b.pending = ordinaryCount+blockedCount, failedCount+blockedCount, nil
		}
	}
	if count := period.QueryCount - period.BlockedCount; len(b.pending) > 0 && count > 0 && period.RefusedCount <= maxCalmRefusedShare*count {
		b.learn(count, period.Duration.Seconds(), total, divide(newcomers.sum(), count))
		r.panel.rebuild(b.queries)
	}
	b.pending = nil
	return ordinaryCount, min(failedCount, ordinaryCount)
}

// takeCounts resets the counters that selectCounters returns, and returns their sum over all workers.
func (r *Recorder) takeCounts(selectCounters func(*Sampler) *outcomeCounters) (counts outcomeCounts) {
	for _, sampler := range r.samplers {
		for outcome := range outcomeCount {
			if counter := &selectCounters(sampler)[outcome]; counter.Load() > 0 {
				counts[outcome] += float64(counter.Swap(0))
			}
		}
	}
	return counts
}

// getAnsweredShare returns the probability of an answer for an ordinary query from the source of c.
func (c outcomeCounts) getAnsweredShare(nameErrorShare float64) float64 {
	return (1 - divide(c[SourceRefused], c.sum())) * (1 - nameErrorShare*divide(c[NameRefused], c[NameError]+c[NameRefused])) *
		(1 - divide(c[Failed], c[Failed]+c[NameError]+c[Answered]))
}

// takePanelCounts resets the counters of the panel. It returns their sum, the ordinary queries among those, and the answered share of the baseline.
func (r *Recorder) takePanelCounts() (total outcomeCounts, ordinaryCount, answeredShare float64) {
	// The networks without a query in the period are represented by those with at most maxRareCount, each for at most maxSilentFactor.
	const maxRareCount, maxSilentFactor = 2, 8
	var weightSum, answeredSum, silentWeight, rareWeight, rareAnsweredSum float64
	nameErrorShare := r.baseline.nameErrorShare
	for _, slot := range r.panel.slots {
		counts := r.takeCounts(func(sampler *Sampler) *outcomeCounters { return &sampler.outcomes[slot] })
		count, weight := counts.sum(), float64(r.panel.weights[slot])
		if count == 0 {
			silentWeight += weight
			continue
		}
		for outcome := range counts {
			total[outcome] += counts[outcome]
		}
		answered := weight * counts.getAnsweredShare(nameErrorShare)
		if weightSum, answeredSum = weightSum+weight, answeredSum+answered; count <= maxRareCount {
			rareWeight, rareAnsweredSum = rareWeight+weight, rareAnsweredSum+answered
		}
		ordinaryCount += min(count, (count-counts[NameError]-counts[NameRefused]+1)/(1-nameErrorShare))
	}
	if rareWeight > 0 {
		// The baseline's queries from new networks are among the silent ones, and EndPeriod adds those.
		silentWeight = max(silentWeight-r.baseline.getNewcomerShare()*(weightSum+silentWeight), 0)
		factor := min(silentWeight/rareWeight, maxSilentFactor)
		weightSum, answeredSum = weightSum+factor*rareWeight, answeredSum+factor*rareAnsweredSum
	}
	return total, ordinaryCount, divide(answeredSum, weightSum)
}
