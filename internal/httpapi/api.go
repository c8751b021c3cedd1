// Package httpapi handles the requests of the HTTP port: the PowerDNS-compatible API for zones and RRsets,
// the metrics, the health checks and the dashboard.
//
// routes.go lists each route with the access that it requires, and openapi.json describes the same routes. A handler
// returns an error, which errors.go turns into a status code. The package has no rules of DNS: a PATCH becomes an update
// of package update, and whole zones go through package zoneio. Those operations need much memory, so they wait for
// capacity, and a large response is streamed (stream.go).
package httpapi

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/base/slots"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/certificates"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/presence"
)

const (
	serverPath = "/api/v1/servers/localhost"
	zonesPath  = serverPath + "/zones"
	zonePath   = zonesPath + "/{zone_id}"

	// clusterTimeout limits a read or an update. It spans several changes of leader.
	clusterTimeout = 5 * time.Second
	// changeTimeout counts from the arrival of a change. It spans the upload of a body and catalogTimeout.
	changeTimeout = 30*time.Second + catalogTimeout
	// maxZoneOperations bounds the concurrent imports and exports, which need memory and scan every shard.
	maxZoneOperations = 4
	// maxSlowExports is the number of exports to slow clients that run beside those.
	maxSlowExports = 256
	// anonymousBodyTimeout limits the wait of net/http for the unused body of a request without a token.
	anonymousBodyTimeout = 100 * time.Millisecond

	contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
)

//go:embed openapi.json
var openAPIDocument []byte

// Backend is the process behind the API.
type Backend struct {
	// Name identifies the process, such as "server 3".
	Name        string
	Zones       *zoneio.Cluster
	Coordinator *update.Coordinator
	Fleet       clusterstatus.Fleet
	Defense     Defense
	// Forwarder is nil for a server of the core.
	Forwarder *forward.Client
	// Server is the ID of the process, or 0 for a gateway.
	Server kv.ServerID
	// CheckReady returns nil if the process should receive DNS traffic.
	CheckReady func() error
	GetTraffic func() listener.Snapshot
	// DescribeGateway is nil unless the process is a gateway.
	DescribeGateway func() presence.Report
	// ListCertificates is certificates.List.
	ListCertificates func(context.Context, *catalog.State) ([]certificates.Certificate, error)
	// RefreshSecondary asks for a refresh of a secondary zone, and does not block.
	RefreshSecondary func(catalog.Name)
	// Metrics is served at /metrics, and receives the metrics of the API.
	Metrics *prometheus.Registry
	// ServesProfiles enables /debug/pprof/.
	ServesProfiles bool
	Logger         *slog.Logger
}

// Handler serves every path of the HTTP port.
type Handler struct {
	backend           Backend
	catalog           *catalog.Catalog
	reader            rrset.Reader
	mux               *http.ServeMux
	authenticator     authenticator
	status            statusCache
	certificates      certificateCache
	topPolls          sync.Map
	rulePoll          sharedPoll
	zoneOperations    *slots.Pool
	bufferedBodyBytes bodyShares
	patchCapacity     *semaphore.Weighted
	largeParts        *semaphore.Weighted
	spoolFiles        *semaphore.Weighted
	feedReads         *semaphore.Weighted
	feedWaits         *semaphore.Weighted
	gate              sched.Gate
	rejectionLogs     ratelimit.LogLimit
	responseCounts    *prometheus.CounterVec
	updateDuration    prometheus.Histogram
}

// NewHandler returns the handler of backend, and registers its metrics.
func NewHandler(backend Backend) *Handler {
	catalog := backend.Zones.Catalog
	h := &Handler{
		backend: backend, catalog: catalog, reader: rrset.Reader{Store: backend.Zones.Store, Catalog: catalog},
		mux: http.NewServeMux(), authenticator: authenticator{catalog: catalog},
		zoneOperations: slots.NewPool(maxZoneOperations, maxSlowExports),
		patchCapacity:  semaphore.NewWeighted(patchCapacityBytes),
		largeParts:     semaphore.NewWeighted(maxLargeParts),
		feedReads:      semaphore.NewWeighted(maxFeedReads),
		feedWaits:      semaphore.NewWeighted(maxFeedWaits),
		spoolFiles:     semaphore.NewWeighted(maxSpoolFiles),
		responseCounts: prometheus.NewCounterVec(
			prometheus.CounterOpts{Name: "stripedns_http_responses_total", Help: "Responses of the HTTP port, except those of health checks."}, []string{"code"}),
		updateDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "stripedns_http_update_duration_seconds", Help: "Time from the header of a PATCH request to its outcome.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 14),
		}),
	}
	backend.Metrics.MustRegister(h.responseCounts, h.updateDuration)
	// An alert on a rate needs the series to exist before its first increase.
	for _, code := range []string{"200", "401", "503"} {
		h.responseCounts.WithLabelValues(code)
	}
	for _, route := range h.listPageRoutes() {
		h.register(route)
	}
	methodsByPath := map[string][]string{}
	for _, route := range h.listAPIRoutes() {
		if backend.Forwarder != nil && (route.access == accessOperator || route.access == accessToken && backend.DescribeGateway == nil) {
			route.handle = h.forwardRequest
		}
		h.register(route)
		methodsByPath[route.path] = append(methodsByPath[route.path], route.method)
	}
	for path, methods := range methodsByPath {
		h.register(route{"", path, accessToken, func(e *exchange) error {
			e.Header().Set("Allow", strings.Join(methods, ", "))
			return newError(http.StatusMethodNotAllowed, "method is %s, expected one of %v", e.request.Method, methods)
		}})
	}
	h.register(route{"", "/", accessToken, func(e *exchange) error {
		return newError(http.StatusNotFound, "path %q not found", e.request.URL.Path)
	}})
	return h
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	h.mux.ServeHTTP(writer, request)
}

func (h *Handler) register(route route) {
	h.mux.HandleFunc(strings.TrimSpace(route.method+" "+route.path), func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		e := &exchange{ResponseWriter: writer, request: request, spool: bodySpool{fileSlots: h.spoolFiles}}
		defer e.spool.close()
		defer h.releaseBody(e)
		err := h.authorize(e, route.access)
		if e.credential == nil && request.ContentLength != 0 {
			// It fails only on a closed connection.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(anonymousBodyTimeout))
		}
		// URL.Query drops a malformed parameter, and the request would then mean something else.
		if _, queryErr := url.ParseQuery(request.URL.RawQuery); err == nil && queryErr != nil {
			err = newError(http.StatusBadRequest, "the query string is malformed: %w", queryErr)
		}
		if err == nil && route.access != accessPublic {
			h.gate.WaitForTurn()
		}
		if err == nil {
			err = route.handle(e)
		}
		if err != nil && e.statusCode != 0 {
			// Closing the connection without the final chunk tells the client that the body is incomplete.
			h.backend.Logger.Warn("response aborted", "path", request.URL.Path, "client", request.RemoteAddr, "error", err)
			panic(http.ErrAbortHandler)
		}
		if err != nil {
			h.discardBody(e)
			e.writeError(err)
		}
		if route.access != accessPublic {
			h.responseCounts.WithLabelValues(fmt.Sprint(cmp.Or(e.statusCode, http.StatusOK))).Inc()
		}
	})
}

// checkArrival refuses a change that has waited for clusterTimeout, because its client may have sent a later one to another server.
// The result of computeTransferTime does not count as a wait.
func (e *exchange) checkArrival() error {
	transferTime, _ := e.request.Context().Value(transferTimeKey{}).(time.Duration)
	if wait, timeout := time.Since(httpserver.GetArrival(e.request)), clusterTimeout+transferTime.Truncate(time.Second/10); wait >= timeout {
		return newError(http.StatusServiceUnavailable, "nothing has changed: the request has waited for %.1f s, and must start within %v", wait.Seconds(), timeout)
	}
	return nil
}

// runChange gives handle the deadlines of a change.
func runChange(e *exchange, handle func(*exchange) error) error {
	if err := e.checkArrival(); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(e.request.Context(), httpserver.GetArrival(e.request).Add(changeTimeout))
	defer cancel()
	e.request = e.request.WithContext(ctx)
	return handle(e)
}

// logChange runs handle as a change, and logs each call with the token's name, the client and the result.
func (h *Handler) logChange(message string, handle func(*exchange) error) func(*exchange) error {
	return func(e *exchange) error {
		err := runChange(e, handle)
		attributes := append([]slog.Attr{slog.String("token", e.credential.Name), slog.String("client", e.request.RemoteAddr)}, e.logAttributes...)
		if err == nil {
			attributes = append(attributes, slog.Int("result", e.statusCode))
		} else {
			attributes = append(attributes, slog.Int("result", cmp.Or(e.statusCode, getStatusCode(err))), slog.String("reason", err.Error()))
		}
		h.backend.Logger.LogAttrs(e.request.Context(), slog.LevelInfo, message, attributes...)
		return err
	}
}
