package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// maxForwardedReads bounds the forwarded reads in progress, as the limit on connections does for direct ones.
// Changes have deadlines instead, so reads cannot block them.
const maxForwardedReads = 1024

// maxTransferTime is the time in which a new zone or a diff of maxForwardedBytes must cross from a cell to the core.
const maxTransferTime = 20 * time.Second

// transferTimeKey is the context key of the result of computeTransferTime.
type transferTimeKey struct{}

// computeTransferTime returns how much later than clusterTimeout a forwarded request of messageBytes may start. Only a new zone and a diff
// get any: their clients must allow for changeTimeout anyway, while that of a PATCH may send a newer value after clusterTimeout.
func computeTransferTime(request *http.Request, messageBytes int) time.Duration {
	if request.Method != http.MethodPost || !strings.HasPrefix(request.URL.Path, zonesPath) {
		return 0
	}
	return maxTransferTime * time.Duration(min(messageBytes, maxForwardedBytes)) / maxForwardedBytes
}

var errResponseAborted = errors.New("the response was aborted")

// forwardServer answers the requests that cells and gateways forward.
type forwardServer struct {
	handler *Handler
	reads   *semaphore.Weighted
	// streams maps the ID of each response with unread parts to its *responseStream. An ID cannot be guessed.
	streams sync.Map
}

// ServeForwarded makes a server of the core answer the requests that cells forward.
func (h *Handler) ServeForwarded(peer *transport.Peer) { newForwardServer(h, peer) }

func newForwardServer(handler *Handler, peer *transport.Peer) *forwardServer {
	server := &forwardServer{handler: handler, reads: semaphore.NewWeighted(maxForwardedReads)}
	transport.Handle(peer, forwardMethod, server.handleRequest)
	transport.Handle(peer, readPartMethod, server.handlePartRequest)
	return server
}

func (s *forwardServer) handleRequest(ctx context.Context, forwarded forwardedRequest) (forwardedResponse, error) {
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(forwarded.Message)))
	if err != nil {
		return forwardedResponse{}, err
	}
	if isRead(request) && !s.reads.TryAcquire(1) {
		return forwardedResponse{}, fmt.Errorf("%d forwarded reads are in progress: %w", maxForwardedReads, kv.ErrOverloaded)
	}
	arrival := time.Now()
	if forwarded.ArrivedAt != 0 {
		arrival = arrival.Add(min(time.Unix(0, forwarded.ArrivedAt).Sub(arrival), 0))
	}
	request.RemoteAddr = forwarded.Client
	requestContext := context.WithValue(context.WithoutCancel(ctx), transferTimeKey{}, computeTransferTime(request, len(forwarded.Message)))
	stream := s.startStream(request.WithContext(httpserver.WithArrival(requestContext, arrival)))
	part, err := stream.readPart(ctx, cmp.Or(forwarded.MaxPartBytes, maxForwardedBytes))
	if err != nil {
		return forwardedResponse{}, err
	} else if part.StreamID != "" && forwarded.MaxPartBytes <= 0 {
		stream.cancel()
		return forwardedResponse{}, errTooLargeForCell
	}
	part.StatusCode, part.Header = stream.statusCode, stream.header
	return part, nil
}

func (s *forwardServer) handlePartRequest(ctx context.Context, request partRequest) (forwardedResponse, error) {
	stream, isKnown := s.streams.Load(request.StreamID)
	switch {
	case !isKnown:
		return forwardedResponse{}, errResponseAborted
	case request.MaxPartBytes == 0:
		stream.(*responseStream).cancel()
		return forwardedResponse{}, nil
	default:
		return stream.(*responseStream).readPart(ctx, request.MaxPartBytes)
	}
}

func isRead(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead
}

// startStream runs the handler of request in another goroutine.
func (s *forwardServer) startStream(request *http.Request) *responseStream {
	ctx, cancel := context.WithCancel(request.Context())
	stream := &responseStream{id: rand.Text(), cancel: cancel, statusCode: http.StatusOK, header: http.Header{}}
	stream.input, stream.output = net.Pipe()
	s.streams.Store(stream.id, stream)
	context.AfterFunc(ctx, func() {
		s.streams.Delete(stream.id)
		_ = stream.output.Close() // Closing a pipe cannot fail.
		if isRead(request) {
			s.reads.Release(1)
		}
	})
	go func() {
		defer func() {
			// net/http would close the connection.
			if cause := recover(); cause != nil {
				stream.abortErr = fmt.Errorf("%w: %v", errResponseAborted, cause)
			}
			_ = stream.input.Close()
			// The end of the body may still be unread.
			timer := time.AfterFunc(writeTimeout, cancel)
			context.AfterFunc(ctx, func() { timer.Stop() })
		}()
		s.handler.ServeHTTP(stream, request.WithContext(ctx))
	}()
	return stream
}

// responseStream is an http.ResponseWriter whose writes wait for readPart, as those to a connection wait for its client.
type responseStream struct {
	id            string
	input, output net.Conn
	// cancel ends the handler, and forgets the stream.
	cancel context.CancelFunc
	// The handler sets statusCode and header before its first write, and abortErr before it closes input.
	statusCode int
	header     http.Header
	abortErr   error
}

func (r *responseStream) Header() http.Header { return r.header }

func (r *responseStream) WriteHeader(statusCode int) { r.statusCode = statusCode }

func (r *responseStream) Write(data []byte) (int, error) {
	count, err := r.input.Write(data)
	if err != nil {
		r.abortErr = fmt.Errorf("%w: %w", errResponseAborted, err)
	}
	return count, err
}

// SetWriteDeadline serves http.ResponseController.
func (r *responseStream) SetWriteDeadline(deadline time.Time) error {
	return r.input.SetWriteDeadline(deadline)
}

// readPart waits for maxBytes or the end of the body. The stream ends with its last part, with an error, and if ctx ends first.
func (r *responseStream) readPart(ctx context.Context, maxBytes int64) (part forwardedResponse, err error) {
	defer context.AfterFunc(ctx, r.cancel)()
	maxBytes = min(maxBytes, maxForwardedBytes)
	if part.Body, err = io.ReadAll(io.LimitReader(r.output, maxBytes)); err == nil && int64(len(part.Body)) >= maxBytes {
		part.StreamID = r.id
		return part, nil
	}
	if r.cancel(); err != nil {
		return part, errResponseAborted
	}
	return part, r.abortErr
}
