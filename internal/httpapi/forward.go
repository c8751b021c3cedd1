package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A cell's certificate allows no write, so its servers pass each request about zones on to the core, which checks the token again.
// Cells and gateways do the same with the operations on the fleet.

const (
	// maxForwardedBytes bounds the body of such a request, and that of its response.
	maxForwardedBytes = 8 << 20
	// maxForwardedCount bounds those in progress at each end. At capacity a request waits.
	maxForwardedCount = 32
	// forwardTimeout ends the wait for a server that has stopped. It exceeds the import of maxForwardedBytes.
	forwardTimeout = 25 * time.Second
)

var (
	forwardMethod = transport.Method[forwardedRequest, forwardedResponse]{Name: "http.forward", Roles: []pki.Role{pki.RoleCell, pki.RoleGateway}}
	pingMethod    = transport.Method[struct{}, struct{}]{Name: "http.ping", Roles: []pki.Role{pki.RoleCell, pki.RoleGateway}}

	errTooLargeForCell = fmt.Errorf("a cell forwards at most %d MiB: use a server of the core or a gateway", maxForwardedBytes>>20)
)

type forwardedRequest struct {
	// Message is the request in HTTP/1.1.
	Message []byte
	Client  string
}

type forwardedResponse struct {
	StatusCode int
	Header     http.Header
	Body       []byte
}

// forwardRequest handles a route of a server in a cell, or of a gateway.
func (h *Handler) forwardRequest(e *exchange) error {
	ctx, cancel := context.WithTimeout(e.request.Context(), forwardTimeout)
	defer cancel()
	body, err := io.ReadAll(&countedBody{exchange: e, reader: io.LimitReader(e.request.Body, maxForwardedBytes+1), capacity: &h.bufferedBodyBytes})
	switch {
	case errors.Is(err, errTooManyLargeRequests):
		return err
	case err != nil:
		return newError(http.StatusBadRequest, "read the body: %w", err)
	case len(body) > maxForwardedBytes:
		return newError(http.StatusRequestEntityTooLarge, "%w", errTooLargeForCell)
	}
	request, message := e.request.Clone(ctx), &bytes.Buffer{}
	request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	if err := request.Write(message); err != nil {
		return newError(http.StatusBadRequest, "%w", err)
	}
	// The request may be executed only once, so a ping chooses a server that runs.
	_, server, err := kvclient.CallCore(ctx, h.backend.CoreRoutes, pingMethod, struct{}{})
	if err == nil {
		err = h.forwardSlots.Acquire(ctx, 1)
	}
	if err != nil {
		return newError(http.StatusServiceUnavailable, "nothing has changed: no server of the core takes the request: %w", err)
	}
	defer h.forwardSlots.Release(1)
	response, err := kvclient.Call(ctx, h.backend.CoreRoutes, server, forwardMethod, forwardedRequest{Message: message.Bytes(), Client: request.RemoteAddr})
	if err != nil {
		return fmt.Errorf("%w: server %d of the core: %w", kv.ErrUnknownOutcome, server, err)
	}
	maps.Copy(e.Header(), response.Header)
	e.WriteHeader(response.StatusCode)
	_, _ = e.Write(response.Body) // It fails only if the client has gone, or the status allows no body.
	return nil
}

// ServeForwarded makes a server of the core answer the requests that cells forward.
func (h *Handler) ServeForwarded(peer *transport.Peer) {
	transport.Handle(peer, pingMethod, func(context.Context, struct{}) (struct{}, error) { return struct{}{}, nil })
	transport.Handle(peer, forwardMethod, h.handleForwarded)
}

func (h *Handler) handleForwarded(ctx context.Context, forwarded forwardedRequest) (response forwardedResponse, err error) {
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(forwarded.Message)))
	if err != nil {
		return response, err
	}
	if err := h.forwardSlots.Acquire(ctx, 1); err != nil {
		return response, err
	}
	defer h.forwardSlots.Release(1)
	request.RemoteAddr = forwarded.Client
	recorder := &responseRecorder{forwardedResponse: forwardedResponse{StatusCode: http.StatusOK, Header: http.Header{}}}
	defer func() {
		// net/http would close the connection.
		if cause := recover(); cause != nil || recorder.isTooLarge {
			failure := &responseRecorder{forwardedResponse: forwardedResponse{Header: http.Header{}}}
			reason := fmt.Errorf("the response is incomplete: %v", cause)
			if recorder.isTooLarge {
				reason = errTooLargeForCell
			}
			(&exchange{ResponseWriter: failure, request: request}).writeError(newError(http.StatusBadGateway, "%w", reason))
			response = failure.forwardedResponse
		}
	}()
	h.ServeHTTP(recorder, request.WithContext(ctx))
	return recorder.forwardedResponse, nil
}

// responseRecorder is an http.ResponseWriter.
type responseRecorder struct {
	forwardedResponse
	isTooLarge bool
}

func (r *responseRecorder) Header() http.Header { return r.forwardedResponse.Header }

func (r *responseRecorder) WriteHeader(statusCode int) { r.StatusCode = statusCode }

func (r *responseRecorder) Write(data []byte) (int, error) {
	if r.isTooLarge = r.isTooLarge || len(r.Body)+len(data) > maxForwardedBytes; r.isTooLarge {
		return 0, errTooLargeForCell
	}
	r.Body = append(r.Body, data...)
	return len(data), nil
}
