package shard

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// A leader must reach the server that joins. If its links to a failure domain are broken, it gets no offer, just as when that
// whole domain is down. It therefore lets another voter ask, and passes the shards on only to one that has got an offer.

// minSearchRound is the number of rounds without an offer after which a leader involves the other voters.
const minSearchRound = 2

// delegateSearch asks one voter in each round. request has just started the present one.
func (h *Host) delegateSearch(request *offerRequest) {
	number := h.evacuator.rounds[request.Vacancy].number
	voters := slices.DeleteFunc(slices.Clone(request.Vacancy[:]), func(server kv.ServerID) bool {
		return server == 0 || server == h.options.Server || h.failures.IsSuspected(server)
	})
	if number >= minSearchRound && len(voters) > 0 {
		h.send(voters[number%len(voters)], message{OfferSearch: request})
	}
}

func (h *Host) handleOfferSearch(from kv.ServerID, request *offerRequest) {
	slot := slices.Index(request.Vacancy[:], 0)
	if slot < 0 || !h.canEvacuate() {
		return
	}
	if h.now >= h.evacuator.rounds[request.Vacancy].expiresAt {
		h.requestOffers(kv.Slot(slot), request, 0)
	}
	round := h.evacuator.rounds[request.Vacancy]
	round.requester = from
	h.evacuator.rounds[request.Vacancy] = round
}

func (h *Host) handleFoundOffer(from kv.ServerID, vacant vacancy) {
	if round, found := h.evacuator.rounds[vacant]; found {
		round.finder = from
		h.evacuator.rounds[vacant] = round
	}
}

// handOverToFinder transfers the shards of vacant whose round has ended without an offer, if another voter has got one.
func (h *Host) handOverToFinder(vacant vacancy, slot kv.Slot) {
	round := h.evacuator.rounds[vacant]
	finderSlot := slices.Index(vacant[:], round.finder)
	if round.receiver != 0 || round.finder == 0 || finderSlot < 0 {
		return
	}
	for _, r := range h.replicas {
		if m := &r.store.Membership; r.leader != nil && r.leader.canTransfer() && getVacancy(m, slot) == vacant {
			r.leader.transferLeadership(m.Voters[finderSlot].ID)
		}
	}
}
