package evacuation

import "time"

// MaxSharePercent is the part of an even share of the shards from which a server takes no further group.
// The loss of half of a domain needs 200.
const MaxSharePercent = 250

// Receiver is what a server remembers for its offers.
type Receiver struct {
	// AcceptedAt is when the server last accepted an invitation, or 0.
	AcceptedAt time.Duration
	// UnreliableUntil ends the time in which the server, which was evacuated itself, takes only urgent shards. A flapping
	// server would otherwise attract the shards of others, because it has none.
	UnreliableUntil time.Duration
}

// MayOffer reports whether a server with spare capacity answers request.
func (r *Receiver) MayOffer(request *OfferRequest, now time.Duration) bool {
	return request.IsUrgent || now >= r.UnreliableUntil
}

// GetShareCount returns the number of even shares of the shards, rounded, that a server with sharePercent would hold with one more.
// A running evacuation adds one, because its other shards may not have been invited yet.
func (r *Receiver) GetShareCount(sharePercent int, isEvacuating bool, now time.Duration) int {
	count := 1 + (sharePercent+50)/100
	if isEvacuating {
		count++
	}
	if now < r.UnreliableUntil {
		count += MaxSharePercent / 100
	}
	return count
}
