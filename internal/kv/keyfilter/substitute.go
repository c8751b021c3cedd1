package keyfilter

import (
	"math/rand/v2"
	"time"
)

// A cursor is valid only at the member that has issued it, so a change of member normally costs a new filter. In a cell, all
// front ends would fetch theirs during an attack. With PollerOptions.ReturnTimeout, the next member is only a *substitute* that
// supplies the keys from then on. The log of the filter's source closes the gap when that member returns.

// sourceRetryInterval is how long a poller polls substitutes before it tries the source again.
const sourceRetryInterval = 5 * time.Second

// isAtSubstitute reports whether the shard has a filter from another member than the one that is polled.
func (s *shardState) isAtSubstitute() bool { return !s.replaceAt.IsZero() && s.slot != s.sourceSlot }

// recordSourceFailure starts the wait for the source. Its random end spreads the fetches if the source stays away.
func (s *shardState) recordSourceFailure(returnTimeout time.Duration) {
	now := time.Now()
	if s.retryAt = now.Add(sourceRetryInterval); s.replaceAt.IsZero() {
		s.replaceAt = now.Add(returnTimeout + rand.N(returnTimeout))
	}
}

// applySubstitute is applyAdditions for a substitute.
func (s *shardState) applySubstitute(filter *Filter, added additions) (needsFetch bool) {
	added.addTo(filter)
	s.cursors[s.slot] = added.End
	now := time.Now()
	if now.After(s.replaceAt) {
		return true
	}
	if now.After(s.retryAt) {
		s.slot = s.sourceSlot
	}
	return false
}
