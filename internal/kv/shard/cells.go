package shard

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/cellfill"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// This file connects a replica to package cellfeed. An entry must not commit before the cells hold its invalidation. The leader
// therefore shows Raft each member's acknowledgement, its own included, only up to the held index. That merely delays messages, as the
// network may. A follower does not repeat an acknowledgement, so the leader does when the held index rises.

// cellStateVersion is the first byte of a log entry that holds a cellfeed.State and no write. It needs kv.Format4.
const cellStateVersion = 4

// cellGate is the part of a leader that exists only if the shard has cells.
type cellGate struct {
	*cellfeed.Feed
	// lastIndex is the last entry that the feed has, and heldIndex the last that may commit.
	lastIndex, heldIndex kv.Index
	// stored holds the highest index that each member has acknowledged in this term.
	stored map[RaftID]kv.Index
}

func isCellState(data []byte) bool { return len(data) > 0 && data[0] == cellStateVersion }

func hasCellState(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && isCellState(entry.GetData())
}

// decodeContent parses the data of a log entry into either the command or the cells.
func (e *decodedEntry) decodeContent(data []byte) (err error) {
	if e.cells = nil; !isCellState(data) {
		return e.command.decode(data)
	}
	e.command = command{}
	e.cells, err = decode[cellfeed.State](data[1:])
	return err
}

func (s *replicaStore) getCellLog() cellwire.Log {
	return cellwire.Log{Shard: s.shard, DamagedAt: s.damagedAt}
}

// bufferForCells takes the records of the applied entry at index.
func (s *replicaStore) bufferForCells(index kv.Index, records []kv.KeyedRecord) {
	s.cellBuffer.AddApplied(s.env.now, kv.Position{Term: s.log.getTerm(index), Index: index}, s.Cells.Groups, records)
	// The shard has had cells. If their groups are all revoked, they need these deletions to return without clearing their tables.
	if s.Cells.CatalogVersion != 0 {
		s.cellDeletions.Add(index-1, index, records, s.table.Len())
	}
}

func (r *replica) trimCellBuffer() {
	needed := kv.Index(math.MaxUint64)
	if r.leader != nil && r.leader.cells != nil {
		needed = r.leader.cells.GetStreamedIndex()
	}
	r.store.cellBuffer.Trim(r.host.now, needed, &r.host.tuning.Cells)
}

// followCellPlan passes the server's catalog to the feed. It starts the feed if the catalog or the log names a cell.
func (l *leader) followCellPlan() {
	var plan kv.CellPlan
	store := l.store
	if getPlan := l.env.options.GetCellPlan; getPlan != nil && store.shard != kv.CatalogShard {
		plan = getPlan(store.shard)
	}
	if l.cells != nil {
		l.cells.SetPlan(plan)
		return
	}
	if len(plan.Groups)+len(plan.Retired)+len(store.Cells.Groups) == 0 &&
		!slices.ContainsFunc(store.log.getEntries(store.Applied+1, max(l.firstIndex, store.Applied)), hasCellState) {
		return
	}
	start := cellfeed.Start{Log: store.getCellLog(), Term: l.term, Index: store.Applied, State: store.Cells, CatalogVersion: store.CatalogVersion}
	l.cells = &cellGate{
		Feed: l.env.cellSender.NewFeed(&store.cellBuffer, start, plan), lastIndex: store.Applied, stored: map[RaftID]kv.Index{},
	}
	l.gateEntries()
}

// gateEntries passes the new end of the log and the commit index to the feed. It must precede the messages that carry those entries.
func (l *leader) gateEntries() {
	g := l.cells
	if g == nil {
		return
	}
	var c decodedEntry
	for _, logged := range l.store.log.getEntries(g.lastIndex+1, l.store.log.getLastIndex()) {
		g.lastIndex++
		entry := cellfeed.Entry{Index: g.lastIndex}
		if logged.GetType() == raftpb.EntryNormal && len(logged.GetData()) > 0 {
			requireNoError(c.decodeContent(logged.GetData()))
			entry.Records, entry.CatalogVersion, entry.Attachment, entry.State = c.Values, c.Result.CatalogVersion, c.Attachment, c.cells
		}
		if redact := l.env.options.RedactAttachment; redact != nil && len(entry.Attachment) > 0 {
			entry.Attachment = redact(entry.Attachment)
		}
		g.AddProposed(entry)
	}
	g.SetCommitted(l.store.Commit)
	l.raiseHeldIndex()
}

// clampAcknowledgement lowers the index of the successful MsgAppResp m to the held index.
func (l *leader) clampAcknowledgement(m *raftpb.Message) {
	if g, from, index := l.cells, RaftID(m.GetFrom()), kv.Index(m.GetIndex()); g != nil && m.GetTerm() == l.term && index > g.heldIndex {
		g.stored[from], m.Index = max(g.stored[from], index), new(uint64(g.heldIndex))
	}
}

// raiseHeldIndex repeats the acknowledgements that were clamped, if the cells hold further entries.
func (l *leader) raiseHeldIndex() {
	g := l.cells
	if g == nil {
		return
	}
	previous := g.heldIndex
	if g.heldIndex = max(previous, g.GetHeldIndex()); g.heldIndex == previous || !l.isLeading() {
		return
	}
	for member := range l.store.Membership.listMembers {
		if stored := g.stored[member.ID]; stored > previous {
			// The only errors are responses from removed members, which are meant to be ignored.
			_ = l.raft.Step(&raftpb.Message{
				Type: raftpb.MsgAppResp.Enum(), From: new(uint64(member.ID)), To: new(uint64(l.store.ID)), Term: new(l.term),
				Index: new(uint64(min(stored, g.heldIndex))),
			})
		}
	}
}

// appendCellEntry adds to the entries of one proposal a change of the active generations, or else the entry that a fence needs.
func (l *leader) appendCellEntry(entries []*raftpb.Entry) []*raftpb.Entry {
	if l.cells == nil {
		return entries
	}
	if next := l.cells.GetNextState(l.env.now); next != nil {
		l.store.logger.Info("changing the active cell groups", "count", len(next.Groups))
		l.resumeHeartbeats()
		return append(entries, &raftpb.Entry{Data: append([]byte{cellStateVersion}, encode(next)...)})
	}
	if len(entries) == 0 && l.cells.NeedsEntry() {
		l.resumeHeartbeats()
		return append(entries, &raftpb.Entry{})
	}
	return entries
}

// streamStable lets the feed send what a quorum has applied. Until the term's first entry is applied, the membership may be outdated.
func (l *leader) streamStable() {
	if l.cells != nil && l.store.Applied >= l.firstIndex {
		l.cells.SetStable(l.progress.getQuorumApplied(), l.store.CatalogVersion)
	}
}

// receiveFromCell handles a payload of package cellwire.
func (h *Host) receiveFromCell(from kv.ServerID, payload []byte) error {
	messages, err := cellwire.Decode(payload)
	if err != nil || h.err != nil {
		return err
	}
	h.resumeTicks()
	for _, message := range messages {
		r := h.findReplica(message.GetLog().Shard)
		switch message := message.(type) {
		case *cellwire.FillRequest:
			h.serveFill(from, r, message)
		case *cellwire.Held:
			if h.cellPaths.RecordAnswer(from, message.Echo, h.now); r != nil && r.raft != nil && message.Shard != kv.CatalogShard {
				r.handleHeld(from, message)
			}
		}
	}
	return nil
}

func (r *replica) handleHeld(from kv.ServerID, report *cellwire.Held) {
	if r.hasInput = true; r.leader == nil {
		// The member waits for a leader, which may have stopped while the group was quiescent.
		r.resumeHeartbeats()
	} else if r.leader.cells != nil {
		r.leader.cells.HandleHeld(r.host.now, from, report)
	}
}

// serveFill answers a member of a cell. r is nil if the server lacks the shard.
func (h *Host) serveFill(to kv.ServerID, r *replica, request *cellwire.FillRequest) {
	var source *cellfill.Source
	if r != nil && r.store.isServing && request.Shard != kv.CatalogShard {
		source = &cellfill.Source{
			Log: r.store.getCellLog(), Table: r.store.table, TableID: r.store.barrier.nonce, Slot: h.options.Slot, Applied: r.store.Applied,
			Deletions: &r.store.cellDeletions, CatalogFloor: h.state.CatalogFloor, PageBytes: h.tuning.PageBytes,
		}
	}
	var reply *cellwire.FillReply
	pause := h.runBackground(func() { reply = cellfill.Serve(source, request) })
	reply.Pause = pause
	h.Counters.FillBytesSent.Add(uint64(len(reply.Records)))
	h.options.Send(to, cellwire.Append(nil, reply))
}

// GetCellCounters returns the totals of the messages to cells. Any goroutine may call it.
func (h *Host) GetCellCounters() *cellfeed.Counters { return &h.cellSender.Counters }
