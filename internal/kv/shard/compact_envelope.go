package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// messageKind precedes each message of a compact envelope. The values are part of the wire format.
type messageKind uint64

const (
	// kindCBOR is any message that has no compact encoding.
	kindCBOR messageKind = iota
	kindRaft
	kindNotice
	kindReport
	kindFetch
	kindFetched
)

// minEntrySize is the compact size of a Raft entry without data.
const minEntrySize = 3

// appendEnvelope appends the wire form of messages to buffer.
func appendEnvelope(buffer []byte, format kv.Format, sender diskPosition, messages []message) []byte {
	w := compactWriter{append(buffer, byte(format))}
	w.putPosition(sender)
	w.PutNumbers(uint64(len(messages)))
	var lastPositions []diskPosition
	for index := range messages {
		m := &messages[index]
		if w.putMessage(m, lastPositions); m.Notice != nil {
			lastPositions = m.Notice.DiskPositions
		}
	}
	return w.Writer
}

// decodeEnvelope parses payload, which the result aliases, into received and reuses its Messages.
func decodeEnvelope(payload []byte, received *envelope) error {
	r := compactReader{wire.MakeReader(payload)}
	var format [1]byte
	r.ReadFixed(format[:])
	if received.Format = kv.Format(format[0]); received.Format < kv.MinFormat || received.Format > kv.LatestFormat {
		return fmt.Errorf("%w: the sender writes storage format %d, expected %d to %d", ErrFormat, received.Format, kv.MinFormat, kv.LatestFormat)
	}
	received.Sender, received.Messages = r.readPosition(), received.Messages[:0]
	var lastPositions []diskPosition
	for count := r.ReadCount(1); count > 0 && !r.IsInvalid(); count-- {
		received.Messages = append(received.Messages, message{})
		m := &received.Messages[len(received.Messages)-1]
		if r.readMessage(m, lastPositions); m.Notice != nil {
			lastPositions = m.Notice.DiskPositions
		}
	}
	return r.finish("envelope")
}

func (w *compactWriter) putPosition(position diskPosition) {
	w.PutNumbers(uint64(position.Server), uint64(position.Incarnation), position.Run, position.Counter)
}

func (r *compactReader) readPosition() diskPosition {
	return diskPosition{Server: kv.ServerID(r.ReadNumber()), Incarnation: Incarnation(r.ReadNumber()), Run: r.ReadNumber(), Counter: r.ReadNumber()}
}

func (w *compactWriter) putHeader(kind messageKind, m *message) {
	w.PutNumbers(uint64(kind), uint64(m.Shard), uint64(m.From), uint64(m.To))
}

// putMessage replaces the DiskPositions of a notice by a flag if they equal lastPositions, those of the envelope's previous
// notice. They are most of a notice, and the same for all shards of a group.
func (w *compactWriter) putMessage(m *message, lastPositions []diskPosition) {
	switch {
	case m.raft != nil:
		w.putHeader(kindRaft, m)
		w.putRaftMessage(m.raft)
	case m.Notice != nil:
		n, positions := m.Notice, m.Notice.DiskPositions
		repeatsPositions := len(positions) > 0 && slices.Equal(positions, lastPositions)
		if repeatsPositions {
			positions = nil
		}
		w.putHeader(kindNotice, m)
		w.PutNumbers(n.Term, uint64(n.Striped), uint64(n.SentAt), uint64(n.CurrentCount), uint64(len(positions)))
		w.PutFlags(n.Quiescent, n.NeedsCatchUp, repeatsPositions, n.IsHeartbeat, n.IsNeeded)
		for _, position := range positions {
			w.putPosition(position)
		}
	case m.Report != nil:
		p := m.Report
		w.putHeader(kindReport, m)
		w.PutNumbers(uint64(p.Applied), uint64(p.Durable), uint64(p.Echo), uint64(p.Lag), uint64(p.DiskPressure), uint64(m.QuorumRoundTrip))
		w.PutFlags(p.Counted, p.Serving, p.Wake)
	case m.Fetch != nil:
		w.putHeader(kindFetch, m)
		w.PutBytes(m.Fetch)
	case m.Fetched != nil:
		w.putHeader(kindFetched, m)
		w.PutNumbers(uint64(m.Fetched.Slot))
		w.PutBytes(m.Fetched.Records)
	default:
		encoded, err := cbor.Marshal(m)
		requireNoError(err)
		w.PutNumbers(uint64(kindCBOR))
		w.PutBytes(encoded)
	}
}

func (r *compactReader) readMessage(m *message, lastPositions []diskPosition) {
	kind := messageKind(r.ReadNumber())
	if kind == kindCBOR {
		if cbor.Unmarshal(r.ReadBytes(), m) != nil {
			r.Invalidate()
		}
		return
	}
	m.Shard, m.From, m.To = kv.ShardID(r.ReadNumber()), RaftID(r.ReadNumber()), RaftID(r.ReadNumber())
	switch kind {
	case kindRaft:
		m.raft = r.readRaftMessage(m.From, m.To)
	case kindNotice:
		n := &notice{Term: r.ReadNumber(), Striped: kv.Index(r.ReadNumber()), SentAt: r.readDuration(), CurrentCount: int(r.ReadNumber())}
		m.Notice, n.DiskPositions = n, makeSlice[diskPosition](r.ReadCount(1))
		repeatsPositions := false
		r.ReadFlags(&n.Quiescent, &n.NeedsCatchUp, &repeatsPositions, &n.IsHeartbeat, &n.IsNeeded)
		for index := range n.DiskPositions {
			n.DiskPositions[index] = r.readPosition()
		}
		if repeatsPositions {
			n.DiskPositions = lastPositions
		}
	case kindReport:
		p := &report{Applied: kv.Index(r.ReadNumber()), Durable: kv.Index(r.ReadNumber()), Echo: r.readDuration(), Lag: r.readDuration()}
		m.Report, p.DiskPressure, m.QuorumRoundTrip = p, DiskPressure(r.ReadNumber()), r.readDuration()
		r.ReadFlags(&p.Counted, &p.Serving, &p.Wake)
	case kindFetch:
		m.Fetch = r.ReadBytes()
	case kindFetched:
		m.Fetched = &fetched{Slot: kv.Slot(r.ReadNumber()), Records: r.ReadBytes()}
	default:
		r.Invalidate()
	}
}

func (r *compactReader) readDuration() time.Duration { return time.Duration(r.ReadNumber()) }

// putRaftMessage leaves out the sender and the receiver, which the header has, and the fields that
// no message between servers uses: snapshots travel in changes.
func (w *compactWriter) putRaftMessage(m *raftpb.Message) {
	w.PutNumbers(uint64(m.GetType()), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())
	w.PutFlags(m.GetReject())
	w.PutBytes(m.GetContext())
	w.putEntries(m.GetEntries())
}

func (r *compactReader) readRaftMessage(from, to RaftID) *raftpb.Message {
	// The library's fields are pointers, so one allocation holds all that they point to.
	s := &struct {
		message                                          raftpb.Message
		kind                                             raftpb.MessageType
		from, to, term, logTerm, index, commit, lastHint uint64
		isRejected                                       bool
	}{
		from: uint64(from), to: uint64(to), kind: raftpb.MessageType(r.ReadNumber()),
		term: r.ReadNumber(), logTerm: r.ReadNumber(), index: r.ReadNumber(), commit: r.ReadNumber(), lastHint: r.ReadNumber(),
	}
	r.ReadFlags(&s.isRejected)
	m := &s.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &s.kind, &s.from, &s.to, &s.term, &s.logTerm
	m.Index, m.Commit, m.RejectHint, m.Reject = &s.index, &s.commit, &s.lastHint, &s.isRejected
	m.Context, m.Entries = r.ReadBytes(), r.readEntries()
	return m
}

// putEntries writes entries, whose indexes are consecutive.
func (w *compactWriter) putEntries(entries []*raftpb.Entry) {
	if w.PutNumbers(uint64(len(entries))); len(entries) > 0 {
		w.PutNumbers(entries[0].GetIndex())
	}
	for _, entry := range entries {
		w.PutNumbers(entry.GetTerm(), uint64(entry.GetType()))
		w.PutBytes(entry.GetData())
	}
}

func (r *compactReader) readEntries() []*raftpb.Entry {
	entries := makeSlice[*raftpb.Entry](r.ReadCount(minEntrySize))
	if len(entries) == 0 {
		return nil
	}
	storage := make([]struct {
		entry       raftpb.Entry
		index, term uint64
		kind        raftpb.EntryType
	}, len(entries))
	firstIndex := r.ReadNumber()
	for position := range storage {
		s := &storage[position]
		s.index, s.term, s.kind = firstIndex+uint64(position), r.ReadNumber(), raftpb.EntryType(r.ReadNumber())
		s.entry.Index, s.entry.Term, s.entry.Type, s.entry.Data = &s.index, &s.term, &s.kind, r.ReadBytes()
		entries[position] = &s.entry
	}
	return entries
}
