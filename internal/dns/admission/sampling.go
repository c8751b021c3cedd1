package admission

import (
	"math/bits"
	"net/netip"
	"time"
)

// Receiving a datagram costs as much as the kernel's work before it, so a worker that refuses most of a flood would still lose
// other queries in a full socket. It therefore has its sockets pass only a sample from each source that it mostly refuses.

const (
	// NewNetworks is the Source of all networks that are not established.
	NewNetworks Source = 0
	// maxSampledSources and maxSampleShift bound Sampling.
	maxSampledSources, maxSampleShift = 256, 4
)

// Source is NewNetworks, or the hash of one network, which is odd.
type Source uint32

// Sampling says that one of 2^shift datagrams from each listed Source is received.
type Sampling map[Source]int

// sampler adjusts a Sampling, so that each source in it has some queries refused, but at most half of them.
type sampler struct {
	sampling Sampling
	// counts covers the sources in sampling, and those with a refusal since updatedAt.
	counts    map[Source]sourceCounts
	updatedAt time.Duration
	// proofCount is the State.ProofCount of the change that was reported at provedAt.
	proofCount uint32
	provedAt   time.Duration
}

// sourceCounts has earlierRefused of its refusals from before the current tick.
type sourceCounts struct{ refused, passed, earlierRefused int }

// recordSource counts a query by whether the quota of its source's cost has refused it.
func (g *Gate) recordSource(client netip.Addr, network *Network, isRefused bool) {
	s, source := &g.sampler, NewNetworks
	if !isRefused && len(s.counts) == 0 {
		return
	}
	if state := g.policy.state; network != &state.Newcomers {
		source = state.hashNetwork(client)
	}
	counts, isCounted := s.counts[source]
	if isRefused {
		counts.refused++
	} else {
		counts.passed++
	}
	if isRefused || isCounted {
		s.counts[source] = counts
	}
}

// IsSampling reports whether the sockets pass only a sample from some source.
func (g *Gate) IsSampling() bool { return len(g.sampler.sampling) > 0 }

// GetSampleShift returns the element of Sampling that applies to client, and whether that is the one of NewNetworks.
func (g *Gate) GetSampleShift(client netip.Addr) (shift int, isNewcomer bool) {
	if state := g.policy.state; state.isEstablished(g.observe(client, 0)) {
		return g.sampler.sampling[state.hashNetwork(client)], false
	}
	return g.sampler.sampling[NewNetworks], true
}

// UpdateSampling follows each batch. While sampling is not empty, it must also be called without queries, every FullDelay.
// The result is valid until the next call.
func (g *Gate) UpdateSampling(queue Queue, now time.Duration) (sampling Sampling, hasChanged bool) {
	s := &g.sampler
	switch {
	case now-s.updatedAt >= tick:
		s.updatedAt = now
		for source := range s.counts {
			hasChanged = s.adjustShift(source) || hasChanged
		}
	case queue.Fill >= 0.25 && s.counts[NewNetworks].refused >= MinNewcomerQuota:
		// The queue would overflow before the tick ends.
		hasChanged = s.adjustShift(NewNetworks)
	}
	// The filter has to learn of a new proof, but is too costly to compile for each one.
	if proofCount := g.policy.state.ProofCount.Load(); s.sampling[NewNetworks] > 0 && proofCount != s.proofCount && now-s.provedAt >= tick {
		s.proofCount, s.provedAt, hasChanged = proofCount, now, true
	}
	return s.sampling, hasChanged
}

func (s *sampler) adjustShift(source Source) (hasChanged bool) {
	counts, previous := s.counts[source], s.sampling[source]
	shift, excess := previous, counts.refused/(counts.passed+2*MinQuota)
	switch {
	case counts.refused == counts.earlierRefused:
		shift = max(shift-1, 0)
	case source != NewNetworks && excess == 0 && counts.refused > counts.passed:
		// One tick has too few queries of this network for a decision.
		counts.earlierRefused = counts.refused
		s.counts[source] = counts
		return false
	case source == NewNetworks:
		shift += bits.Len(uint(excess))
	case shift > 0 || len(s.sampling) < maxSampledSources:
		// The refusals of one network come in bursts, so a larger step would leave it less than its share.
		shift += min(excess, 1)
	}
	s.sampling[source], s.counts[source] = min(shift, maxSampleShift), sourceCounts{}
	if shift == 0 {
		delete(s.sampling, source)
		delete(s.counts, source)
	}
	return s.sampling[source] != previous
}
