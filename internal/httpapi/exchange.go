package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/stripedns/stripedns/internal/base/slots"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
)

const (
	jsonType = "application/json"
	// writeTimeout limits each write, so that a large zone has as long as its client keeps reading.
	writeTimeout = 30 * time.Second
)

// exchange is one request and its response.
type exchange struct {
	http.ResponseWriter
	request *http.Request
	// credential is nil on a public route.
	credential *access.Credential
	// statusCode is 0 until the response has started.
	statusCode int
	// logAttributes describes the subject of a change.
	logAttributes []slog.Attr
	// slot is set during a zone operation.
	slot *slots.Slot
	// bodyBytes is the part of Handler.bufferedBodyBytes that the request holds.
	bodyBytes int64
	// spool holds a stream to an HTTP/1.0 client until it is complete.
	spool bodySpool
}

// Unwrap serves http.ResponseController.
func (e *exchange) Unwrap() http.ResponseWriter { return e.ResponseWriter }

func (e *exchange) WriteHeader(statusCode int) {
	e.statusCode = statusCode
	e.extendDeadline()
	e.ResponseWriter.WriteHeader(statusCode)
}

func (e *exchange) Write(data []byte) (count int, err error) {
	if e.statusCode == 0 {
		e.statusCode = http.StatusOK
	}
	e.extendDeadline()
	if e.slot == nil {
		return e.ResponseWriter.Write(data)
	}
	e.slot.WaitForClient(func() { count, err = e.ResponseWriter.Write(data) })
	return count, err
}

func (e *exchange) extendDeadline() {
	// It fails only on a closed connection, which the next write reports.
	_ = http.NewResponseController(e.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
}

// disconnect makes the write in progress fail.
func (e *exchange) disconnect() {
	_ = http.NewResponseController(e.ResponseWriter).SetWriteDeadline(time.Now()) // It fails only on a closed connection.
}

func (e *exchange) writeJSON(statusCode int, value any) error {
	e.Header().Set("Content-Type", jsonType)
	e.WriteHeader(statusCode)
	return json.NewEncoder(e).Encode(value)
}

func (e *exchange) writeError(err error) {
	statusCode, body := getStatusCode(err), errorResponse{Error: err.Error()}
	if e.request.Pattern == http.MethodGet+" "+dashboardPath && strings.Contains(e.request.Header.Get("Accept"), "text/html") {
		http.Error(e, fmt.Sprintf(signInHelp, http.StatusText(statusCode)), statusCode)
		return
	}
	if e.request.Pattern == http.MethodGet+" "+zonePath && statusCode != http.StatusNotFound {
		body.RRsets = "unknown"
	}
	_ = e.writeJSON(statusCode, body) // The client has disconnected.
}

func (e *exchange) parseBoolParameter(name string, defaultValue bool) (bool, error) {
	query := e.request.URL.Query()
	if !query.Has(name) {
		return defaultValue, nil
	}
	value, err := strconv.ParseBool(query.Get(name))
	if err != nil {
		return false, rejectInput(fmt.Errorf("parameter %s is %q, expected true or false", name, query.Get(name)))
	}
	return value, nil
}

// startRead returns the context of a read, which ends when the client disconnects.
func (e *exchange) startRead() (context.Context, context.CancelFunc) {
	return context.WithTimeout(e.request.Context(), clusterTimeout)
}

// startWrite returns the context of a change, whose timeout counts from the arrival of the request. It ignores
// a disconnection, because an abandoned transaction delays other writers.
func (e *exchange) startWrite() (context.Context, context.CancelFunc) {
	return context.WithDeadline(context.WithoutCancel(e.request.Context()), httpserver.GetArrival(e.request).Add(clusterTimeout))
}
