package cellmember

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// maxSuspects bounds the keys of one shard that wait for a check. The next read or the scrub finds a dropped one.
const maxSuspects = 16

// checker holds a replica's verification of its records. A fill resets it.
type checker struct {
	// check is nil unless one is running.
	check       *cellfill.Check
	suspects    []kv.Key
	scrubCursor ramtable.ScanCursor
}

// scrubber takes one page of each shard in turn.
type scrubber struct {
	pageCount int
	// dueAt is 0 before the first flush.
	dueAt time.Duration
}

// Repair verifies the record of key against the other members, and replaces it if it is wrong. A reader has found it damaged.
func (m *Member) Repair(shard kv.ShardID, key kv.Key) {
	if r := m.byShard[shard]; r != nil && r.isExact() && len(r.suspects) < maxSuspects && !slices.Contains(r.suspects, key) {
		r.suspects = append(r.suspects, key)
	}
}

// Refill drops the records of shard, and fills it again. The member does not serve it meanwhile.
func (m *Member) Refill(shard kv.ShardID) {
	if r := m.byShard[shard]; r != nil && r.isExact() {
		r.startFill(r.asOf.Index, "its index is damaged")
	}
}

// advanceChecks returns the time of the next request, or of the next page of the scrub.
func (m *Member) advanceChecks() (next time.Duration) {
	s, pause := &m.scrubber, m.options.Tuning.ScrubPause
	if s.dueAt == 0 {
		// The members of a group start together, and would otherwise scrub at the same moment.
		s.dueAt = m.now + pause + time.Duration(m.options.Random.Int64N(int64(pause)))
	}
	if m.now >= s.dueAt {
		if s.dueAt, s.pageCount = m.now+pause, s.pageCount+1; len(m.replicas) > 0 {
			m.replicas[s.pageCount%len(m.replicas)].scrubPage()
		}
	}
	next = s.dueAt
	for _, r := range m.replicas {
		if r.check != nil || len(r.suspects) > 0 {
			next = min(next, r.advanceCheck())
		}
	}
	return next
}

func (r *replica) advanceCheck() (next time.Duration) {
	now := r.member.now
	if r.check == nil {
		r.startCheck(r.suspects)
		r.suspects = nil
	}
	if !r.check.IsDone() && now >= r.check.DueAt {
		r.check.Advance(now)
	}
	if r.check.IsDone() {
		r.check = nil
		return now
	}
	return r.check.DueAt
}

func (r *replica) startCheck(keys []kv.Key) {
	r.check = r.member.fills.NewCheck(r.member.now, r.log, r.asOf.Index, keys, r.listGroups())
}

func (r *replica) scrubPage() {
	if !r.isExact() || r.check != nil {
		return
	}
	var keys []kv.Key
	for size := 0; size < r.member.options.Tuning.PageBytes; {
		if !r.table.ScanRecords(&r.scrubCursor, func(key kv.Key, record kv.Record) { keys, size = append(keys, key), size+kv.KeySize+len(record.Data) }) {
			r.scrubCursor = ramtable.ScanCursor{}
			break
		}
	}
	r.member.Counters.ScrubPages.Add(1)
	if slices.ContainsFunc(keys, func(key kv.Key) bool { return !r.table.Get(key).HasValue() }) {
		// The bytes of a key have changed, so no other member can be asked for it.
		r.member.Refill(r.log.Shard)
		return
	}
	r.startCheck(keys)
}

func (r *replica) handleCheckReply(from kv.ServerID, reply *cellwire.FillReply) error {
	if r.check == nil {
		return nil
	}
	m := r.member
	repaired, err := r.check.HandleReply(m.now, from, reply, r.table, r.asOf.Index)
	// This member may have purged a dead zone before the others, which is no damage.
	repaired = m.keepLive(repaired)
	r.changeRecords(repaired, func(record *kv.KeyedRecord) {
		r.table.Put(record.Key, record.Record)
		m.Counters.RepairedValues.Add(1)
	})
	if len(repaired) > 0 {
		m.options.Logger.Warn("replaced damaged fragments", "shard", r.log.Shard, "count", len(repaired), "first_key", repaired[0].Key)
	}
	return err
}
