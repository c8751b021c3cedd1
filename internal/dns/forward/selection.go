package forward

import (
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxClockDeviation is far above the error of a clockReading, and far below the usual fudge of a TSIG signature.
const maxClockDeviation = 10 * time.Second

// linkRank orders the links before their cost does. A link is used only while none of a lower rank answers.
// No rank excludes a link, because some requests need neither a quorum nor a clock.
type linkRank int

const (
	rankHealthy linkRank = iota
	// rankWrongClock is that of a server whose clock deviates from the median, and which may therefore reject valid signatures.
	rankWrongClock
	rankNoQuorum
)

// candidate is a link that is not silent.
type candidate struct {
	*link
	serverTime int64
	rank       linkRank
}

// listCandidates overwrites buffer with the candidates, in the order of their domains from firstIndex.
func (c *Client) listCandidates(buffer []candidate, firstIndex uint64) []candidate {
	now, candidates, times := time.Now(), buffer[:0], make([]int64, 0, kv.GroupSize)
	for offset := range uint64(kv.GroupSize) {
		if l := c.links[(firstIndex+offset)%kv.GroupSize].Load(); l != nil && !l.period.Load().hasEnded() {
			serverTime := l.lastReading.Load().estimateServerTime(now)
			candidates, times = append(candidates, candidate{link: l, serverTime: serverTime}), append(times, serverTime)
		}
	}
	if len(times)%2 == 0 {
		times = append(times, now.UnixNano()) // This process's clock breaks a tie.
	}
	slices.Sort(times)
	for index, listed := range candidates {
		switch {
		case listed.lacksQuorum.Load():
			candidates[index].rank = rankNoQuorum
		case time.Duration(listed.serverTime-times[len(times)/2]).Abs() > maxClockDeviation:
			candidates[index].rank = rankWrongClock
		default:
			candidates[index].rank = rankHealthy
		}
	}
	return candidates
}

// listBestCandidates is listCandidates for those of the lowest rank.
func (c *Client) listBestCandidates(buffer []candidate, firstIndex uint64) []candidate {
	candidates, lowestRank := c.listCandidates(buffer, firstIndex), rankNoQuorum
	for _, listed := range candidates {
		lowestRank = min(lowestRank, listed.rank)
	}
	return slices.DeleteFunc(candidates, func(listed candidate) bool { return listed.rank != lowestRank })
}

// chooseLink returns the best candidate with the lowest cost, or nil. It leaves out those that have not answered since answeredSince.
func (c *Client) chooseLink(firstIndex uint64, answeredSince time.Time) (chosen *link) {
	lowestCost := math.Inf(1)
	for _, listed := range c.listBestCandidates(make([]candidate, kv.GroupSize), firstIndex) {
		if listed.lastReading.Load().receivedAt.Before(answeredSince) {
			signal(listed.probeRequests)
		} else if cost := listed.getCost(); cost < lowestCost {
			chosen, lowestCost = listed.link, cost
		}
	}
	return chosen
}

// isOutranked reports whether the server of l lacks a quorum, and that of a candidate does not.
func (c *Client) isOutranked(l *link) bool {
	return l.lacksQuorum.Load() && slices.ContainsFunc(c.listCandidates(nil, 0), func(listed candidate) bool { return listed.rank < rankNoQuorum })
}
