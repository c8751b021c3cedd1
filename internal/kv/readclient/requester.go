package readclient

import (
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// maxUnprovenDataSize bounds the data of a response to an address that may be that of a third party, so that the responses to a
// replayed datagram are about as large as it is. A real requester fetches the rest over TLS, which proves its address.
const maxUnprovenDataSize = kv.KeySize

// requester collects the responses for one socket of another process. It is a readserver.Requester.
// It is in use while it has unsent responses or unfinished relayed reads or executions.
type requester struct {
	loop *ReadLoop
	// index is its position in requesterTable.all.
	index  uint64
	path   transport.ReturnPath
	server kv.ServerID
	// responses is not empty only while isQueued.
	responses readwire.Encoder
	// results and needsOffloadResponse are the same for offloaded lookups, and for a probe.
	results              readwire.OffloadItems
	needsOffloadResponse bool
	isQueued             bool
	relayCount           int
}

// requesterTable holds a loop's requesters. The size of a tick and quorumread.MaxLookups bound it.
type requesterTable struct {
	all, free []*requester
	// inUse is indexed by transport.ReturnPath.GetRequester.
	inUse map[uint64]*requester
	// queued lists those that the next flush sends to or frees.
	queued []*requester
}

// getRequester returns the requester of datagram, queued.
func (l *ReadLoop) getRequester(datagram *transport.Datagram) *requester {
	t, id := &l.requesters, datagram.ReturnPath.GetRequester()
	r := t.inUse[id]
	if r == nil {
		if len(t.free) == 0 {
			t.all = append(t.all, &requester{loop: l, index: uint64(len(t.all))})
			t.free = append(t.free, t.all[len(t.all)-1])
		}
		r, t.free = t.free[len(t.free)-1], t.free[:len(t.free)-1]
		t.inUse[id] = r
	}
	r.path, r.server = datagram.ReturnPath, datagram.Server
	r.enqueue()
	return r
}

func (r *requester) enqueue() {
	if !r.isQueued {
		r.isQueued = true
		r.loop.requesters.queued = append(r.loop.requesters.queued, r)
	}
}

// StartRelay implements readserver.Requester.
func (r *requester) StartRelay(request *quorumread.Request) bool {
	isStarted := r.loop.reader.StartRelay(r.loop.now, r.index, request)
	if isStarted {
		r.relayCount++
	}
	return isStarted
}

// Respond implements readserver.Requester.
func (r *requester) Respond(response *quorumread.Response) {
	limit := r.path.GetPayloadLimit()
	if len(response.Data) > readwire.GetMaxDataSize(limit) || !r.path.IsProven() && len(response.Data) > maxUnprovenDataSize {
		response.Status, response.Data = quorumread.StatusTooLarge, response.Data[:0]
	}
	if !r.responses.HasCapacity(len(response.Data), limit) {
		r.sendResponses()
	}
	r.responses.AppendResponse(response)
}

func (r *requester) sendResponses() {
	r.loop.port.SendResponses(&r.path, r.responses.GetPayload())
	r.loop.countDatagram(r.server)
	r.responses.Reset()
}

// flushResponses lets the responses for a server carry the requests for it, which halves the datagrams between partners.
func (l *ReadLoop) flushResponses() {
	t := &l.requesters
	for _, r := range t.queued {
		switch d := l.sender.destinations[r.server]; {
		case r.responses.IsEmpty():
		case d != nil && d.socket == l.port && !d.requests.IsEmpty() &&
			l.port.TrySendExchange(&r.path, r.responses.GetPayload(), d.address, d.requests.GetPayload()):
			l.countDatagram(r.server)
			l.client.exchangeCount.Add(1)
			r.responses.Reset()
			d.requests.Reset()
		default:
			r.sendResponses()
		}
		r.sendOffloadResponses()
		r.isQueued = false
		if r.relayCount == 0 {
			delete(t.inUse, r.path.GetRequester())
			t.free = append(t.free, r)
		}
	}
	t.queued = t.queued[:0]
}
