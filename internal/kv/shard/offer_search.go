package shard

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evacuation"
)

// This file lets another voter ask for offers; see evacuation.Rounds.ChooseSearcher.

// delegateSearch asks one voter in each round. request has just started the present one.
func (h *Host) delegateSearch(request *evacuation.OfferRequest) {
	if searcher := h.evacuator.rounds.ChooseSearcher(request.Vacancy, h.listOtherWorkingServers(request.Vacancy[:], 0)); searcher != 0 {
		h.send(searcher, message{OfferSearch: request})
	}
}

func (h *Host) handleOfferSearch(from kv.ServerID, request *evacuation.OfferRequest) {
	slot := slices.Index(request.Vacancy[:], 0)
	if slot < 0 || !h.canEvacuate() {
		return
	}
	if h.now >= h.evacuator.rounds[request.Vacancy].ExpiresAt {
		h.requestOffers(kv.Slot(slot), request, 0)
	}
	h.evacuator.rounds.SetRequester(request.Vacancy, from)
}

// handOverToFinder transfers the shards of vacant whose round has ended without an offer, if another voter has got one.
func (h *Host) handOverToFinder(vacant evacuation.Vacancy, slot kv.Slot) {
	round := h.evacuator.rounds[vacant]
	finderSlot := slices.Index(vacant[:], round.Finder)
	if round.Receiver != 0 || round.Finder == 0 || finderSlot < 0 {
		return
	}
	for _, r := range h.replicas {
		if m := &r.store.Membership; r.leader != nil && r.leader.canTransfer() && getVacancy(m, slot) == vacant {
			r.leader.transferLeadership(m.Voters[finderSlot].ID)
		}
	}
}
