package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A cell's certificate allows no write, so its servers pass each request about zones on to the core, which checks the token again.
// Cells and gateways do the same with the operations on the fleet. The core applies its own deadlines to the arrival in the cell,
// and the cell reads the response in parts, so the result is that of a direct request. forward_server.go has the core's side.

const (
	// maxForwardedBytes bounds the body of such a request, and a part of its response.
	maxForwardedBytes = 8 << 20
	// forwardedBodyCopyCount counts the message, its encoding, its frame and the connection's queue.
	forwardedBodyCopyCount = 4
	// A part has up to smallPartBytes, which every connection may hold. maxLargeParts at once may have largePartBytes.
	smallPartBytes, largePartBytes = 64 << 10, 512 << 10
	maxLargeParts                  = 32
	// returnTimeout is the time for a message between a cell and the core.
	returnTimeout = 2 * time.Second
)

var (
	forwardMethod  = transport.Method[forwardedRequest, forwardedResponse]{Name: "http.forward", Roles: []pki.Role{pki.RoleCell, pki.RoleGateway}}
	readPartMethod = transport.Method[partRequest, forwardedResponse]{Name: "http.readPart", Roles: []pki.Role{pki.RoleCell, pki.RoleGateway}}

	errTooLargeForCell = fmt.Errorf("a cell forwards at most %d MiB: use a server of the core or a gateway", maxForwardedBytes>>20)
)

// forwardedRequest has only Message and Client in a release before kv.Format5, whose response is always complete.
type forwardedRequest struct {
	// Message is the request in HTTP/1.1.
	Message []byte
	Client  string
	// ArrivedAt is in Unix nanoseconds on the clock of the core's server.
	ArrivedAt int64
	// MaxPartBytes bounds the Body of the response.
	MaxPartBytes int64
}

// forwardedResponse is one part of a response.
type forwardedResponse struct {
	// StatusCode and Header are set in the first part.
	StatusCode int
	Header     http.Header
	Body       []byte
	// StreamID is empty in the last part.
	StreamID string `cbor:",omitempty"`
}

// partRequest asks for the next part of a response, or with a MaxPartBytes of 0 for none of the others.
type partRequest struct {
	StreamID     string
	MaxPartBytes int64
}

// forwardRequest handles a route of a server in a cell, or of a gateway.
func (h *Handler) forwardRequest(e *exchange) error {
	message, err := h.encodeRequest(e)
	if err != nil {
		return err
	}
	arrival := httpserver.GetArrival(e.request)
	ctx, cancel := context.WithDeadline(e.request.Context(), arrival.Add(clusterTimeout))
	defer cancel()
	session, err := h.backend.Forwarder.OpenSession(ctx)
	if err != nil {
		return newError(http.StatusServiceUnavailable, "nothing has changed: no server of the core has taken the request within %v of its arrival", clusterTimeout)
	}
	if ctx = e.request.Context(); e.request.Method == http.MethodPatch {
		ctx, cancel = context.WithDeadline(ctx, arrival.Add(clusterTimeout+returnTimeout))
		defer cancel()
	}
	request := forwardedRequest{Message: message, Client: e.request.RemoteAddr, ArrivedAt: session.ConvertTime(arrival), MaxPartBytes: smallPartBytes}
	first, err := forward.Call(ctx, session, forwardMethod, request)
	if h.releaseBody(e); err == nil && first.StatusCode == http.StatusBadGateway {
		// A release before kv.Format5 replaces a large or aborted response in this way, also after a change.
		err = fmt.Errorf("%w: %s", forward.ErrResponseLost, first.Body)
	}
	if err == nil {
		err = h.relayResponse(e, session, first)
	}
	if err != nil {
		return describeForwardingError(e, err)
	}
	return nil
}

// encodeRequest returns the forwardedRequest.Message.
func (h *Handler) encodeRequest(e *exchange) ([]byte, error) {
	if e.request.PathValue("zone_id") != "" {
		if _, err := e.getApex(); err != nil {
			return nil, err
		}
	}
	reader := io.LimitReader(e.request.Body, maxForwardedBytes+1)
	body, err := io.ReadAll(&countedBody{exchange: e, reader: reader, capacity: &h.bufferedBodyBytes, extraCopyCount: forwardedBodyCopyCount})
	switch {
	case errors.Is(err, errTooManyLargeRequests):
		return nil, err
	case err != nil:
		return nil, newError(http.StatusBadRequest, "read the body: %w", err)
	case len(body) > maxForwardedBytes:
		return nil, newError(http.StatusRequestEntityTooLarge, "%w", errTooLargeForCell)
	}
	request, message := e.request.Clone(e.request.Context()), &bytes.Buffer{}
	request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(bytes.NewReader(body)), int64(len(body)), nil
	if err := request.Write(message); err != nil {
		return nil, newError(http.StatusBadRequest, "%w", err)
	}
	return message.Bytes(), nil
}

// describeForwardingError gives an error of forward.Call or relayResponse the status that says what may have changed.
func describeForwardingError(e *exchange, err error) error {
	if !errors.Is(err, forward.ErrResponseLost) {
		return newError(http.StatusServiceUnavailable, "nothing has changed: %w", err)
	}
	// A diff is the only change that is not atomic.
	if isDryRun, _ := e.parseBoolParameter("dry_run", false); e.request.Pattern == http.MethodPost+" "+zonePath+"/diff" && !isDryRun {
		return newError(http.StatusFailedDependency, "an unknown part of the diff is applied: %w", err)
	}
	return newError(http.StatusServiceUnavailable, "%w", err)
}

// relayResponse passes on the response that starts with first. Its error wraps forward.ErrResponseLost.
func (h *Handler) relayResponse(e *exchange, session *forward.Session, first forwardedResponse) error {
	maps.Copy(e.Header(), first.Header)
	if first.StreamID == "" {
		if len(first.Body) > 0 {
			e.Header().Set("Content-Length", strconv.Itoa(len(first.Body)))
		}
		e.WriteHeader(first.StatusCode)
		_, _ = e.Write(first.Body) // It fails only if the client has gone, or the status allows no body.
		return nil
	}
	body := newStream(e, first.StatusCode, first.Header.Get("Content-Type"))
	_, err := body.Write(first.Body)
	for isComplete := false; err == nil && !isComplete; {
		isComplete, err = h.relayPart(e.request.Context(), session, first.StreamID, body)
	}
	if err == nil {
		err = body.finish("")
	}
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(e.request.Context()), returnTimeout)
	defer cancel()
	_, _ = forward.Call(ctx, session, readPartMethod, partRequest{StreamID: first.StreamID}) // Otherwise writeTimeout ends the stream.
	return fmt.Errorf("%w after its status %d: %w", forward.ErrResponseLost, first.StatusCode, err)
}

func (h *Handler) relayPart(ctx context.Context, session *forward.Session, streamID string, output io.Writer) (isLast bool, err error) {
	request := partRequest{StreamID: streamID, MaxPartBytes: smallPartBytes}
	if h.largeParts.TryAcquire(1) {
		defer h.largeParts.Release(1)
		request.MaxPartBytes = largePartBytes
	}
	part, err := forward.Call(ctx, session, readPartMethod, request)
	if err == nil {
		_, err = output.Write(part.Body)
	}
	return part.StreamID == "", err
}
