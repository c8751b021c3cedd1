package cellfeed

import (
	"sort"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// chunk names the Records of one Values message. The members in one slot of all cells usually get the same.
type chunk struct {
	slot        kv.Slot
	after, last kv.Index
}

// GetStreamedIndex returns the highest index whose values a quorum of every active generation has reported.
func (f *Feed) GetStreamedIndex() kv.Index {
	streamed := maxIndex
	for _, g := range f.gates {
		streamed = min(streamed, getQuorumIndex(&g.members, func(m *member) kv.Index { return m.asOf }))
	}
	return streamed
}

// IsCongested reports whether a cell lags so far that bulk writes should not be proposed.
func (f *Feed) IsCongested() bool {
	return f.buffer.getSize(f.GetStreamedIndex(), maxIndex) > f.sender.tuning.MaxLagBytes
}

// addProgress takes the part of a report that concerns the values.
func (f *Feed) addProgress(m *member, report *cellwire.Held) {
	if report.Nonce != m.nonce {
		m.nonce, m.asOf, m.streamed, m.fence, m.valueTimer = report.Nonce, 0, 0, 0, retryTimer{}
	}
	if report.AsOf > m.asOf {
		m.asOf, m.streamed, m.valueTimer = report.AsOf, max(m.streamed, report.AsOf), retryTimer{}
	}
	switch {
	case !report.NeedsFence:
		m.fence, m.isFenceSent = 0, false
	case m.fence == 0:
		m.fence, m.isFenceSent = f.last+1, false
	}
}

// sendValues continues the stream of m within its window, or repeats it from the last report after a timeout.
// A silent member gets only an empty message, which asks for a report. encodings caches Values.Records.
func (f *Feed) sendValues(now time.Duration, m *member, encodings map[chunk][]byte) {
	tuning, floor := f.sender.tuning, f.buffer.getFloor()
	isFenceStable := m.fence != 0 && m.fence <= f.stable
	hasExpired := m.valueTimer.advance(now, m.nonce != 0 && f.stable >= floor && (m.asOf < f.stable || isFenceStable), m.peer, tuning)
	if hasExpired {
		f.sender.Counters.Resends.Add(1)
		m.streamed, m.isFenceSent = m.asOf, false
	}
	isSilent := m.peer.isSilent(now, tuning)
	if m.valueTimer.dueAt == 0 || m.streamed > f.stable || isSilent && !hasExpired {
		return
	}
	message := &cellwire.Values{Log: f.log, After: m.streamed, SentAt: now, CatalogVersion: f.appliedCatalog}
	last := m.streamed
	switch {
	case m.streamed < floor:
		f.sender.Counters.Fills.Add(1)
		message.After, message.Floor, last = f.stable, floor, f.stable
	case !isSilent:
		last = f.findWindowEnd(m)
	}
	hasFence := isFenceStable && last >= m.fence
	if last == m.streamed && !hasExpired && (!hasFence || m.isFenceSent) {
		return
	}
	if hasFence {
		message.Fence, m.isFenceSent = m.nonce, true
	}
	sent := chunk{m.slot, message.After, last}
	if encodings[sent] == nil {
		encodings[sent] = f.buffer.codeFragments(sent.slot, sent.after, sent.last)
	}
	entry := f.buffer.getEntry(last)
	message.Last, message.Records, m.streamed = entry.position, encodings[sent], last
	for _, group := range entry.groups {
		if group.Servers[m.slot] == m.server {
			message.Active = append(message.Active, group.Epoch)
		}
	}
	f.sender.queue(now, m, message)
}

// findWindowEnd returns the last stable entry that m may be sent. The entry that fills the window may exceed it.
func (f *Feed) findWindowEnd(m *member) kv.Index {
	if m.asOf < f.buffer.getFloor() {
		// The member may not have started its fill.
		return m.streamed
	}
	return m.streamed + kv.Index(sort.Search(int(f.stable-m.streamed), func(count int) bool {
		return f.buffer.getSize(m.asOf, m.streamed+kv.Index(count)) >= f.sender.tuning.WindowBytes
	}))
}
