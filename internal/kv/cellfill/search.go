package cellfill

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// searchDivisor gives the share of the timeout for which a search waits for the cells before it takes the core.
const searchDivisor = 4

// Groups lists the groups that hold a shard.
type Groups struct {
	Own, Home kv.Group
	// Cells may include Own.
	Cells []kv.Group
}

// candidate is a server that a search has asked.
type candidate struct {
	source
	isHome, hasAnswered, isAvailable bool
}

// search finds the sources of a scan. It asks every candidate at once, and takes the first member in the same slot of another cell, so a
// near and idle one wins. Decoding moves over three times the bytes, from the members that the lookups of this cell depend on.
// The core is the last choice, because all cells would otherwise fill from it at the same time.
type search struct {
	nonce      uint64
	startedAt  time.Duration
	candidates []candidate
	// mayUseCore says that the cells have had their time to answer.
	mayUseCore bool
}

// startSearch asks the other members of the own and the home group, and the member in the same slot of each other group.
func (f *Fill) startSearch(now time.Duration, groups Groups) {
	s, ownSlot := &search{nonce: f.env.Random.Uint64() | 1, startedAt: now}, f.env.Slot
	add := func(group kv.Group, slot kv.Slot, isHome bool) {
		server := group.Servers[slot]
		isListed := slices.ContainsFunc(s.candidates, func(c candidate) bool { return c.server == server })
		if server != 0 && server != groups.Own.Servers[ownSlot] && !isListed && !slices.Contains(f.excluded, server) {
			s.candidates = append(s.candidates, candidate{source: source{server: server, slot: slot}, isHome: isHome})
		}
	}
	for slot := range kv.Slot(kv.GroupSize) {
		add(groups.Own, slot, false)
		add(groups.Home, slot, true)
	}
	for _, group := range groups.Cells {
		add(group, ownSlot, false)
	}
	for _, c := range s.candidates {
		// No zone has this key, so the reply only says whether the server can serve.
		f.env.Outbox.Add(c.server, &cellwire.FillRequest{Log: f.log, Nonce: s.nonce, Base: f.base, Keys: []kv.Key{kv.FirstKey(kv.ProbeZone)}})
	}
	f.search, f.DueAt = s, now+f.getTimeout()/searchDivisor
}

// handleSearchTimeout first allows the core, and then ends the search. The next one asks every server.
func (f *Fill) handleSearchTimeout(now time.Duration) {
	s := f.search
	if !s.mayUseCore {
		s.mayUseCore, f.DueAt = true, s.startedAt+f.getTimeout()
		for _, c := range s.candidates {
			if !c.hasAnswered {
				f.env.silent[c.server] = true
			}
		}
		f.tryChooseSources(now)
		return
	}
	if !slices.ContainsFunc(s.candidates, func(c candidate) bool { return c.isHome && c.hasAnswered }) {
		// The core may be further away than the timeout.
		f.raiseTimeout()
	}
	f.search, f.excluded, f.DueAt = nil, nil, now+f.env.Timeout/searchDivisor
}

func (f *Fill) handleSearchReply(now time.Duration, from kv.ServerID, reply *cellwire.FillReply) {
	s := f.search
	if index := slices.IndexFunc(s.candidates, func(c candidate) bool { return c.server == from }); index >= 0 && reply.Nonce == s.nonce {
		s.candidates[index].hasAnswered, s.candidates[index].isAvailable = true, reply.Status != cellwire.FillRefused
		f.env.recordRoundTrip(from, now-s.startedAt)
		f.tryChooseSources(now)
	}
}

func (f *Fill) tryChooseSources(now time.Duration) {
	s := f.search
	isAwaited := func(isMatch func(candidate) bool) bool {
		return !s.mayUseCore && slices.ContainsFunc(s.candidates, func(c candidate) bool { return !c.hasAnswered && isMatch(c) })
	}
	switch f.sources = f.chooseSources(false); {
	case len(f.sources) > 1 && isAwaited(func(c candidate) bool { return !c.isHome && c.slot == f.env.Slot && !f.env.silent[c.server] }):
		f.sources = nil
	// One fragment from the member in the same slot is cheaper for the core than three.
	case f.sources == nil && !isAwaited(func(c candidate) bool { return !c.isHome || c.slot == f.env.Slot }):
		f.sources = f.chooseSources(true)
	}
	if f.sources != nil {
		f.search, f.DueAt = nil, now
	}
}

// chooseSources returns an available server in the member's slot, or else a quorum of the others, or nil. Two members of a group that
// decode at once scan different sources, so that a key which one source has lost is not missing from a quorum.
func (f *Fill) chooseSources(isHome bool) []source {
	var others []source
	rotation := int(f.log.Shard) + int(f.env.Slot)
	for _, c := range f.search.candidates {
		switch {
		case c.isHome != isHome || !c.isAvailable:
		case c.slot == f.env.Slot:
			return []source{c.source}
		default:
			if others = append(others, c.source); c.slot < f.env.Slot {
				rotation--
			}
		}
	}
	if len(others) < kv.Quorum {
		return nil
	}
	rotation %= len(others)
	return slices.Concat(others[rotation:], others[:rotation])[:kv.Quorum]
}
