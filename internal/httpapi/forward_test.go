package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
	"github.com/stripedns/stripedns/internal/ops/defense"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// oneServerTopology knows only the address of server 1.
type oneServerTopology struct {
	kvclient.Topology
	address netip.AddrPort
}

func (oneServerTopology) GetMaxServerID() kv.ServerID { return kv.GroupSize }

func (t oneServerTopology) Subscribe(apply func(kvclient.Placement)) {
	apply(kvclient.Placement{Groups: make([]kv.Group, 2), Servers: map[kv.ServerID]kvclient.Location{1: {Address: t.address}}})
}

// countingDefense accepts every change of a rule.
type countingDefense struct {
	Defense
	changeCount atomic.Int64
}

func (d *countingDefense) AddRule(context.Context, defense.Addition) (*defense.Change, error) {
	d.changeCount.Add(1)
	return &defense.Change{}, nil
}

func (d *countingDefense) RemoveRule(context.Context, string, string) (*defense.Change, error) {
	d.changeCount.Add(1)
	return &defense.Change{}, nil
}

// cellFixture sends its requests to a cell, which forwards them to core over a real connection.
type cellFixture struct {
	*fixture
	core     *fixture
	cell     *Handler
	corePeer *transport.Peer
	server   *forwardServer
	rules    *countingDefense
	// cellWait is the time for which each request has waited in the cell's socket.
	cellWait atomic.Int64
}

func newCellFixture(t *testing.T) *cellFixture {
	core, logger, authority := newFixture(t), slog.New(slog.DiscardHandler), testutil.RequireValue(pki.NewAuthority())
	f := &cellFixture{core: core, rules: &countingDefense{}}
	core.handler.backend.Defense = f.rules
	f.corePeer = transport.NewPeer(testutil.RequireValue(authority.Issue(pki.RoleServer, 1)), logger)
	t.Cleanup(f.corePeer.Close)
	port, err := f.corePeer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = port.Close() })
	f.server = newForwardServer(core.handler, f.corePeer)
	answerProbe := func(context.Context, forward.Update) (forward.Response, error) { return forward.Response{}, nil }
	forward.Serve(f.corePeer, answerProbe, func() bool { return false }, func() error { return nil })

	peer := transport.NewPeer(testutil.RequireValue(authority.Issue(pki.RoleGateway, 1)), logger)
	t.Cleanup(peer.Close)
	routes := kvclient.NewRoutes(peer, oneServerTopology{address: port.Address()}, nil, logger)
	t.Cleanup(routes.Close)
	backend := core.handler.backend
	backend.Metrics, backend.Forwarder = prometheus.NewRegistry(), forward.NewGatewayClient(routes, core.other.Catalog.GetState)
	// The cell has no means to execute a request itself.
	backend.Coordinator, backend.Defense = nil, nil
	var links sync.WaitGroup
	links.Go(func() { backend.Forwarder.Run(t.Context()) })
	t.Cleanup(links.Wait)

	f.fixture, f.cell = core.withToken(core.token), NewHandler(backend)
	f.fixture.server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		arrival := time.Now().Add(-time.Duration(f.cellWait.Load()))
		f.cell.ServeHTTP(writer, request.WithContext(httpserver.WithArrival(request.Context(), arrival)))
	}))
	t.Cleanup(f.fixture.server.Close)
	return f
}

var generatedLabel = strings.Repeat("d", 55)

func formatNewZone(name string, delegationCount int) string {
	text := fmt.Sprintf("$TTL 60\n@ SOA ns.invalid. h 1 2 3 4 5\n@ NS ns.invalid.\n$GENERATE 1-%d %s$ NS %[2]s.%[2]s.%[2]s.invalid.\n", delegationCount, generatedLabel)
	return string(testutil.RequireValue(json.Marshal(map[string]string{"name": name, "zone": text})))
}

// routeCall is a request, with the name of its token.
type routeCall struct {
	token, method, path, body string
	expectedStatus            int
}

func listRouteCalls() []routeCall {
	const admin, operator, reader = "admin", "operator", "reader"
	patch := formatPatch(formatEdit("REPLACE", "www.example.", "TXT", `"<new>"`))
	return []routeCall{
		{admin, http.MethodGet, "/api", "", 200},
		{admin, http.MethodGet, "/api/docs", "", 200},
		{admin, http.MethodGet, "/api/v1/servers", "", 200},
		{admin, http.MethodGet, serverPath, "", 200},
		{admin, http.MethodGet, serverPath + "/search-data?q=www.*", "", 200},
		{admin, http.MethodPut, serverPath + "/cache/flush", "", 200},
		{admin, http.MethodGet, serverPath + "/token", "", 200},
		{admin, http.MethodPatch, examplePath, patch, 204},
		{admin, http.MethodPatch, examplePath, "{", 400},
		{admin, http.MethodPatch, examplePath, patch + strings.Repeat(" ", maxPatchBytes), 413},
		{admin, http.MethodPatch, examplePath, formatPatch(addField(formatEdit("REPLACE", "www.example.", "A", "192.0.2.9"), `"if_absent":true`)), 412},
		{reader, http.MethodPatch, examplePath, patch, 403},
		{admin, http.MethodPatch, zonesPath + "/absent.", "{", 404},
		{admin, http.MethodPatch, zonesPath + "/=z", patch, 400},
		{admin, http.MethodPut, examplePath, `{"account": "a"}`, 204},
		{admin, http.MethodPost, examplePath + "/diff?dry_run=true", exampleZone, 200},
		{admin, http.MethodPost, examplePath + "/diff?force=true", exampleZone + "added A 192.0.2.7\n", 200},
		{admin, http.MethodGet, examplePath, "", 200},
		{admin, http.MethodGet, examplePath + "?rrsets=x", "", 422},
		{admin, http.MethodHead, examplePath, "", 200},
		{admin, http.MethodGet, examplePath + "/changes?limit=0", "", 422},
		{admin, http.MethodGet, examplePath + "/cryptokeys", "", 200},
		{admin, http.MethodGet, examplePath + "/cryptokeys/1", "", 404},
		{admin, http.MethodPut, examplePath + "/notify", "", 200},
		{admin, http.MethodPut, examplePath + "/axfr-retrieve", "", 422},
		{admin, http.MethodPut, examplePath + "/rectify", "", 200},
		// These two responses exceed maxForwardedBytes.
		{admin, http.MethodPost, zonesPath, formatNewZone("large.", 35_000), 201},
		{admin, http.MethodGet, zonesPath + "/large./export", "", 200},
		{admin, http.MethodPost, zonesPath, formatNewZone("large.", 1), 409},
		{reader, http.MethodGet, zonesPath + "/large.", "", 403},
		{admin, http.MethodGet, zonesPath, "", 200},
		{admin, http.MethodDelete, zonesPath + "/large.", "", 204},
		{admin, http.MethodGet, zonesPath + "/large.", "", 404},
		{operator, http.MethodPost, "/api/v1/cluster/changes", `{"unknown": 1}`, 422},
		{operator, http.MethodPost, rulesPath, "{}", 200},
		{admin, http.MethodPost, rulesPath, "{}", 403},
		{operator, http.MethodDelete, rulesPath + "/1", "", 200},
	}
}

func createTokens(f *fixture) map[string]*fixture {
	return map[string]*fixture{
		"admin": f, "operator": f.withScope("operator", admin.Scope{IsOperator: true}),
		"reader": f.withScope("reader", admin.Scope{Zones: []string{"example."}, IsReadOnly: true}),
	}
}

// serialPattern matches the serials, which depend on the time, and the identifiers in the last line of an export.
var serialPattern = regexp.MustCompile(`(serial"?:? ?|"since":|hostmaster\S* | h\.large\. )\d+|(; stripedns export \w+).*`)

func TestEveryRouteGivesTheSameResultThroughACell(t *testing.T) {
	direct, cell := newCellFixture(t), newCellFixture(t)
	defer direct.other.StartSequencer()()
	defer cell.other.StartSequencer()()
	directTokens, cellTokens := createTokens(direct.core), createTokens(cell.fixture)
	calledPatterns, maxSize := map[string]bool{}, 0
	for _, call := range listRouteCalls() {
		expected := directTokens[call.token].expectStatus(call.expectedStatus, call.method, call.path, call.body)
		actual := cellTokens[call.token].expectStatus(call.expectedStatus, call.method, call.path, call.body)
		if maxSize = max(maxSize, len(actual)); normalizeBody(actual) != normalizeBody(expected) {
			t.Errorf("%s %s: body %.500q through the cell, expected %.500q", call.method, call.path, actual, expected)
		}
		_, pattern := cell.cell.mux.Handler(httptest.NewRequest(call.method, call.path, nil))
		calledPatterns[pattern] = true
	}
	require.Greater(t, maxSize, maxForwardedBytes)
	require.Equal(t, direct.rules.changeCount.Load(), cell.rules.changeCount.Load())
	require.Equal(t, direct.core.listRecords(examplePath), cell.core.listRecords(examplePath))
	for _, route := range cell.cell.listAPIRoutes() {
		if route.access == accessToken || route.access == accessOperator {
			require.Contains(t, calledPatterns, route.method+" "+route.path, "listRouteCalls lacks a forwarded route")
		} else {
			require.Equal(t, http.MethodGet, route.method, "a cell answers %s itself", route.path)
		}
	}
	requireNoStreams(t, cell)
}

// normalizeBody removes the matches of serialPattern, and the order of the RRsets, which depends on the shards of a cluster.
func normalizeBody(text string) string {
	lines := strings.Split(strings.ReplaceAll(strings.Replace(text, `"rrsets":[`, "\n", 1), "\n,", "\n"), "\n")
	for index, line := range lines {
		// The pattern is too slow for the generated records.
		if !strings.Contains(line, generatedLabel) {
			lines[index] = serialPattern.ReplaceAllString(line, "$1$2")
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func requireNoStreams(t *testing.T, f *cellFixture) {
	testutil.WaitUntil(t, "the core has released every stream", func() bool {
		isEmpty := true
		f.server.streams.Range(func(_, _ any) bool { isEmpty = false; return false })
		return isEmpty
	})
}

func TestALateChangeIsRefused(t *testing.T) {
	for name, delay := range map[string]func(*cellFixture){
		"in the cell": func(f *cellFixture) { f.cellWait.Store(int64(clusterTimeout)) },
		"on its way to the core": func(f *cellFixture) {
			transport.Handle(f.corePeer, forwardMethod, func(ctx context.Context, request forwardedRequest) (forwardedResponse, error) {
				request.ArrivedAt -= int64(clusterTimeout)
				return f.server.handleRequest(ctx, request)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCellFixture(t)
			expectedRecords, operator := f.core.listRecords(examplePath), f.withScope("operator", admin.Scope{IsOperator: true})
			delay(f)
			for _, call := range []routeCall{
				{method: http.MethodPatch, path: examplePath, body: formatPatch(formatEdit("REPLACE", "www.example.", "A", "192.0.2.66"))},
				{method: http.MethodPut, path: examplePath, body: `{"account": "late"}`},
				{method: http.MethodPost, path: examplePath + "/diff", body: exampleZone + "late A 192.0.2.66\n"},
				{method: http.MethodPost, path: zonesPath, body: formatNewZone("late.", 1)},
				{method: http.MethodDelete, path: examplePath},
			} {
				require.Contains(t, f.expectStatus(http.StatusServiceUnavailable, call.method, call.path, call.body), "nothing has changed")
			}
			for path, method := range map[string]string{"/api/v1/cluster/changes": http.MethodPost, rulesPath: http.MethodPost, rulesPath + "/1": http.MethodDelete} {
				require.Contains(t, operator.expectStatus(http.StatusServiceUnavailable, method, path, "{}"), "nothing has changed")
			}
			f.core.expectRecords(examplePath, expectedRecords...)
			require.Empty(t, f.core.getZone(examplePath).Account)
			f.core.expectStatus(http.StatusNotFound, http.MethodGet, zonesPath+"/late.", "")
			require.Zero(t, f.rules.changeCount.Load())
		})
	}
}

func TestTheStatusOfALostResponseSaysWhatMayHaveChanged(t *testing.T) {
	f := newCellFixture(t)
	respond := func(response forwardedResponse, err error) {
		transport.Handle(f.corePeer, forwardMethod, func(context.Context, forwardedRequest) (forwardedResponse, error) { return response, err })
	}
	respond(forwardedResponse{}, io.ErrUnexpectedEOF)
	require.Contains(t, f.expectStatus(http.StatusFailedDependency, http.MethodPost, examplePath+"/diff", exampleZone), "an unknown part")
	f.expectStatus(http.StatusServiceUnavailable, http.MethodPost, examplePath+"/diff?dry_run=true", exampleZone)
	require.NotContains(t, f.expectPatch(http.StatusServiceUnavailable), "nothing has changed")

	// Terraform's provider ignores the status, and must not see a zone without records.
	require.NotEmpty(t, decodeJSON[errorResponse](t, f.expectStatus(http.StatusServiceUnavailable, http.MethodGet, examplePath, "")).RRsets)

	respond(forwardedResponse{}, kv.ErrOverloaded)
	require.Contains(t, f.expectStatus(http.StatusServiceUnavailable, http.MethodPost, examplePath+"/diff", exampleZone), "nothing has changed")

	// The previous release answers in this way after it has created a large zone.
	respond(forwardedResponse{StatusCode: http.StatusBadGateway}, nil)
	require.NotContains(t, f.expectStatus(http.StatusServiceUnavailable, http.MethodPost, zonesPath, "{}"), "nothing has changed")
	require.NotEmpty(t, decodeJSON[errorResponse](t, f.expectStatus(http.StatusServiceUnavailable, http.MethodGet, examplePath, "")).RRsets)
}

func getOverHTTP10(f *fixture, path string) (statusCode int, contentLength int64, body []byte) {
	conn := testutil.RequireValue(net.Dial("tcp", f.server.Listener.Addr().String()))
	defer conn.Close()
	testutil.RequireValue(fmt.Fprintf(conn, "GET %s HTTP/1.0\r\nX-API-Key: %s\r\n\r\n", path, f.token))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(f.t, err)
	defer response.Body.Close()
	return response.StatusCode, response.ContentLength, testutil.RequireValue(io.ReadAll(response.Body))
}

func TestAnIncompleteResponseNeverLooksCompleteThroughACell(t *testing.T) {
	f := newCellFixture(t)
	// The first export is one part, and the second several.
	for name, delegationCount := range map[string]int{"small.": 100, "large.": 5000} {
		f.expectStatus(http.StatusCreated, http.MethodPost, zonesPath+"?rrsets=false", formatNewZone(name, delegationCount))
		statusCode, contentLength, body := getOverHTTP10(f.fixture, zonesPath+"/"+name+"/export")
		require.Equal(t, http.StatusOK, statusCode)
		require.EqualValues(t, len(body), contentLength)
		require.Equal(t, delegationCount+1, strings.Count(string(body), "\tNS\t"))
	}

	transport.Handle(f.corePeer, readPartMethod, func(ctx context.Context, request partRequest) (forwardedResponse, error) {
		if request.MaxPartBytes > 0 {
			return forwardedResponse{}, io.ErrUnexpectedEOF
		}
		return f.server.handlePartRequest(ctx, request)
	})
	statusCode, _, _ := getOverHTTP10(f.fixture, zonesPath+"/large./export")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	_, _, err := f.send(http.MethodGet, zonesPath+"/large./export", "")
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	requireNoStreams(t, f)
}

// JSON takes 6 bytes for each "<".
func TestALargePageOfTheFeedPassesThroughACell(t *testing.T) {
	f := newCellFixture(t)
	defer f.other.StartSequencer()()
	cursor := decodeJSON[changefeed.Page](t, f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/changes?from=now", "")).Cursor
	for _, character := range []string{"<", ">", "&"} {
		var edits []string
		for index := range 8 {
			edits = append(edits, formatEdit("REPLACE", fmt.Sprintf("t%d.tenant.example.", index), "TXT", strings.Repeat(` "`+strings.Repeat(character, 250)+`"`, 230)[1:]))
		}
		f.expectPatch(http.StatusNoContent, edits...)
	}
	path := examplePath + "/changes?cursor=" + cursor.String()
	expected := f.core.expectStatus(http.StatusOK, http.MethodGet, path, "")
	require.Greater(t, len(expected), maxForwardedBytes)
	actual := f.expectStatus(http.StatusOK, http.MethodGet, path, "")
	require.Equal(t, decodeJSON[changefeed.Page](t, expected).Changes, decodeJSON[changefeed.Page](t, actual).Changes)
}

func TestAStreamReportsAnAbortedHandler(t *testing.T) {
	f := newCellFixture(t)
	f.core.handler.register(route{http.MethodGet, "/aborted", accessPublic, func(e *exchange) error {
		_, _ = e.Write(make([]byte, 10))
		return io.ErrUnexpectedEOF
	}})
	first, err := f.server.handleRequest(t.Context(), forwardedRequest{Message: []byte("GET /aborted HTTP/1.1\r\nHost: a\r\n\r\n"), MaxPartBytes: 10})
	require.NoError(t, err)
	_, err = f.server.handlePartRequest(t.Context(), partRequest{StreamID: first.StreamID, MaxPartBytes: 10})
	require.ErrorIs(t, err, errResponseAborted)
}

func TestACellCountsEveryCopyOfABody(t *testing.T) {
	f := newCellFixture(t)
	heldBytes := make(chan int64, 1)
	transport.Handle(f.corePeer, forwardMethod, func(ctx context.Context, request forwardedRequest) (forwardedResponse, error) {
		shares := &f.cell.bufferedBodyBytes
		shares.mutex.Lock()
		heldBytes <- shares.totalBytes
		shares.mutex.Unlock()
		return f.server.handleRequest(ctx, request)
	})
	body := strings.Repeat(" ", 1<<20)
	f.withScope("metrics", admin.Scope{IsMonitoring: true}).expectStatus(http.StatusForbidden, http.MethodPatch, examplePath, body)
	require.Empty(t, heldBytes, "the cell has forwarded a request outside the token's zones")
	f.expectStatus(http.StatusBadRequest, http.MethodPatch, examplePath, body)
	require.EqualValues(t, 5*len(body), <-heldBytes)
}

func TestOnlyALargeZoneOrDiffGetsTimeToReachTheCore(t *testing.T) {
	f := newCellFixture(t)
	// With the padding, a body gets 5 s more.
	padding := strings.Repeat(strings.Repeat(" ", 1023)+"\n", 2<<10)
	delayRequests := func(delay time.Duration) {
		transport.Handle(f.corePeer, forwardMethod, func(ctx context.Context, request forwardedRequest) (forwardedResponse, error) {
			request.ArrivedAt -= int64(delay)
			return f.server.handleRequest(ctx, request)
		})
	}
	expectRefusal := func(method, path, body string) {
		require.Contains(t, f.expectStatus(http.StatusServiceUnavailable, method, path, padding+body), "nothing has changed")
	}
	delayRequests(clusterTimeout + 6*time.Second)
	expectRefusal(http.MethodPost, zonesPath, formatNewZone("large.", 1))
	expectRefusal(http.MethodPost, examplePath+"/diff", exampleZone)

	delayRequests(clusterTimeout)
	expectRefusal(http.MethodPatch, examplePath, formatPatch(formatEdit("REPLACE", "www.example.", "A", "192.0.2.66")))
	expectRefusal(http.MethodPut, examplePath, `{"account": "late"}`)
	expectRefusal(http.MethodDelete, examplePath, "")
	f.expectStatus(http.StatusCreated, http.MethodPost, zonesPath, padding+formatNewZone("large.", 1))
	f.expectStatus(http.StatusOK, http.MethodPost, examplePath+"/diff", padding+exampleZone)
}
