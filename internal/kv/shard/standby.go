package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/stripedns/stripedns/internal/kv"
)

// A commit needs the leader and two followers, so in a healthy group the other two are standbys. The
// leader holds an entry back from them until it is committed, and sends it in one packet with the
// commit. A follower that receives an entry already committed applies it at once, but no write waits
// for its sync, its acknowledgement or its report. Those go along with later work. An update then
// costs 3 syncs in place of 5, and 10 packets between the members in place of 16.
//
// All of this only delays messages, as the network may, so safety does not depend on it.

const (
	// selectionSampleCount is the number of commits, with all followers active, by which the standbys are chosen.
	selectionSampleCount = 8
	// A follower syncs committed entries at once when they fill maxLazySyncSize, each append counted as
	// at least minAppendSize. That keeps them far below Raft's limits on what is in flight.
	maxLazySyncSize = 32 << 10
	minAppendSize   = 1 << 10
)

// standbySelector chooses the standbys for all shards that a server leads in one group, so that a
// batch of writes to several of them still needs only two followers.
type standbySelector struct {
	// standbys is zero while all followers are active.
	standbys [kv.ParityFragments]kv.ServerID
	// sampleCount is the number of commits since then, and commitCounts how many of them each slot took part in.
	sampleCount  int
	commitCounts [kv.GroupSize]int
}

func (e *environment) getStandbySelector(group kv.Group) *standbySelector {
	if e.standbySelectors[group.Servers] == nil {
		e.standbySelectors[group.Servers] = &standbySelector{}
	}
	return e.standbySelectors[group.Servers]
}

// addCommit ends the sampling once it is long enough. The followers that took part in the fewest commits become standbys.
func (s *standbySelector) addCommit(group kv.Group, ownSlot kv.Slot, tookPart [kv.GroupSize]bool) {
	if s.standbys[0] != 0 {
		return
	}
	followers := make([]int, 0, kv.GroupSize)
	for slot := range kv.GroupSize {
		if tookPart[slot] {
			s.commitCounts[slot]++
		}
		if kv.Slot(slot) != ownSlot {
			followers = append(followers, slot)
		}
	}
	if s.sampleCount++; s.sampleCount >= selectionSampleCount {
		slices.SortStableFunc(followers, func(a, b int) int { return cmp.Compare(s.commitCounts[a], s.commitCounts[b]) })
		for index := range s.standbys {
			s.standbys[index] = group.Servers[followers[index]]
		}
	}
}

func (l *leader) hasStandbys() bool { return l.selector != nil && l.selector.standbys[0] != 0 }

func (l *leader) isStandby(id RaftID) bool {
	return l.hasStandbys() && slices.Contains(l.selector.standbys[:], l.raft.findServer(id))
}

// activateStandbys sends the standbys what they lack, and starts a new selection for the whole group.
func (l *leader) activateStandbys() {
	if l.hasStandbys() {
		// The group's other leaders release their appends in the next flush.
		*l.selector, l.env.hasOtherInput = standbySelector{}, true
		l.releaseAppends()
	}
}

// updateSelector lets the shard have standbys only while all members are current and fast. The catalog shard has
// none, because its recovery restarts the catalog from whichever two disks are left.
func (l *leader) updateSelector(currentCount int) {
	if currentCount < kv.GroupSize || l.store.Membership.IsChanging() || l.lateness.IsRaised() || l.store.shard == kv.CatalogShard {
		l.selector = nil
		l.releaseAppends()
		return
	}
	group := l.store.Membership.GetGroup()
	l.selector = l.env.getStandbySelector(group)
}

// countCommitForStandbys tells the selector which voters had stored the entry that was just committed.
func (l *leader) countCommitForStandbys() {
	if l.updateSelector(l.progress.countCurrent()); l.selector == nil {
		return
	}
	var tookPart [kv.GroupSize]bool
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if slot := slices.IndexFunc(l.store.Membership.Voters[:], func(voter Member) bool { return voter.ID == RaftID(id) }); slot >= 0 {
			tookPart[slot] = kv.Index(progress.Match) >= l.store.Commit
		}
	})
	l.selector.addCommit(l.store.Membership.GetGroup(), l.env.options.Slot, tookPart)
}

// hedgeReplication activates the standbys if the oldest write is late, and else returns when it will be.
func (l *leader) hedgeReplication() (next time.Duration) {
	if !l.hasStandbys() || len(l.writes.logged) == 0 {
		return math.MaxInt64
	}
	due := l.writes.logged[0].loggedAt + l.writes.getHedgeDelay()
	if l.env.now < due {
		return due
	}
	l.env.Counters.ReplicationHedges.Add(1)
	l.activateStandbys()
	// The answers to a heartbeat say how far the standbys have applied.
	l.startHeartbeat(false)
	return l.env.now
}

// withheldAppend is a MsgApp whose entries end at last.
type withheldAppend struct {
	message *raftpb.Message
	to      RaftID
	last    kv.Index
}

// sendAppend sends the MsgApp m, or withholds it from a standby. An append without entries carries a
// commit, which sendCommit makes urgent.
func (l *leader) sendAppend(m *raftpb.Message) {
	to, entryCount := RaftID(m.GetTo()), len(m.GetEntries())
	if !l.isStandby(to) {
		l.raft.queueForMember(to, &message{raft: m}, !l.hasStandbys() || entryCount > 0)
	} else if entryCount > 0 || !slices.ContainsFunc(l.withheld, func(other withheldAppend) bool { return other.to == to }) {
		// An append that is withheld already will carry the commit.
		l.withheld = append(l.withheld, withheldAppend{m, to, kv.Index(m.GetIndex()) + kv.Index(entryCount)})
	}
}

// releaseAppends sends the withheld appends whose entries are committed, and those of former standbys.
// In the outbox they would leave with the commit of an earlier entry, and the standby would sync them at once.
func (l *leader) releaseAppends() {
	l.withheld = slices.DeleteFunc(l.withheld, func(withheld withheldAppend) bool {
		m, isStandby := withheld.message, l.isStandby(withheld.to)
		if isStandby && withheld.last > l.store.Commit {
			return false
		}
		// A follower commits no further than the end of the append.
		m.Commit = new(uint64(l.store.Commit))
		l.raft.queueForMember(withheld.to, &message{raft: m}, !isStandby)
		return true
	})
}

// isRepetition reports whether the Raft message m repeats the last acknowledgement, as the response to a commit does.
func (f *follower) isRepetition(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp {
		return false
	}
	previous := f.lastAcknowledgement
	if f.lastAcknowledgement = (logPosition{m.GetTerm(), kv.Index(m.GetIndex())}); m.GetReject() {
		f.lastAcknowledgement = logPosition{}
	}
	return previous.Index != 0 && f.lastAcknowledgement == previous
}

// isUrgent reports whether the Raft message m needs a packet of its own.
func (f *follower) isUrgent(m *raftpb.Message) bool {
	switch m.GetType() {
	case raftpb.MsgAppResp:
		if m.GetReject() {
			return true
		}
		isAwaited := f.acknowledged < f.awaited
		f.acknowledged = max(f.acknowledged, kv.Index(m.GetIndex()))
		return isAwaited || !f.store.isServing
	case raftpb.MsgHeartbeatResp:
		// It goes with the report, if the leader has asked for one.
		return len(m.GetContext()) > 0
	default:
		return true
	}
}

// syncAppended requests the sync of entries, which the log has just stored. It may wait if they are committed.
func (f *follower) syncAppended(entries []*raftpb.Entry) {
	last := kv.Index(entries[len(entries)-1].GetIndex())
	f.unsyncedSize += max(getDataSize(entries), minAppendSize)
	if last <= f.store.Commit && f.unsyncedSize < maxLazySyncSize && f.store.isServing && !f.store.Membership.IsChanging() &&
		f.store.shard != kv.CatalogShard {
		f.store.requireNextSync()
		return
	}
	// The entries may have replaced acknowledged ones.
	f.acknowledged, f.awaited, f.unsyncedSize = min(f.acknowledged, last-1), last, 0
	if len(f.store.Cells.Groups) == 0 {
		f.store.requestSync()
		return
	}
	// The commit also waits for the cells, which take longer. Meanwhile the batches of the group's other leaders join the sync.
	f.store.requireNextSync()
	f.store.syncer.isPaced = true
}
