package evacuation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxOfferRequests is the number of servers that are asked at a time. With half of a domain down, 8 answer.
	maxOfferRequests = 16
	// minSearchRound is the number of rounds without an offer after which a leader involves the other voters.
	minSearchRound = 2
)

// Round holds the offers for one vacancy, for all shards that a server leads.
type Round struct {
	// number counts the earlier rounds. Each round asks the next servers by rank.
	number int
	// Awaited lists the servers that were asked and have not offered.
	Awaited []kv.ServerID
	// Request goes to each awaited server once that has answered a datagram.
	Request *OfferRequest
	// Receiver made the best offer so far, of ShareCount, or is 0.
	Receiver   kv.ServerID
	ShareCount int
	// The receiver is invited from UsableAt until ExpiresAt.
	UsableAt, ExpiresAt time.Duration
	// requester is a leader that awaits the result of this round, and Finder a voter that has got an offer.
	requester, Finder kv.ServerID
}

// Rounds holds the last round of each vacancy.
type Rounds map[Vacancy]Round

// Start begins a round that lasts until expiresAt, and returns the servers to ask. It reorders candidates.
func (r Rounds) Start(request *OfferRequest, candidates []kv.ServerID, expiresAt time.Duration) []kv.ServerID {
	round := Round{Request: request, ExpiresAt: expiresAt}
	if previous, found := r[request.Vacancy]; found && previous.Receiver == 0 {
		round.number = previous.number + 1
	}
	slices.SortFunc(candidates, func(a, b kv.ServerID) int { return cmp.Compare(request.Vacancy.getRank(a), request.Vacancy.getRank(b)) })
	for index := range min(len(candidates), maxOfferRequests) {
		round.Awaited = append(round.Awaited, candidates[(round.number*maxOfferRequests+index)%len(candidates)])
	}
	r[request.Vacancy] = round
	return round.Awaited
}

// AddOffer waits for further offers for waitDuration after the first, and keeps the best usable for at least validity.
// It returns the leader that awaits a first offer, or 0.
func (r Rounds) AddOffer(from kv.ServerID, offer Offer, now, waitDuration, validity time.Duration) (requester kv.ServerID) {
	vacant := offer.Vacancy
	round := r[vacant]
	index := slices.Index(round.Awaited, from)
	if index < 0 {
		return 0
	}
	round.Awaited = slices.Delete(round.Awaited, index, index+1)
	if round.Receiver == 0 {
		requester = round.requester
	}
	if round.Receiver == 0 || cmp.Or(cmp.Compare(offer.ShareCount, round.ShareCount), cmp.Compare(vacant.getRank(from), vacant.getRank(round.Receiver))) < 0 {
		round.Receiver, round.ShareCount = from, offer.ShareCount
	}
	round.UsableAt = cmp.Or(round.UsableAt, now+waitDuration)
	if len(round.Awaited) == 0 || offer.ShareCount == 0 {
		round.UsableAt = now
	}
	round.ExpiresAt = max(round.ExpiresAt, round.UsableAt+validity)
	r[vacant] = round
	return requester
}

// Withdraw ends the round whose best offer is that of from.
func (r Rounds) Withdraw(from kv.ServerID, vacant Vacancy) {
	if r[vacant].Receiver == from {
		delete(r, vacant)
	}
}

// DeleteExpired forgets the rounds that have ended by expiredAt.
func (r Rounds) DeleteExpired(expiredAt time.Duration) {
	maps.DeleteFunc(r, func(_ Vacancy, round Round) bool { return expiredAt >= round.ExpiresAt })
}

// ChooseSearcher returns the one of voters that should also ask for offers in the present round, or 0.
//
// A leader must reach the server that joins. If its links to a failure domain are broken, it gets no offer, just as when that
// whole domain is down. It therefore lets another voter ask, and passes the shards on only to one that has got an offer.
func (r Rounds) ChooseSearcher(vacant Vacancy, voters []kv.ServerID) kv.ServerID {
	if number := r[vacant].number; number >= minSearchRound && len(voters) > 0 {
		return voters[number%len(voters)]
	}
	return 0
}

// SetRequester records that this server asks on behalf of leader.
func (r Rounds) SetRequester(vacant Vacancy, leader kv.ServerID) {
	round := r[vacant]
	round.requester = leader
	r[vacant] = round
}

// SetFinder records that voter has got an offer.
func (r Rounds) SetFinder(vacant Vacancy, voter kv.ServerID) {
	if round, found := r[vacant]; found {
		round.Finder = voter
		r[vacant] = round
	}
}
