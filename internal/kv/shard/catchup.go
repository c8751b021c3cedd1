package shard

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

// catchUp brings a member past a truncated log. Everything that it lacks is above Striped, so the
// leader has it as full copies and tombstones. The member pulls those in version order. The page
// that reaches the end of the list leaves it with exactly the leader's applied state, and carries
// the Raft snapshot of that state.
type catchUp struct {
	env   *environment
	store *replicaStore
	raft  *raftNode

	source RaftID
	// term is that of source, or 0 while no catch-up is running.
	term uint64
	// request is the one in flight.
	request changesRequest
	// firstSentAt is 0 until it is sent, and sentAt is its last transmission.
	firstSentAt, sentAt time.Duration
	// isInherited says that earlier leaders have sent pages. Those omit the values that were overwritten in their state.
	isInherited bool
	// isQueued says that request waits for a slot of the scanner.
	isQueued bool
}

// snapshotState is the part of a shard's state that is not records.
type snapshotState struct {
	_              struct{} `cbor:",toarray"`
	Membership     Membership
	CatalogVersion kv.CatalogVersion
	RequestFloor   kv.Index
	Requests       []appliedRequest
	// Cells is zero below kv.Format4.
	Cells cellfeed.State
}

const (
	// maxSnapshotSize bounds the requests of a snapshot, each counted as its output and requestOverhead.
	maxSnapshotSize = 1 << 20
	requestOverhead = 64
)

// start continues after the last page, whichever leader has sent it, because all have the same committed entries.
func (c *catchUp) start(source RaftID, term uint64) {
	if c.store.Phase == Following && c.term != term && !c.store.isFull() {
		first := max(c.store.Applied, c.store.Base)
		c.source, c.term, c.isInherited = source, term, max(c.request.After, c.request.ReceiptsAfter) > first
		c.request.ReceiptsAfter = max(c.request.ReceiptsAfter, c.store.Applied)
		c.requestChanges(max(c.request.After, first))
	}
}

func (c *catchUp) requestChanges(after kv.Index) {
	c.request.Nonce, c.request.After = c.env.newNonce(), after
	c.isQueued, c.firstSentAt = true, 0
}

func (c *catchUp) sendChangesRequest() {
	c.isQueued, c.firstSentAt = false, cmp.Or(c.firstSentAt, c.env.now)
	// The log may have advanced Applied, and Striped with it, past a request that is being resent.
	c.sentAt, c.request.After = c.env.now, max(c.request.After, c.store.Applied)
	c.raft.sendToMember(c.source, message{ChangesRequest: new(c.request)})
}

func (c *catchUp) tick() (isBusy bool) {
	switch {
	case !c.isRunning():
	case c.term != c.raft.getTerm() || c.store.isFull():
		c.stop()
	case c.env.now-c.sentAt >= c.env.tuning.getSlowTick()/2 && c.env.pageLink.isIdle(c.env.now, c.sentAt):
		c.isQueued = true
	}
	return c.isRunning()
}

func (c *catchUp) isRunning() bool { return c.term != 0 }

// isInFlight is false once the answer is overdue, so that a silent leader does not hold other shards up.
func (c *catchUp) isInFlight() bool {
	return c.isRunning() && !c.isQueued && !c.env.pageLink.isIdle(c.env.now, c.sentAt)
}

func (c *catchUp) stop() { c.term = 0 }

func (l *leader) handleChangesRequest(from RaftID, request *changesRequest) {
	// A member holds Striped at or below what it has, so anyone else would be missing fragments.
	// The leader does not wait for its term's first entry: committing that may need this member.
	if !l.isLeading() || !l.store.Membership.hasMember(from) || request.After < min(l.store.Striped, l.store.reducible) {
		return
	}
	l.resumeHeartbeats()
	var reply *changes
	pause := l.env.runBackground(func() { reply = l.readChanges(request) })
	if reply != nil {
		l.env.Counters.CatchUpBytesSent.Add(uint64(len(reply.Records)))
		l.raft.sendToMember(from, message{Changes: reply, PagePause: pause})
	}
}

// readChanges returns nil if the page has a corrupt record.
func (l *leader) readChanges(request *changesRequest) *changes {
	reply := &changes{Nonce: request.Nonce, Term: l.term, Last: request.After, CatalogFloor: l.store.server.state.CatalogFloor}
	list := l.store.getUnreduced()
	list = list[sort.Search(len(list), func(i int) bool { return list[i].version > request.After }):]
	// A page ends between two versions, because one entry can write many keys. It does not end above
	// Applied, among the records of this member's own unfinished catch-up, where the list has gaps.
	for ; len(list) > 0 && (len(reply.Records) < l.env.tuning.PageBytes || list[0].version == reply.Last ||
		reply.Last > l.store.Applied); list = list[1:] {
		write := list[0]
		reply.Last = write.version
		if record := l.store.table.Get(write.key); record.Version == write.version {
			if isCorruptFullCopy(write.key, record) {
				// It must not spread. The member asks again, and by then the fetch has replaced it.
				l.writes.fetcher.startFetch(write.key, record.Version)
				l.writes.fetcher.sendFetches()
				return nil
			}
			reply.Records = reply.Records.Append(write.key, record)
		}
	}
	var hasAllReceipts bool
	reply.Receipts, hasAllReceipts = l.store.receipts.readPage(request.ReceiptsAfter, l.store.Applied, l.env.tuning.PageBytes)
	if len(list) == 0 && hasAllReceipts {
		reply.Snapshot = l.store.encodeSnapshot()
	}
	return reply
}

func isCorruptFullCopy(key kv.Key, record kv.Record) bool {
	if record.Kind != kv.Full {
		return false
	}
	_, err := erasure.Open(key, record.Version, record.Data)
	return err != nil
}

func (s *replicaStore) encodeSnapshot() []byte {
	state := snapshotState{Membership: s.Membership, CatalogVersion: s.CatalogVersion, RequestFloor: s.requests.floor,
		Requests: s.requests.listRequests(), Cells: s.Cells}
	size := 0
	for position, request := range slices.Backward(state.Requests) {
		if size += requestOverhead + len(request.Result.Output); size > maxSnapshotSize {
			state.RequestFloor, state.Requests = max(state.RequestFloor, request.Index), state.Requests[position+1:]
			break
		}
	}
	encoded, err := proto.Marshal(&raftpb.Snapshot{Metadata: s.getSnapshotMetadata(), Data: encode(&state)})
	requireNoError(err)
	return encoded
}

func (c *catchUp) handleChanges(from RaftID, page *changes) error {
	if !c.isRunning() || page.Nonce != c.request.Nonce || page.Term != c.term || c.term != c.raft.getTerm() || c.store.isFull() {
		c.env.pageLink.recordDelivery(c.env.now, 0)
		return nil
	}
	c.env.pageLink.recordDelivery(c.env.now, c.firstSentAt)
	c.store.server.memory.uncheckedBytes += len(page.Records)
	received, err := page.Records.Unpack()
	if err != nil {
		return err
	}
	if page.Receipts != nil {
		if err := c.store.receipts.mergePage(page.Receipts, c.env.now); err != nil {
			return err
		}
		c.request.ReceiptsAfter = page.Receipts.Last
	}
	c.store.server.raiseCatalogFloor(page.CatalogFloor)
	// The log may have overtaken the page; a deletion from it may even be reduced by now.
	for len(received) > 0 && received[0].Version <= c.store.Applied {
		received = received[1:]
	}
	received = c.store.keepLive(received)
	c.store.changeTable(func() { c.store.putNewerLocked(received) })
	if page.Snapshot == nil {
		c.env.Counters.CatchUpPages.Add(1)
		c.requestChanges(page.Last)
		return nil
	}
	c.stop()
	snapshot := &raftpb.Snapshot{}
	if err := proto.Unmarshal(page.Snapshot, snapshot); err != nil {
		return fmt.Errorf("%w: snapshot: %w", ErrFormat, err)
	}
	if _, err := decode[snapshotState](snapshot.GetData()); err != nil {
		return err
	}
	if c.isInherited && snapshot.GetMetadata().GetTerm() != page.Term {
		// The leader has applied no entry of its term, so its state may precede a write for which an earlier page has omitted a value.
		c.request = changesRequest{}
		c.start(from, page.Term)
		return nil
	}
	return c.raft.Step(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(from)), To: new(uint64(c.store.ID)), Term: new(page.Term), Snapshot: snapshot,
	})
}

// installSnapshot adopts the state that the records already have.
func (s *replicaStore) installSnapshot(snapshot *raftpb.Snapshot) {
	state, err := decode[snapshotState](snapshot.GetData())
	requireNoError(err)
	index := kv.Index(snapshot.GetMetadata().GetIndex())
	s.resetLog(index, snapshot.GetMetadata().GetTerm())
	s.requests.reset(state.RequestFloor)
	for _, request := range state.Requests {
		s.requests.addCommand(&command{ID: request.ID, Result: request.Result}, request.Index, s.env.now)
	}
	s.changeTable(func() {
		s.table.SkipEntries()
		s.Applied, s.Membership, s.CatalogVersion, s.RetiredAt = index, state.Membership, state.CatalogVersion, 0
	})
	s.Cells = state.Cells
	s.cellBuffer.Reset(kv.Position{Term: s.LogStartTerm, Index: index}, s.Cells.Groups)
	s.saveDurably()
	s.env.Counters.CatchUps.Add(1)
	s.env.options.OnCatalogVersion(s.CatalogVersion)
}
