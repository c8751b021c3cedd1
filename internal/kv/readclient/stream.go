package readclient

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// maxRunningStreamRequests bounds the RPCs of a loop to one server. Further requests queue.
	// It allows 4,800 a second with 40 ms between sites.
	maxRunningStreamRequests = 192
	// maxStreamQueueSize bounds the queued bytes per server; a request beyond it fails.
	maxStreamQueueSize = 8 << 20
	// streamRequestOverhead is the queue's memory per request.
	streamRequestOverhead = 128
)

type streamRequest struct {
	id      quorumread.RequestID
	payload []byte
}

func (r *streamRequest) getSize() int { return len(r.payload) + streamRequestOverhead }

// streamQueue holds a loop's stream requests for one server. The loop's lock guards it.
type streamQueue struct {
	requests           []streamRequest
	size, runningCount int
	// meanDuration is the moving average of the RPCs.
	meanDuration time.Duration
}

// estimateStreamWait implements quorumread.Config.EstimateStreamWait. Client.Read has time to wait, so its reads are never shed.
func (s *sender) estimateStreamWait(server kv.ServerID) time.Duration {
	d := s.destinations[server]
	if _, isBlocking := s.loop.handler.(*blockingReader); isBlocking || d == nil {
		return 0
	}
	return d.streams.meanDuration * time.Duration(len(d.streams.requests)) / maxRunningStreamRequests
}

// takeNext returns the oldest request whose read still needs it.
func (q *streamQueue) takeNext(reader *quorumread.Reader) (streamRequest, bool) {
	for len(q.requests) > 0 {
		request := q.requests[0]
		q.requests[0] = streamRequest{}
		q.requests, q.size = q.requests[1:], q.size-request.getSize()
		if reader.IsActive(request.id) {
			return request, true
		}
	}
	return streamRequest{}, false
}

func (s *sender) sendOnStream(server kv.ServerID, request *quorumread.Request) {
	d := s.getDestination(server)
	if !d.address.IsValid() || d.streams.size >= maxStreamQueueSize {
		s.localResponses = append(s.localResponses,
			serverResponse{server, quorumread.Response{ID: request.ID, Status: quorumread.StatusStreamFailed}})
		return
	}
	items := readwire.Encoder{Version: s.loop.client.getWireVersion()}
	items.AppendRequest(request)
	queued := streamRequest{request.ID, items.GetPayload()}
	if d.streams.runningCount >= maxRunningStreamRequests {
		d.streams.requests = append(d.streams.requests, queued)
		d.streams.size += queued.getSize()
		return
	}
	d.streams.runningCount++
	target := transport.Target{ID: server, Address: d.address}
	s.loop.goroutines.Go(func() { s.loop.runStreamRequests(target, &d.streams, queued) })
}

// runStreamRequests performs request and then those of queue, and passes the responses to the reader.
func (l *ReadLoop) runStreamRequests(target transport.Target, queue *streamQueue, request streamRequest) {
	for hasRequest := true; hasRequest; {
		startedAt := time.Now()
		response, ok := l.callStream(target, request.payload)
		if !ok {
			response = quorumread.Response{ID: request.id, Status: quorumread.StatusStreamFailed}
		}
		l.Lock()
		queue.meanDuration += (time.Since(startedAt) - queue.meanDuration) / 16
		if hasRequest = l.context.Err() == nil; hasRequest {
			l.handleResponse(target.ID, &response)
			request, hasRequest = queue.takeNext(l.reader)
		}
		if !hasRequest {
			queue.runningCount--
		}
		l.Unlock()
	}
}

func (l *ReadLoop) callStream(target transport.Target, payload []byte) (response quorumread.Response, ok bool) {
	ctx, cancel := context.WithTimeout(l.context, quorumread.DefaultTimeout)
	defer cancel()
	payload, err := transport.Call(ctx, l.client.options.Transport, target, readwire.StreamMethod, payload)
	if err != nil {
		return response, false
	}
	items := readwire.MakeDecoder(payload)
	ok = items.ReadResponse(&response)
	// The duration of an RPC says little about that of a datagram.
	response.SentAt = 0
	return response, ok
}
