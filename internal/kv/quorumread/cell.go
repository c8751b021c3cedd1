package quorumread

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/coreread"
)

// In a cell, a Reader has two halves of the same type. The outer one reads the core, and passes the keys of the cell to the inner one.
// Each measures its own servers, and has its own window and RelayPolicy. They share the sequence and the stable histories.

// isInCell reports whether q is the half that reads the cell.
func (q *Reader) isInCell() bool { return q.core != nil }

// getCellReader returns the half that reads the cell, and creates it at the first call.
func (q *Reader) getCellReader() *Reader {
	if q.cell == nil {
		q.cell = newReader(q.config, q.sharedState)
		q.cell.core, q.cell.reads.lastID = q, cellBit
		q.deferrals = newDeferralSet(q.cell)
	}
	return q.cell
}

// selectByKey returns the half that starts the lookups of key.
func (q *Reader) selectByKey(key kv.Key) *Reader {
	if _, isInCell := q.config.Router.RouteInCell(key); isInCell {
		return q.getCellReader()
	}
	return q
}

// selectByID returns the half that has sent the request with id.
func (q *Reader) selectByID(id RequestID) *Reader {
	if id&cellBit != 0 && q.cell != nil {
		return q.cell
	}
	return q
}

// findCellRoute is findRoute in a cell. A new epoch of the home group makes a new route too, because it has another stable history.
func (q *Reader) findCellRoute(key kv.Key) *route {
	group, ok := q.config.Router.RouteInCell(key)
	home := q.core.findRoute(key)
	if !ok || home == nil {
		return nil
	}
	known := q.getRouteEntry(home.shard)
	if *known == nil || (*known).group != group || (*known).stable != home.stable {
		*known = q.newRoute(home.shard, group)
		(*known).generation, (*known).homeEpoch, (*known).stable = group.Epoch, home.homeEpoch, home.stable
	}
	return *known
}

// reportStaleRoute does nothing in a cell. Only the catalog changes its groups, and every reply shows the catalog's version.
func (q *Reader) reportStaleRoute(route *route, server kv.ServerID, epoch kv.Epoch) {
	if !q.isInCell() {
		q.config.Router.ReportStaleRoute(route.shard, server, epoch)
	}
}

// decideInCell follows each response to r. It completes r, or asks as many further members as the rule may yet accept.
// The lookups of r are deferred unless all of those are healthy.
func (q *Reader) decideInCell(r *read) {
	agreeing, missingCount := r.cellRound.FindAgreement()
	if missingCount == 0 {
		if decision := q.decoder.Decode(r.key, &r.replies, agreeing); decision.Action == coreread.Done {
			q.completeWithDecision(r, &decision)
			return
		}
		// A fragment is damaged, and one more shows which.
		missingCount = 1
	}
	if missingCount -= r.pending.Count(); missingCount <= 0 {
		return
	}
	candidates := r.getUnrequestedSlots()
	isKnownPending := r.cellRound.HasPending() && len(r.waiters) > 0 && q.deferrals.contains(r.key)
	if isKnownPending || candidates.Count() < missingCount {
		q.deferrals.addLookups(r)
		q.releaseRead(r)
		return
	}
	rank := q.rankMembers(r.route)
	chosen := q.chooseMembers(r.route, &rank, candidates, missingCount)
	if chosen&^rank.healthy != 0 {
		q.deferrals.addLookups(r)
	}
	q.sendHedges(r, chosen)
}

// handleCellTimeout defers the lookups of r if its group is unlikely to answer them. r goes on, since a slow group may still be
// faster than the core. It returns true if it has ended r, for which no lookup waits.
func (q *Reader) handleCellTimeout(r *read) (isEnded bool) {
	if len(r.waiters) == 0 && !q.deferrals.hasLookups(r.key) {
		q.releaseRead(r)
		return true
	}
	isLate := r.timeoutCount > 0 && q.now.Sub(r.startedAt) > q.getSilenceLimit()
	if isLate || r.cellRound.HasPending() || q.countUnreachableMembers(r.route) > kv.GroupSize-kv.Quorum {
		q.deferrals.addLookups(r)
	}
	return false
}
