package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxQueuedRepairs bounds the keys that wait for repair. The scrub finds the ones that are dropped.
const maxQueuedRepairs = 256

// maxPagesInFlight lets a server decode one page while the sources read the next ones. Each is of another shard.
const maxPagesInFlight = 4

// maxEvacuationPages replaces maxPagesInFlight for evacuations. A page takes 50 ms between loaded servers, of which
// 2 ms are work, so all shards of a share must overlap their round trips. See journal/evacuation.md.
const maxEvacuationPages = 16

// pageRoundTrips is the number of round trips that TCP may take for a page after an idle period.
const pageRoundTrips = 4

// abandonedMoveSlowTicks is how long a server takes no evacuated shard after it has given a move up.
const abandonedMoveSlowTicks = 600

// rebuildProgress is a replica's state across the pages of its rebuild.
type rebuildProgress struct {
	// isStalled says that the last page of a rebuild was given up for lack of sources.
	isStalled bool
	// isEvacuation says that the replica replaces a failed member.
	isEvacuation bool
	// storedCount and expectedCount are the records scanned in this run, and held by a source.
	storedCount, expectedCount int
}

type repair struct {
	shard kv.ShardID
	key   kv.Key
}

// scanner schedules a server's pages, one per shard at a time: repairs first, then the rebuilds and catch-ups of the
// most degraded shards, then the scrub. The sources set the pace (background.go).
type scanner struct {
	host    *Host
	repairs []repair
	// rebuiltCount records were rebuilt since rebuildStart, when no replica was rebuilding.
	rebuiltCount int
	rebuildStart time.Duration
	// refusesEvacuationsUntil keeps a server that has given a move up from filling the freed space again at once.
	refusesEvacuationsUntil time.Duration
	// nextTrialAt and nextForecastAt are the earliest times for the next trial and the next message.RemainingTime (trial.go).
	nextTrialAt, nextForecastAt time.Duration

	nextScrubAt time.Duration
	scrubShard  kv.ShardID
	scrubCursor kv.Key
}

// Repair verifies this member's record of key against the other members, and replaces it if it is
// wrong. A front end calls it when a reply fails its checksum.
func (h *Host) Repair(shard kv.ShardID, key kv.Key) {
	h.beginCall()
	if s, request := &h.scanner, (repair{shard, key}); len(s.repairs) < maxQueuedRepairs && !slices.Contains(s.repairs, request) {
		s.repairs = append(s.repairs, request)
	}
}

func (s *scanner) advance() {
	h := s.host
	for index := len(h.replicas) - 1; index >= 0; index-- {
		if r := h.replicas[index]; r.abandonMoveWithoutSpace() {
			h.dropReplica(r)
			s.refusesEvacuationsUntil = h.now + abandonedMoveSlowTicks*h.tuning.getSlowTick()
		}
	}
	inFlightCount := 0
	if !slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.store.Phase == Rebuilding }) {
		s.rebuiltCount, s.rebuildStart = 0, h.now
	}
	for _, r := range h.replicas {
		if r.scan.isRunning() && r.scan.isOverdue() {
			r.scan.retry()
		}
		isPaused := h.now < r.scan.resumeAt
		if isPaused {
			h.hedgeAt = min(h.hedgeAt, r.scan.resumeAt)
		}
		// A shard whose sources are away must not hold the others up.
		if isPaused || r.catchUp.isInFlight() || (r.scan.isRunning() && r.scan.page.attemptCount == 0) {
			inFlightCount++
		}
	}
	if inFlightCount < maxPagesInFlight && len(s.repairs) > 0 {
		s.startRepair()
		return
	}
	for ; inFlightCount < maxEvacuationPages; inFlightCount++ {
		r := s.findMostDegraded(inFlightCount >= maxPagesInFlight)
		if r == nil {
			break
		}
		if r.store.Phase == Rebuilding {
			s.rebuildNextPage(r)
		} else {
			r.catchUp.sendChangesRequest()
		}
	}
	if inFlightCount == 0 && h.now >= s.nextScrubAt {
		s.scrubNextPage()
	}
}

// findMostDegraded returns the replica with the fewest current members among those that are ready
// for their next page of a rebuild or catch-up, or nil.
func (s *scanner) findMostDegraded(requiresEvacuation bool) (found *replica) {
	for _, r := range s.host.replicas {
		needsPage := (r.store.Phase == Rebuilding && !r.scan.isRunning()) || (r.catchUp.isRunning() && r.catchUp.isQueued)
		isReady := needsPage && r.raft != nil && s.host.now >= r.scan.resumeAt && (!requiresEvacuation || r.scan.isEvacuating())
		if isReady && (found == nil || r.follower.currentCount < found.follower.currentCount) {
			found = r
		}
	}
	return found
}

func (s *scanner) rebuildNextPage(r *replica) {
	countBefore := r.scan.rebuild.storedCount
	r.scan.start(r.store.Base, r.store.Cursor, kv.MaxKey, func(last kv.Key) {
		s.rebuiltCount += r.scan.rebuild.storedCount - countBefore
		r.store.Cursor, r.store.isUnsaved = last.Next(), true
		r.host.Counters.RebuiltPages.Add(1)
		if last == kv.MaxKey {
			r.store.logger.Info("rebuilt", "record_count", r.store.table.Len())
			r.store.Phase, r.follower.next.Wake = Following, true
		}
	})
}

// canVerify reports whether the records up to Striped are complete, and no scan is under way.
func (r *replica) canVerify() bool { return r != nil && r.store.isServing && !r.scan.isRunning() }

func (s *scanner) startRepair() {
	request := s.repairs[0]
	s.repairs = s.repairs[1:]
	if r := s.host.findReplica(request.shard); r.canVerify() {
		r.store.reloadRange(request.key, request.key)
		r.scan.start(min(r.store.Striped, r.store.Applied), request.key, request.key, func(kv.Key) {})
	}
}

func (s *scanner) scrubNextPage() {
	h := s.host
	s.nextScrubAt = h.now + h.tuning.ScrubPause
	if len(h.replicas) == 0 {
		return
	}
	position, _ := h.searchReplica(s.scrubShard)
	r := h.replicas[position%len(h.replicas)]
	first := s.scrubCursor
	if r.store.shard != s.scrubShard {
		first = kv.Key{}
	}
	// A shard that cannot be verified now is skipped until the next pass.
	s.scrubShard, s.scrubCursor = r.store.shard+1, kv.Key{}
	if r.canVerify() {
		r.scan.start(min(r.store.Striped, r.store.Applied), first, kv.MaxKey, func(last kv.Key) {
			h.Counters.ScrubbedPages.Add(1)
			if last != kv.MaxKey {
				s.scrubShard, s.scrubCursor = r.store.shard, last.Next()
			}
		})
	}
}
