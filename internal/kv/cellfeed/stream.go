package cellfeed

import (
	"sort"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// smallChunkSize is the most that a member may lack to pass a full window, so that the import of one shard delays no updates of another.
const smallChunkSize = 16 << 10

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

// GetAllowance returns the bytes of large writes that may be proposed before a cell lags too far.
func (f *Feed) GetAllowance() int {
	return f.sender.tuning.MaxLagBytes - f.buffer.getSize(f.GetStreamedIndex(), maxIndex)
}

// visitInFlight passes each responsive member that lacks values, with the size of those that it has been sent.
func (f *Feed) visitInFlight(now time.Duration, visit func(m *member, byteCount int)) {
	for _, m := range f.members {
		if m.asOf < f.stable && m.asOf >= f.buffer.getFloor() && !m.peer.isSilent(now, f.sender.tuning) {
			visit(m, f.buffer.getSize(m.asOf, m.streamed))
		}
	}
}

// addProgress takes the part of a report that concerns the values.
func (f *Feed) addProgress(m *member, report *cellwire.Held) {
	if report.Nonce != m.nonce {
		m.nonce, m.asOf, m.streamed, m.probed, m.fence, m.valueTimer = report.Nonce, 0, 0, 0, 0, retryTimer{}
	}
	if m.isFilling = report.IsFilling; report.AsOf > m.asOf {
		m.asOf, m.streamed, m.valueTimer = report.AsOf, max(m.streamed, report.AsOf), retryTimer{}
	}
	if m.asOf < m.probed && report.Echo >= m.probedAt {
		// The probe has overtaken the values before it, so they are lost. A timeout alone could be a queue, which a resend would lengthen.
		f.sender.Counters.Resends.Add(1)
		m.streamed, m.probed, m.isFenceSent = m.asOf, 0, false
	}
	switch {
	case !report.NeedsFence:
		m.fence, m.isFenceSent = 0, false
	case m.fence == 0:
		m.fence, m.isFenceSent = f.last+1, false
	}
}

// sendValues continues the stream of m within the windows. After a timeout it sends a message even if that is empty, as a probe.
// A silent member gets only those.
func (f *Feed) sendValues(now time.Duration, m *member) {
	tuning, floor := f.sender.tuning, f.buffer.getFloor()
	isFenceStable := m.fence != 0 && m.fence <= f.stable
	hasExpired := m.valueTimer.advance(now, m.nonce != 0 && f.stable >= floor && (m.asOf < f.stable || isFenceStable), m.peer, tuning)
	if hasExpired {
		m.isFenceSent = false
		if m.asOf >= m.probed {
			m.probed, m.probedAt = m.streamed, now
		}
	}
	isSilent := m.peer.isSilent(now, tuning)
	if m.valueTimer.dueAt == 0 || m.streamed > f.stable || isSilent && !hasExpired || f.postponesFill(now, m) {
		return
	}
	message := &cellwire.Values{Log: f.log, After: m.streamed, SentAt: now, CatalogVersion: f.appliedCatalog}
	last := m.streamed
	switch {
	case m.streamed < floor:
		f.sender.Counters.Fills.Add(1)
		message.After, message.Floor, last = f.stable, floor, f.stable
	case !isSilent:
		last = f.takeWindow(m)
	}
	hasFence := isFenceStable && last >= m.fence
	if last == m.streamed && !hasExpired && (!hasFence || m.isFenceSent) {
		return
	}
	if hasFence {
		message.Fence, m.isFenceSent = m.nonce, true
	}
	sent := chunk{m.slot, message.After, last}
	if f.encodings[sent] == nil {
		f.encodings[sent] = f.buffer.codeFragments(sent.slot, sent.after, sent.last)
	}
	entry := f.buffer.getEntry(last)
	message.Last, message.Records, m.streamed = entry.position, f.encodings[sent], last
	for _, group := range entry.groups {
		if group.Servers[m.slot] == m.server {
			message.Active = append(message.Active, group.Epoch)
		}
	}
	f.sender.queue(now, m, message)
}

// postponesFill reports whether m needs a fill, and is silent. The order to fill would wait in the socket of a paused member, which
// would then need every value since that order as well. It is probed with invalidations instead.
func (f *Feed) postponesFill(now time.Duration, m *member) bool {
	return m.streamed < f.buffer.getFloor() && m.peer.isSilent(now, f.sender.tuning)
}

// takeWindow returns the last stable entry that m may be sent. The entry that fills a window may exceed it.
func (f *Feed) takeWindow(m *member) kv.Index {
	if m.asOf < f.buffer.getFloor() {
		// The member may not have started its fill.
		return m.streamed
	}
	last := m.streamed + kv.Index(sort.Search(int(f.stable-m.streamed), func(count int) bool {
		return f.buffer.getValueSize(m.asOf, m.streamed+kv.Index(count)) >= f.sender.tuning.WindowBytes
	}))
	if last > m.streamed && f.buffer.getSize(m.streamed, f.stable) > smallChunkSize && f.sender.getWindow(m).freeBytes <= 0 {
		f.needsWindow = true
		return m.streamed
	}
	f.sender.chargeWindow(m, f.buffer.getSize(m.streamed, last))
	return last
}
