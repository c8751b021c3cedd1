package leadership

import "time"

const (
	// A heartbeat adds lateWeight to the penalty of a Lateness if a quorum is late, and else subtracts 1. At minPenaltyLimit, three late
	// heartbeats in a row end the leadership, and so does one in four for long, as when TCP stalls on a lossy link.
	lateWeight      = 5
	minPenaltyLimit = 3 * lateWeight
	// The limit rises by noiseFactor times the highest penalty that has decayed to 0 within noiseSlowTicks, up to maxPenaltyLimit.
	// That outlasts a stall of one election timeout, after which the followers campaign anyway.
	noiseFactor     = 2
	noiseSlowTicks  = 60
	maxPenaltyLimit = 7 * lateWeight
	// maxBackoffSlowTicks limits the wait between two resignations of a server that stays slow.
	maxBackoffSlowTicks = 30
)

// Noise remembers the stalls of one server that ended without a resignation. A machine that often stalls briefly will probably
// recover from its next stall before an election ends. The zero value has seen none.
type Noise struct {
	peakPenalty int
	expiresAt   time.Duration
}

func (n *Noise) getPeakPenalty(now time.Duration) int {
	if now >= n.expiresAt {
		return 0
	}
	return n.peakPenalty
}

// Lateness follows whether a quorum answers the heartbeats of one term in time.
type Lateness struct {
	noise    *Noise
	slowTick time.Duration
	// peakPenalty is the highest penalty since the last one of 0.
	penalty, peakPenalty int
	// raisedAt is when penalty was last above 0, or the start of the term.
	raisedAt time.Duration
}

// MakeLateness returns the score of a term that starts at now. All terms of a server share noise.
func MakeLateness(now, slowTick time.Duration, noise *Noise) Lateness {
	return Lateness{noise: noise, slowTick: slowTick, raisedAt: now}
}

// AddHeartbeat reports whether the leader is slow enough to resign.
func (l *Lateness) AddHeartbeat(now time.Duration, isLate bool) (isAtLimit bool) {
	noisePenalty := l.noise.getPeakPenalty(now)
	limit := min(minPenaltyLimit+noiseFactor*noisePenalty, maxPenaltyLimit)
	if isLate {
		l.penalty = min(l.penalty+lateWeight, limit)
	} else {
		l.penalty = max(l.penalty-1, 0)
	}
	if l.IsRaised() {
		l.raisedAt, l.peakPenalty = now, max(l.peakPenalty, l.penalty)
	} else if l.peakPenalty > 0 {
		if l.peakPenalty >= noisePenalty {
			*l.noise = Noise{l.peakPenalty, now + noiseSlowTicks*l.slowTick}
		}
		l.peakPenalty = 0
	}
	return l.penalty >= limit
}

// IsRaised reports whether a recent heartbeat was late.
func (l *Lateness) IsRaised() bool { return l.penalty > 0 }

// IsSettled reports whether the term has had no penalty for a slow tick.
func (l *Lateness) IsSettled(now time.Duration) bool { return now-l.raisedAt >= l.slowTick }

// Backoff spaces the resignations of one member of a shard, which do not help if every server is slow. The zero value allows one.
type Backoff struct {
	allowedAt, delay time.Duration
	// recentUntil is the time until which the last resignation of any member of the shard counts as recent.
	recentUntil time.Duration
}

// IsAllowed reports whether the member may resign.
func (b *Backoff) IsAllowed(now time.Duration) bool { return now >= b.allowedAt }

// HasRecentResignation reports whether any member of the shard has lately resigned.
func (b *Backoff) HasRecentResignation(now time.Duration) bool { return now < b.recentUntil }

// RecordResignation takes the resignation of any member.
func (b *Backoff) RecordResignation(now, slowTick time.Duration) {
	b.recentUntil = now + maxBackoffSlowTicks*slowTick
}

// RecordOwnResignation is RecordResignation, and doubles the wait for the member's next one.
func (b *Backoff) RecordOwnResignation(now, slowTick time.Duration) {
	b.RecordResignation(now, slowTick)
	b.allowedAt = now + b.delay
	b.delay = min(2*b.delay+slowTick, maxBackoffSlowTicks*slowTick)
}

// Postpone allows no resignation before until.
func (b *Backoff) Postpone(until time.Duration) { b.allowedAt = max(b.allowedAt, until) }

// Reset ends the wait, because the member has led without being late.
func (b *Backoff) Reset() { b.allowedAt, b.delay = 0, 0 }
