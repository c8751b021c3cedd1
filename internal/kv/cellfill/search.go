package cellfill

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// searchDivisor gives the share of the timeout for which a search waits for the cells before it takes the core.
const searchDivisor = 4

// A server fills minFills shards at once, or one for each pageSpacing of the round trip to their sources.
const (
	minFills    = 4
	pageSpacing = 4 * time.Millisecond
)

// GetParallelism returns the number of shards that a server fills at once from sources at roundTrip. A page from a near source would
// wait in a queue with the reads of lookups, whereas one from a far source is mostly on its way.
func GetParallelism(roundTrip time.Duration) int { return max(int(roundTrip/pageSpacing), minFills) }

// Groups lists the groups that hold a shard.
type Groups struct {
	Own, Home kv.Group
	// Cells are trusted, and may include Own.
	Cells, Foreign []kv.Group
}

// origin is the kind of group that a server is in.
type origin uint8

const (
	ownGroup origin = iota
	trustedCell
	foreignCell
	homeGroup
)

// candidate is a server that a search has asked.
type candidate struct {
	source
	origin                             origin
	hasAnswered, isAvailable, isLoaded bool
	status                             cellwire.FillStatus
	// tableBytes is the size of its table at the index applied.
	tableBytes uint64
	applied    kv.Index
	answeredAt time.Duration
}

// search finds the sources of a scan. It asks every candidate at once, so among equal ones a near and idle one wins.
type search struct {
	nonce      uint64
	startedAt  time.Duration
	candidates []candidate
	// mayUseCore says that the cells have had their time to answer.
	mayUseCore bool
}

// startSearch asks the other members of the own and the home group, and the member in the same slot of each other group.
func (f *Fill) startSearch(now time.Duration, groups Groups) {
	f.isFromCore = false
	s, ownSlot := &search{nonce: f.env.Random.Uint64() | 1, startedAt: now}, f.env.Slot
	add := func(group kv.Group, slot kv.Slot, origin origin) {
		server := group.Servers[slot]
		isListed := slices.ContainsFunc(s.candidates, func(c candidate) bool { return c.server == server })
		if server != 0 && server != groups.Own.Servers[ownSlot] && !isListed && !slices.Contains(f.excluded, server) {
			s.candidates = append(s.candidates, candidate{source: source{server: server, slot: slot}, origin: origin})
		}
	}
	for slot := range kv.Slot(kv.GroupSize) {
		add(groups.Own, slot, ownGroup)
		add(groups.Home, slot, homeGroup)
	}
	for _, group := range groups.Cells {
		add(group, ownSlot, trustedCell)
	}
	if !f.AvoidsForeignCells {
		for _, group := range groups.Foreign {
			add(group, ownSlot, foreignCell)
		}
	}
	// No zone has this key, so the reply only says whether the server can serve.
	request := f.makeRequest()
	request.Nonce, request.Keys = s.nonce, []kv.Key{kv.FirstKey(kv.ProbeZone)}
	for _, c := range s.candidates {
		f.env.Outbox.Add(c.server, &request)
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
	if !s.hasCoreAnswered() {
		// The core may be further away than the timeout.
		f.raiseTimeout()
	}
	f.search, f.excluded, f.DueAt = nil, nil, now+f.env.Timeout/searchDivisor
}

func (s *search) hasCoreAnswered() bool {
	return slices.ContainsFunc(s.candidates, func(c candidate) bool { return c.origin == homeGroup && c.hasAnswered })
}

func (f *Fill) handleSearchReply(now time.Duration, from kv.ServerID, reply *cellwire.FillReply) {
	s := f.search
	index := slices.IndexFunc(s.candidates, func(c candidate) bool { return c.server == from })
	if index < 0 || reply.Nonce != s.nonce {
		return
	}
	c := &s.candidates[index]
	if c.origin == homeGroup && !s.hasCoreAnswered() {
		// A distant core answers after the cells' time. Its member in the same slot must still get a chance.
		if dueAt := now + f.env.Timeout/behindDivisor; s.mayUseCore || f.DueAt < dueAt {
			s.mayUseCore, f.DueAt = false, dueAt
		}
	}
	c.hasAnswered, c.isAvailable, c.isLoaded, c.tableBytes = true, reply.Status != cellwire.FillRefused, reply.IsLoaded, reply.TableBytes
	c.status, c.applied, c.answeredAt = reply.Status, reply.Applied, now
	f.env.recordRoundTrip(from, now-s.startedAt)
	f.tryChooseSources(now)
}

func (f *Fill) tryChooseSources(now time.Duration) {
	// The member itself does not serve.
	missingCount := 1
	for _, c := range f.search.candidates {
		if c.origin == ownGroup && !c.isAvailable && (c.hasAnswered || f.env.silent[c.server]) {
			missingCount++
		}
	}
	f.LacksQuorum = f.Since == 0 && missingCount > kv.ParityFragments
	if f.sources = f.chooseSources(now); f.sources != nil {
		f.search, f.DueAt = nil, now
	}
}

// chooseSources returns nil while a better choice may still answer. Decoding moves over three times the bytes of a copy, so it is the last
// choice if the lookups of this cell depend on each of its sources. The core follows the cells, because all would otherwise fill from it at once.
// A partial fill moves few bytes, and so always prefers its own group.
func (f *Fill) chooseSources(now time.Duration) []source {
	if f.needsDeletions {
		return f.chooseDeletionSource(now)
	}
	s := f.search
	isAwaited := func(origins ...origin) bool {
		return !s.mayUseCore && slices.ContainsFunc(s.candidates, func(c candidate) bool {
			isUseful := (c.origin == ownGroup || c.slot == f.env.Slot) && (!f.env.silent[c.server] || c.origin == homeGroup && s.hasCoreAnswered())
			return !c.hasAnswered && isUseful && slices.Contains(origins, c.origin)
		})
	}
	if trusted := f.findCopy(trustedCell); trusted != nil {
		return []source{trusted.source}
	}
	own, isOwnCritical := f.chooseQuorum(ownGroup)
	home, foreign := f.findCopy(homeGroup), f.findCopy(foreignCell)
	// A digest of a few pages would save the core little.
	isLarge := f.Since == 0 && (home == nil || home.tableBytes > uint64(digestPageFactor*f.env.PageBytes))
	switch {
	case own != nil && (!isOwnCritical || f.Since != 0):
		if isAwaited(trustedCell) {
			return nil
		}
		return own
	case home != nil && foreign != nil && isLarge:
		f.startVerification(now, foreign.server, home)
		return []source{foreign.source}
	case isAwaited(ownGroup, trustedCell, homeGroup) || home != nil && isLarge && isAwaited(foreignCell):
		return nil
	case home != nil && isLarge && f.isCoreShareUsed(home):
		// Another cell will probably have the shard soon.
		f.search, f.DueAt = nil, now+f.env.Timeout/searchDivisor
		return nil
	case home != nil:
		f.env.CoreScanCount++
		f.isFromCore = true
		return []source{home.source}
	case own != nil:
		return own
	}
	quorum, _ := f.chooseQuorum(homeGroup)
	return quorum
}

// isCoreShareUsed reports whether the member copies its share of shards from the core already. The other cells that run copy the rest.
func (f *Fill) isCoreShareUsed(home *candidate) bool {
	cellCount := 1
	for _, c := range f.search.candidates {
		if c.hasAnswered && (c.origin == trustedCell || c.origin == foreignCell) {
			cellCount++
		}
	}
	return cellCount > 1 && f.env.CoreScanCount >= GetParallelism(f.env.roundTrips[home.server])/min(cellCount, minFills)
}

// findCopy returns an available server of origin in the member's slot, or nil. Of several it takes the one that has answered fastest.
func (f *Fill) findCopy(origin origin) (found *candidate) {
	for index := range f.search.candidates {
		c := &f.search.candidates[index]
		if c.origin == origin && c.isAvailable && c.slot == f.env.Slot && (found == nil || c.answeredAt < found.answeredAt) {
			found = c
		}
	}
	return found
}

// chooseQuorum returns three available servers of origin, or nil. isCritical says that they serve lookups, and that the group has no other.
// Two members of a group that decode at once scan different sources, so that a key which one source has lost is not missing from a quorum.
func (f *Fill) chooseQuorum(origin origin) (quorum []source, isCritical bool) {
	rotation := int(f.log.Shard) + int(f.env.Slot)
	for _, c := range f.search.candidates {
		if c.origin == origin && c.isAvailable {
			if quorum, isCritical = append(quorum, c.source), isCritical || c.isLoaded; c.slot < f.env.Slot {
				rotation--
			}
		}
	}
	if len(quorum) < kv.Quorum {
		return nil, false
	}
	rotation %= len(quorum)
	return slices.Concat(quorum[rotation:], quorum[:rotation])[:kv.Quorum], isCritical && len(quorum) == kv.Quorum
}
