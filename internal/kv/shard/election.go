package shard

import (
	"cmp"
	"math/rand/v2"
	"time"
)

// maxElectionBackoff limits how far failed campaigns lengthen the election timeout.
const maxElectionBackoff = 4

// After minFailedTerms terms without a leader, each further one doubles the timeout, up to maxFailedTerms.
const minFailedTerms, maxFailedTerms = 3, 9

// electionSyncCount counts the candidate's sync and the voters', each of which may wait for one in flight.
const electionSyncCount = 4

// electionTimer decides when a follower campaigns, and which candidate it supports. It replaces
// Raft's own timer, whose randomness cannot be seeded and whose ticks cannot pause.
//
// With 2 members down an election needs all 3 others, so any two that campaign at once split the
// vote. The members therefore rank the candidates, and each supports only the best that it has seen
// lately. This only drops pre-votes, as the network may, so safety does not depend on it.
type electionTimer struct {
	tuning *Tuning
	random *rand.Rand
	syncer *syncer
	// lastContactAt is when a leader was last heard, and lastContactTerm its term.
	lastContactAt   time.Duration
	lastContactTerm uint64
	campaignAt      time.Duration
	// resignationEnd is when messages from the leader of resignedTerm count as contact again.
	resignedTerm   uint64
	resignationEnd time.Duration
	// campaignCount is the number of campaigns since a leader was last heard, the first at campaignStart.
	campaignCount int
	campaignStart time.Duration
	// supported is the best recent candidacy. It takes precedence until supportEnd, since the
	// candidate may not hear the responses.
	supported  candidacy
	supportEnd time.Duration
	// hasDeferred says that campaignAt was postponed for another candidate. That happens once per
	// timeout, so that a candidate which cannot win does not block the others.
	hasDeferred bool
	// voteEnd is when the election in which the member last voted would be over on fast disks; 0 if it has heard a leader since.
	voteEnd time.Duration
	// voterDelay is the time for which the slowest voter may leave a request unread. With two members down, every election needs it.
	voterDelay time.Duration
}

// candidacy is a member's request for pre-votes.
type candidacy struct {
	last logPosition
	id   RaftID
}

func (c candidacy) compare(other candidacy) int {
	return cmp.Or(c.last.compare(other.last), cmp.Compare(c.id, other.id))
}

// restart schedules the next campaign a random timeout after now.
func (t *electionTimer) restart(now time.Duration) {
	timeout := t.tuning.ElectionTimeout
	jitter := timeout / 2
	if t.campaignCount > 0 {
		// A split vote is retried quickly; only repeated failure suggests overload.
		timeout = timeout / 2 * time.Duration(min(t.campaignCount, 2*maxElectionBackoff))
		jitter = timeout
	}
	t.campaignAt, t.hasDeferred = now+timeout+time.Duration(t.random.Int64N(int64(jitter))), false
}

func (t *electionTimer) recordLeaderContact(now time.Duration, term uint64) {
	t.lastContactAt, t.lastContactTerm, t.campaignCount, t.voteEnd = now, term, 0, 0
	t.restart(now)
}

// recordResignation makes a campaign due within a tick, and allows votes. It returns false for a repeated notice.
func (t *electionTimer) recordResignation(now time.Duration, term uint64) (isNew bool) {
	if t.hasResigned(now, term) {
		return false
	}
	t.resignedTerm, t.resignationEnd = term, now+t.tuning.ElectionTimeout
	t.lastContactAt = now - t.tuning.ElectionTimeout
	t.campaignAt = min(t.campaignAt, now+time.Duration(t.random.Int64N(int64(t.tuning.getTick()))))
	return true
}

// hasResigned reports whether the leader of term has lately resigned.
func (t *electionTimer) hasResigned(now time.Duration, term uint64) bool {
	return term == t.resignedTerm && now < t.resignationEnd
}

// isCampaignSlow reports whether the current campaign has lasted longer than a healthy network needs.
func (t *electionTimer) isCampaignSlow(now time.Duration) bool {
	return t.campaignCount > 0 && now-t.campaignStart > 2*t.tuning.getCandidacyDuration()
}

// getSilence returns the time since a leader was last heard.
func (t *electionTimer) getSilence(now time.Duration) time.Duration { return now - t.lastContactAt }

// getElectionDelay returns what the network, the disks and a slow voter add to an election: two round trips, the candidate's sync and the voters'.
// Each sync may wait for one in flight. The limit keeps one stalled disk from prolonging the support of a failed candidate.
func (t *electionTimer) getElectionDelay(roundTrip time.Duration) time.Duration {
	return 2*roundTrip + t.voterDelay + electionSyncCount*min(t.syncer.duration, t.tuning.ElectionTimeout)
}

// recordVote starts the period of isVotePending. A leadership transfer has no pre-votes that would defer the campaigns. Its
// candidate does not know how slow the disks of the voters are, and need not hurry, because they campaign if it fails.
func (t *electionTimer) recordVote(now time.Duration, isForItself bool) {
	t.voteEnd = now + t.tuning.getCandidacyDuration()
	if isForItself && t.campaignCount == 0 {
		t.voteEnd += 2 * t.tuning.getSlowTick()
	}
}

// isVotePending reports whether the election in which the member last voted may still be waiting for syncs.
func (t *electionTimer) isVotePending(now, roundTrip time.Duration) bool {
	return t.voteEnd != 0 && now < t.voteEnd+2*roundTrip+t.voterDelay+electionSyncCount*t.syncer.getTypicalDuration(t.tuning)
}

// isDue reports whether to campaign. The timeout grows by the round trip in which a woken leader
// answers, or by the time that an election takes. A server that is late by lag also receives its
// leader's heartbeats late, and waits longer for that.
//
// The term rises only when a quorum is reachable. If that repeatedly gives no leader, the votes are
// slower than the timeout, as they are with slow disks, and so the timeout must grow until they fit.
func (t *electionTimer) isDue(now, roundTrip, lag time.Duration, term uint64) bool {
	if t.isVotePending(now, roundTrip) {
		return false
	}
	if failedCount := term - t.lastContactTerm; failedCount >= minFailedTerms {
		now -= t.tuning.getTick() << min(failedCount, maxFailedTerms)
	}
	if t.campaignCount > 0 || t.hasDeferred {
		roundTrip = t.getElectionDelay(roundTrip)
	}
	return now >= t.campaignAt+roundTrip+lagFactor*lag
}

// startCampaign reports whether an earlier campaign has failed.
func (t *electionTimer) startCampaign(now, roundTrip time.Duration, own candidacy) (isRetry bool) {
	if t.campaignCount++; t.campaignCount == 1 {
		t.campaignStart = now
	}
	t.support(now, roundTrip, own)
	t.restart(now)
	return t.campaignCount > 1
}

func (t *electionTimer) support(now, roundTrip time.Duration, supported candidacy) {
	t.supported, t.supportEnd = supported, now+t.tuning.getCandidacyDuration()+t.getElectionDelay(roundTrip)
}

// admitCandidacy reports whether received is the best recent candidacy, and if so supports it.
func (t *electionTimer) admitCandidacy(now, roundTrip time.Duration, received candidacy) bool {
	if now < t.supportEnd && received.compare(t.supported) < 0 {
		return false
	}
	t.support(now, roundTrip, received)
	if !t.hasDeferred {
		t.campaignAt, t.hasDeferred = max(t.campaignAt, now+t.tuning.getCandidacyDuration()), true
	}
	return true
}
