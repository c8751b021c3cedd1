package cellfeed

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// maxIndex lies above every entry.
const maxIndex kv.Index = math.MaxUint64

// gate holds back the entries above after, up to and including last, for one generation.
type gate struct {
	generation kv.Generation
	members    [kv.GroupSize]*member
	// last is the entry that deactivates the generation, or maxIndex.
	after, last kv.Index
}

type encodedInvalidation struct {
	index      kv.Index
	encoded    []byte
	proposedAt time.Duration
}

// Entry is a log entry, as far as it concerns cells.
type Entry struct {
	Index   kv.Index
	Records pagemerge.Packed
	// CatalogVersion is that of the shard after the entry, or 0 if the entry does not state it.
	CatalogVersion kv.CatalogVersion
	// Attachment is the Data of a kv.WritePublish.
	Attachment []byte
	// State, unless nil, replaces the shard's.
	State *State
}

// AddProposed takes the next entry of the leader's log. It must precede any message that carries the entry.
func (f *Feed) AddProposed(entry Entry) {
	f.last = entry.Index
	invalidation := cellwire.Invalidation{Index: entry.Index}
	if entry.CatalogVersion > f.proposedCatalog {
		f.proposedCatalog = entry.CatalogVersion
		invalidation.CatalogVersion, invalidation.Attachment = entry.CatalogVersion, entry.Attachment
	}
	if entry.State != nil {
		invalidation.Ending = f.changeState(entry.Index, *entry.State)
	}
	if len(f.gates) == 0 {
		return
	}
	for record := range entry.Records.All {
		if record.Key.IsInCells() {
			invalidation.Keys = append(invalidation.Keys, record.Key.GetDigest())
		}
	}
	if !invalidation.IsEmpty() {
		f.uncommitted, f.dueAt = append(f.uncommitted, encodedInvalidation{entry.Index, invalidation.Encode(), f.sender.now}), 0
	}
}

// SetCommitted takes the leader's commit index.
func (f *Feed) SetCommitted(commit kv.Index) {
	if commit <= f.commit {
		return
	}
	count := f.searchUncommitted(commit)
	for _, entry := range f.uncommitted[:count] {
		f.sender.Counters.Commits.Add(1)
		f.sender.Counters.CommitMicroseconds.Add(uint64((f.sender.now - entry.proposedAt).Microseconds()))
	}
	f.commit, f.uncommitted = commit, slices.Delete(f.uncommitted, 0, count)
	f.removeGates(func(g *gate) bool { return g.last <= commit })
	for _, m := range f.members {
		f.addRange(m, m.reported)
	}
}

// GetHeldIndex returns the highest index that may commit.
func (f *Feed) GetHeldIndex() kv.Index {
	held := f.last
	for _, g := range f.gates {
		quorumHeld := getQuorumIndex(&g.members, func(m *member) kv.Index { return m.held })
		if first := f.findUncommitted(max(quorumHeld, g.after)); first != maxIndex && first <= g.last {
			held = min(held, first-1)
		}
	}
	return held
}

// searchUncommitted returns the number of elements of f.uncommitted at or below index.
func (f *Feed) searchUncommitted(index kv.Index) int {
	count, _ := slices.BinarySearchFunc(f.uncommitted, index+1, func(entry encodedInvalidation, index kv.Index) int {
		return cmp.Compare(entry.index, index)
	})
	return count
}

// findUncommitted returns the first uncommitted entry above after that has an invalidation, or maxIndex.
func (f *Feed) findUncommitted(after kv.Index) kv.Index {
	if count := f.searchUncommitted(after); count < len(f.uncommitted) {
		return f.uncommitted[count].index
	}
	return maxIndex
}

// addRange counts a range of this term that m has reported. One that follows a gap counts once the gap is committed without m.
func (f *Feed) addRange(m *member, reported cellwire.Range) {
	if reported.Last > f.last {
		return
	}
	if reported.Last >= m.reported.Last {
		m.reported = reported
	}
	if reported.After <= max(m.held, f.commit) && reported.Last > m.held {
		m.held, m.invalidationTimer = reported.Last, retryTimer{}
	}
}

// sendInvalidations sends m those up to last that it has not been sent, or all that it lacks after a timeout. The leader's first message
// is sent even if it is empty, because it asks for a report. encodings caches Invalidate.Entries.
func (f *Feed) sendInvalidations(now time.Duration, m *member, last kv.Index, encodings map[cellwire.Range][]byte) {
	tuning := f.sender.tuning
	isFirst := m.nonce == 0 && m.invalidationTimer.dueAt == 0
	hasExpired := m.invalidationTimer.advance(now, m.nonce == 0 || f.findUncommitted(m.held) <= last || f.postponesFill(now, m), m.peer, tuning)
	if hasExpired {
		f.sender.Counters.Resends.Add(1)
		m.invalidated = m.held
	}
	after := max(m.invalidated, m.held, f.commit)
	sent := cellwire.Range{Term: f.term, After: after, Last: max(after, last)}
	unsent := f.uncommitted[f.searchUncommitted(sent.After):f.searchUncommitted(sent.Last)]
	if !isFirst && !hasExpired && (len(unsent) == 0 || m.peer.isSilent(now, tuning)) {
		return
	}
	entries, isCached := encodings[sent]
	if !isCached {
		for _, entry := range unsent {
			entries = append(entries, entry.encoded...)
		}
		encodings[sent] = entries
	}
	m.invalidated = sent.Last
	f.sender.queue(now, m, &cellwire.Invalidate{Log: f.log, Range: sent, SentAt: now, Entries: entries})
}
