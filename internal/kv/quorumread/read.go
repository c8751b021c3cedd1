package quorumread

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/bufferpool"
	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellread"
	"github.com/stripedns/stripedns/internal/kv/coreread"
)

// The low bits of a RequestID say what a response answers.
const (
	// forwardBit is set in the ID of a request whose Operation.IsRelayed, and clear in the ID of a round.
	forwardBit RequestID = 1
	// cellBit is set in the ID of a request to the own cell, and neighborBit in that of a request to a neighbor.
	cellBit     RequestID = 2
	neighborBit RequestID = 4
	idStep      RequestID = 8
)

// role says on whose behalf a read is performed. A read has the highest role of its waiters. A relay passes no read
// on, and a combiner passes it only to a relay, so requests cannot form a cycle.
type role uint8

const (
	// roleFrontEnd reads for the lookups of this process: directly, through a relay or through a combiner.
	roleFrontEnd role = iota
	// roleRelay reads directly, as a member.
	roleRelay
	// roleCombiner merges the reads of a hot group of which this server is not a member.
	roleCombiner
)

// phase says what a read waits for.
type phase uint8

const (
	// phaseQueued waits to be sent. It is the only phase in which a further lookup may join.
	phaseQueued phase = iota
	// phaseForwarded waits for a relay or a combiner.
	phaseForwarded
	// phaseReading waits for the replies of the members. Relays that were asked before may still complete the read.
	phaseReading
	// phaseWritingBack waits until a quorum holds the newest reply.
	phaseWritingBack
)

// round is one exchange of reads, or of write-backs, under one RequestID.
type round struct {
	// id is 0 while the read is queued or free.
	id                            RequestID
	roundStartedAt                MonotonicTime
	commonPosition, groupPosition windowPosition
	phase                         phase
	// requested members were sent a request. Of those, pending ones have not responded, and streaming
	// ones were last asked with UseStream.
	requested, pending, streaming kv.SlotSet
	// counted members gave a usable reply or, in a write-back, hold the newest reply's version.
	counted kv.SlotSet
	// substituted members last replied with StatusFragment. With needsCopies, such a reply does not count.
	substituted kv.SlotSet
	needsCopies bool
	// isContradicted says that the replies contradict each other or their checksum.
	isContradicted bool
	timeoutCount   int
	// attemptCount relays or combiners, listed in read.attempts, were asked to perform the whole read.
	attemptCount int
	// cellRound judges the replies of a cell.
	cellRound cellread.Round
	// cachedVersion is that of read.cachedValue, or 0.
	cachedVersion kv.Index
}

// waiter is one lookup that waits for a read.
type waiter struct {
	// token is the argument of Start for roleFrontEnd, and else the requester of StartRelay.
	token     uint64
	role      role
	needsHint bool
	// snapshot is the only Result.Snapshot that a requester accepts.
	snapshot  kv.SnapshotID
	requestID RequestID
	// clockOffset converts this Reader's time to the requester's.
	clockOffset time.Duration
}

// readState is the part of a read that outlasts its rounds, and is reset when the read is reused.
type readState struct {
	summary coreread.Summary
	forwardState
	startedAt MonotonicTime
	// sendOrder is the position of the read among those that have left the queue.
	sendOrder uint64
	// dueAt is the next timeout of a sent read. For a queued one it is 0, or the end of its pacing.
	dueAt MonotonicTime
	// noticeAt is the time of the next call of notifyRequesters, or 0.
	noticeAt    MonotonicTime
	rereadCount int
	// detourCount is the number of neighbors that the read's lookups have been passed to.
	detourCount int
	// heldBytes is the read's share of Reader.heldBytes and of charge, which is nil without a large reply.
	heldBytes                       int
	charge                          *groupCharge
	role                            role
	hasTimedOut, hasReportedPending bool
	// wasCounted says that CountCellReads includes the read.
	wasCounted bool
	// hasStreamed says that the read was admitted to the streams.
	hasStreamed bool
	// needsStreams says that the value is known to exceed a datagram.
	needsStreams bool
	// needsHint says that a waiter needs the hint, and that no reply has arrived.
	needsHint bool
	newest    kv.Slot
}

// read is a quorum read of one key on behalf of one or more lookups.
type read struct {
	round
	readState
	key   kv.Key
	route *route
	// waiters is empty once the read is free, and in a read for deferred lookups.
	waiters       []waiter
	inlineWaiters [1]waiter
	// activeIndex is the read's index in readSet.active.
	activeIndex int
	attempts    [maxCombinerCount]forwardAttempt
	sentAt      [kv.GroupSize]MonotonicTime
	// replies[slot] is valid for counted slots; in a write-back only for newest.
	replies coreread.Replies
	// newestValue is the verified value of the reply that is written back.
	newestValue []byte
	cachedValue []byte
	// parts holds the data of partialValue.
	parts []byte
	// inlineData holds the initial arrays of the replies' data, so that a typical read is one block of memory.
	inlineData [kv.GroupSize][inlineDataSize]byte
}

const (
	inlineDataSize = 32
	// maxRetainedWaiters and maxFreeReads bound the memory that a past burst keeps.
	maxRetainedWaiters = 256
	maxFreeReads       = 2048
)

// readSet allocates reads and finds the sent ones by RequestID.
type readSet struct {
	active []*read
	free   []*read
	// byID is indexed by the low bits of the ID. Its length is a power of two and at least twice
	// that of active; IDs whose cell is occupied are skipped.
	byID   []*read
	lastID RequestID
	// buffers holds the data that exceeds read.inlineData.
	buffers bufferpool.Pool
}

func (s *readSet) allocate() *read {
	if len(s.free) == 0 {
		r := &read{}
		r.waiters = r.inlineWaiters[:0]
		for slot := range r.replies {
			r.replies[slot].Data = r.inlineData[slot][:0]
		}
		return r
	}
	r := s.free[len(s.free)-1]
	s.free = s.free[:len(s.free)-1]
	if len(s.free) > 0 {
		prefetch.Value(s.free[len(s.free)-1])
	}
	return r
}

func (s *readSet) release(r *read) {
	for slot := range r.replies {
		if reply := &r.replies[slot]; cap(reply.Data) > inlineDataSize {
			s.buffers.Release(reply.Data)
			reply.Data = r.inlineData[slot][:0]
		}
	}
	s.buffers.Release(r.parts)
	s.buffers.Release(r.cachedValue)
	r.parts, r.newestValue, r.cachedValue = nil, nil, nil
	if cap(r.waiters) <= maxRetainedWaiters && len(s.free) < maxFreeReads {
		s.free = append(s.free, r)
	}
}

func (s *readSet) getCell(id RequestID) **read { return &s.byID[int(id/idStep)&(len(s.byID)-1)] }

func (s *readSet) find(id RequestID) *read {
	if len(s.byID) == 0 {
		return nil
	}
	if r := *s.getCell(id); r != nil && r.id == id&^forwardBit {
		return r
	}
	return nil
}

// activate gives an inactive read a new ID.
func (s *readSet) activate(r *read) {
	if 2*len(s.active) >= len(s.byID) {
		s.byID = make([]*read, max(16, 2*len(s.byID)))
		for _, other := range s.active {
			*s.getCell(other.id) = other
		}
	}
	s.lastID += idStep
	for *s.getCell(s.lastID) != nil {
		s.lastID += idStep
	}
	r.id, r.activeIndex = s.lastID, len(s.active)
	*s.getCell(r.id) = r
	s.active = append(s.active, r)
	r.route.addActiveCount(1)
}

// deactivate ends the round of r, if any, so that its responses are ignored.
func (s *readSet) deactivate(r *read) {
	if r.id == 0 {
		return
	}
	r.route.addActiveCount(-1)
	last := s.active[len(s.active)-1]
	s.active[r.activeIndex], last.activeIndex = last, r.activeIndex
	s.active = s.active[:len(s.active)-1]
	*s.getCell(r.id) = nil
	r.round = round{}
}
