package cellfeed

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// Start is the state of a leader's shard at the entry after which a Feed follows its log. That entry is committed.
type Start struct {
	Log            cellwire.Log
	Term           uint64
	Index          kv.Index
	State          State
	CatalogVersion kv.CatalogVersion
}

// member is what a leader knows of one member of its cell groups.
type member struct {
	server kv.ServerID
	slot   kv.Slot
	peer   *peer

	// The member holds every invalidation that it needs up to held. reported is its last range, which may begin above held.
	held     kv.Index
	reported cellwire.Range
	// invalidated is the last entry whose invalidation was sent.
	invalidated       kv.Index
	invalidationTimer retryTimer

	// nonce is that of the member's last report, or 0 before the first and while it lacks the shard. The fields below belong to that start.
	nonce uint64
	// asOf is the last entry whose values it has reported, and streamed the last whose values were sent.
	asOf, streamed kv.Index
	// isFilling is that of the last report. isSpare selects the member's window.
	isFilling, isSpare bool
	// The member was asked for a report at probedAt, when it had been sent the entries up to probed.
	probed   kv.Index
	probedAt time.Duration
	// fence is the index of the entry that fences the member, or 0 if it needs none.
	fence       kv.Index
	isFenceSent bool
	valueTimer  retryTimer
	// pressure is that of the last report, which arrived at reportedAt.
	pressure   cellwire.MemoryPressure
	reportedAt time.Duration
}

// Feed is the state of one term of one shard's leader. A new leader knows no earlier report.
type Feed struct {
	sender *Sender
	buffer *Buffer
	log    cellwire.Log
	term   uint64

	// Invariant: stable <= commit <= last. stable is 0 until the leader knows one.
	stable, commit, last kv.Index
	// state and proposedCatalog are those at last, and appliedCatalog is at least the catalog version at stable.
	state                           State
	proposedCatalog, appliedCatalog kv.CatalogVersion

	gates []*gate
	// members lists the members of the gates, each once.
	members []*member
	// uncommitted lists, in order, the entries above commit that have an invalidation.
	uncommitted []encodedInvalidation
	// lastHistory follows last, and medianHistory the entry that half of the gates have passed, for ListOverdue.
	lastHistory, medianHistory indexHistory
	plan                       kv.CellPlan
	// startedAt holds the time of the last report of each server that is in no gate.
	startedAt map[kv.ServerID]time.Duration
	// dueAt is the time of the next flush.
	dueAt time.Duration
	// needsWindow says that the last flush has left values for lack of a window, and isFlushing that the running one includes the feed.
	needsWindow, isFlushing bool
	// encodings caches Values.Records during a flush.
	encodings map[chunk][]byte
}

// NewFeed starts a feed, which sends from buffer. The caller passes each entry after start to AddProposed.
func (s *Sender) NewFeed(buffer *Buffer, start Start, plan kv.CellPlan) *Feed {
	f := &Feed{
		sender: s, buffer: buffer, log: start.Log, term: start.Term, commit: start.Index, last: start.Index,
		proposedCatalog: start.CatalogVersion, plan: plan, startedAt: map[kv.ServerID]time.Duration{},
	}
	f.changeState(start.Index, start.State)
	s.quorums.feeds, s.spares.feeds = append(s.quorums.feeds, f), append(s.spares.feeds, f)
	return f
}

// Close ends the feed.
func (f *Feed) Close() {
	f.sender.quorums.removeFeed(f)
	f.sender.spares.removeFeed(f)
}

// SetStable takes an index that three members of the home group have applied, this one included, and the shard's catalog version.
func (f *Feed) SetStable(stable kv.Index, catalogVersion kv.CatalogVersion) {
	if f.appliedCatalog = catalogVersion; stable > f.stable {
		f.stable, f.dueAt = stable, 0
	}
}

// HandleHeld takes a report from server.
func (f *Feed) HandleHeld(now time.Duration, server kv.ServerID, report *cellwire.Held) {
	m := f.findMember(server)
	if m == nil {
		f.recordStart(now, server)
		return
	}
	if report.Log != f.log {
		if report.DamagedAt < f.log.DamagedAt {
			// A member that starts learns of a recovery only from a leader, which repeats its first message until the next report.
			m.nonce, f.dueAt = 0, 0
		}
		return
	}
	f.sender.recordReport(m.peer, now, report.Echo)
	if report.Term == f.term {
		f.addRange(m, report.Range)
	}
	f.addProgress(m, report)
	m.pressure, m.reportedAt = report.Pressure, now
	f.dueAt = 0
}

func (f *Feed) findMember(server kv.ServerID) *member {
	if index := slices.IndexFunc(f.members, func(m *member) bool { return m.server == server }); index >= 0 {
		return f.members[index]
	}
	return nil
}

// flushQuorums sends the invalidations of all members, and the values of those that are not spare. Those that lack the most are first.
func (f *Feed) flushQuorums(now time.Duration) {
	f.dueAt, f.needsWindow, f.encodings = never, false, map[chunk][]byte{}
	slices.SortStableFunc(f.members, func(a, b *member) int { return cmp.Compare(a.streamed, b.streamed) })
	invalidations, farthest := map[cellwire.Range][]byte{}, f.getFarthestDistance()
	for _, m := range f.members {
		last, nextDueAt := f.findDue(now, m.peer.getInvalidationDelay(farthest, f.sender.tuning))
		if f.sendInvalidations(now, m, last, invalidations); !m.isSpare {
			f.sendValues(now, m)
		}
		f.dueAt = min(f.dueAt, nextDueAt)
	}
}

// flushSpares ends the flush. The members that lack the least are first, because they are the next that a quorum can use.
func (f *Feed) flushSpares(now time.Duration) {
	for _, m := range slices.Backward(f.members) {
		if m.isSpare {
			f.sendValues(now, m)
		}
		f.dueAt = min(f.dueAt, m.invalidationTimer.getDeadline(), m.valueTimer.getDeadline())
	}
	f.encodings = nil
}

// getQuorumIndex returns the highest index that getIndex returns for a quorum of members.
func getQuorumIndex(members *[kv.GroupSize]*member, getIndex func(*member) kv.Index) kv.Index {
	var indexes [kv.GroupSize]kv.Index
	for slot, m := range members {
		indexes[slot] = getIndex(m)
	}
	slices.Sort(indexes[:])
	return indexes[kv.GroupSize-kv.Quorum]
}
