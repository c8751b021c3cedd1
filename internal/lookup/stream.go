package lookup

import (
	"context"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/quorum"
	"github.com/stripedns/stripedns/internal/transport"
)

// maxStreamRequests bounds the running RPCs of a lane, and maxStreamRequestsPerServer those that
// one unresponsive server can hold. A request beyond them is dropped.
const (
	maxStreamRequests          = 1024
	maxStreamRequestsPerServer = 256
)

// streamMethod carries a payload of one request, or one response, that does not fit a datagram.
var streamMethod = transport.Method[[]byte, []byte]{Name: "lookup.Serve"}

// sendOnStream starts an RPC, whose goroutine passes the response to the lane.
func (s *sender) sendOnStream(server model.ServerID, request *quorum.Request) {
	d := s.getDestination(server)
	response := quorum.Response{ID: request.ID, Status: quorum.StatusStreamFailed}
	if !d.address.IsValid() || s.streamCount == maxStreamRequests || d.streamCount == maxStreamRequestsPerServer {
		s.localResponses = append(s.localResponses, serverResponse{server, response})
		return
	}
	s.streamCount++
	d.streamCount++
	var items encoder
	items.appendRequest(request)
	target, l := transport.Target{ID: server, Address: d.address}, s.lane
	l.goroutines.Go(func() {
		if received, ok := l.callStream(target, items.payload); ok {
			response = received
		}
		l.Lock()
		defer l.Unlock()
		s.streamCount--
		d.streamCount--
		if !l.isClosed {
			l.handleResponse(server, &response)
		}
	})
}

func (l *Lane) callStream(target transport.Target, payload []byte) (response quorum.Response, ok bool) {
	ctx, cancel := context.WithTimeout(l.context, quorum.DefaultTimeout)
	defer cancel()
	payload, err := transport.Call(ctx, l.engine.options.Transport, target, streamMethod, payload)
	if err != nil {
		return response, false
	}
	items := makeDecoder(payload)
	ok = items.readResponse(&response)
	// The duration of an RPC says little about that of a datagram.
	response.SentAt = 0
	return response, ok
}

func (r *Responder) serveStream(_ context.Context, payload []byte) ([]byte, error) {
	var request quorum.Request
	if items := makeDecoder(payload); !items.readRequest(&request) {
		r.malformedCount.Add(1)
		return nil, errMalformed
	}
	r.requestCounts[request.Operation].Add(1)
	var response quorum.Response
	quorum.Serve(r.tables, &request, &response)
	var items encoder
	items.appendResponse(&response)
	return items.payload, nil
}
