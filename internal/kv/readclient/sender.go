package readclient

import (
	"net/netip"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readserver"
	"github.com/stripedns/stripedns/internal/kv/readwire"
)

// destination collects the requests for one server into a payload.
type destination struct {
	server   kv.ServerID
	requests readwire.Encoder
	// socket, address and payloadLimit are refreshed for each flush; an unknown address is invalid.
	socket       peerSocket
	address      netip.AddrPort
	payloadLimit int
	isQueued     bool
	streams      streamQueue
}

type serverResponse struct {
	server   kv.ServerID
	response quorumread.Response
}

// sender is a loop's quorumread.Output. The loop's lock guards it.
type sender struct {
	loop         *ReadLoop
	destinations map[kv.ServerID]*destination
	queued       []*destination
	// localRequests and localResponses wait for flush, because the reader is not reentrant.
	localResponses []serverResponse
	localRequests  []quorumread.Request
	localResponse  quorumread.Response
}

// Complete implements quorumread.Output.
func (s *sender) Complete(token uint64, result *Result) {
	if handler := s.loop.handler; handler != nil {
		handler.Complete(token, result)
	}
}

// DeliverHint implements quorumread.Output.
func (s *sender) DeliverHint(token uint64, hint []byte) {
	if handler, ok := s.loop.handler.(HintHandler); ok {
		handler.HandleHint(token, hint)
	}
}

// Respond implements quorumread.Output.
func (s *sender) Respond(requesterIndex uint64, response *quorumread.Response) {
	r := s.loop.requesters.all[requesterIndex]
	if !response.IsNotice {
		r.relayCount--
	}
	if !r.path.IsVerified() && len(response.Data) > readserver.MaxSmallDataSize {
		// The address may be that of a third party. A real requester then reads from the members.
		response.Status, response.Data = quorumread.StatusTooLarge, response.Data[:0]
	}
	r.enqueue()
	quorumread.SplitResponse(response, readwire.GetMaxDataSize(r.path.GetPayloadLimit()), r.Respond)
}

// ReportCorruption implements quorumread.Output.
func (s *sender) ReportCorruption(shard kv.ShardID, key kv.Key, server kv.ServerID) {
	if report := s.loop.client.options.OnCorruption; report != nil {
		report(shard, key, server)
	}
}

// Send implements quorumread.Output.
func (s *sender) Send(server kv.ServerID, request *quorumread.Request) {
	switch options := &s.loop.client.options; {
	case server == options.LocalServer && options.Tables != nil:
		s.localRequests = append(s.localRequests, *request)
		if request.Operation == quorumread.OperationWriteBack {
			writeBack := &s.localRequests[len(s.localRequests)-1].WriteBack
			writeBack.Data = append([]byte(nil), writeBack.Data...)
		}
	case request.UseStream:
		s.sendOnStream(server, request)
	default:
		d := s.getDestination(server)
		if !d.requests.HasCapacity(len(request.WriteBack.Data), d.payloadLimit) {
			s.sendPayload(d)
		}
		d.requests.AppendRequest(request)
	}
}

func (s *sender) getDestination(server kv.ServerID) *destination {
	d := s.destinations[server]
	if d == nil {
		d = &destination{server: server}
		s.destinations[server] = d
	}
	if !d.isQueued {
		d.isQueued, d.address, d.payloadLimit = true, netip.AddrPort{}, 0
		d.requests.Version = s.loop.client.getWireVersion()
		if address, ok := s.loop.client.options.Router.GetAddress(server); ok {
			if d.socket = s.loop.port; d.socket == nil || !d.socket.CanReach(address) {
				d.socket, s.loop.hasUsedEphemeral = s.loop.ephemeral, true
			}
			d.address, d.payloadLimit = address, d.socket.GetPayloadLimit(address)
		}
		s.queued = append(s.queued, d)
	}
	return d
}

// sendPayload drops the requests for a server without an address, which then time out.
func (s *sender) sendPayload(d *destination) {
	if d.address.IsValid() && !d.requests.IsEmpty() {
		d.socket.SendRequests(d.address, d.requests.GetPayload())
		s.loop.countDatagram(d.server)
	}
	d.requests.Reset()
}

// flush serves the local requests first, so that the reads that follow from their hints share the datagrams that it then sends.
func (s *sender) flush() {
	s.serveAllLocalRequests()
	l := s.loop
	l.flushResponses()
	for _, d := range s.queued {
		s.sendPayload(d)
		d.isQueued = false
	}
	s.queued = s.queued[:0]
	l.ephemeral.Flush()
	if l.port != nil {
		l.port.Flush()
	}
}

func (s *sender) serveAllLocalRequests() {
	for len(s.localRequests) > 0 || len(s.localResponses) > 0 {
		s.serveLocalRequests()
	}
}

func (s *sender) serveLocalRequests() {
	options := &s.loop.client.options
	queueLength := s.loop.reader.GetQueueLength()
	// A response can cause a further local request.
	for i := 0; i < len(s.localRequests); i++ { //nolint:intrange // The slice grows during the loop.
		if i%quorumread.PrefetchBatchSize == 0 {
			quorumread.Prefetch(options.Tables, s.localRequests[i:min(i+quorumread.PrefetchBatchSize, len(s.localRequests))])
		}
		quorumread.Serve(options.Tables, &s.localRequests[i], &s.localResponse)
		s.localRequests[i].WriteBack.Data = nil
		s.loop.handleResponse(options.LocalServer, &s.localResponse)
	}
	s.loop.client.localReadCount.Add(uint64(len(s.localRequests)))
	s.localRequests = s.localRequests[:0]
	responses := s.localResponses
	s.localResponses = nil
	for i := range responses {
		s.loop.handleResponse(responses[i].server, &responses[i].response)
	}
	if s.loop.reader.GetQueueLength() != queueLength {
		s.loop.reader.Flush(s.loop.now)
	}
}
