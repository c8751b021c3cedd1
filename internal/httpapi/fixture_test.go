package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

const (
	examplePath = zonesPath + "/example."
	exampleZone = `$ORIGIN example.
$TTL 300
@        SOA ns1 hostmaster 1 7200 3600 1209600 300
@        NS  ns1
ns1      A   192.0.2.53
www      A   192.0.2.1
www      TXT "public"
child    NS  ns.child
ns.child A   192.0.2.54
`
)

// fixture is a Handler on an in-memory cluster.
type fixture struct {
	t *testing.T
	// other shares the cluster, but not the handler's cached catalog.
	process, other *querytest.Process
	handler        *Handler
	fleet          *apitest.Fleet
	server         *httptest.Server
	log            *testutil.LogBuffer
	// token is sent with each request.
	token string
}

func newFixture(t *testing.T) *fixture {
	other := querytest.NewCluster(t, exampleZone)
	f := &fixture{t: t, other: other, process: other.NewProcess(), log: &testutil.LogBuffer{}, fleet: &apitest.Fleet{State: other.Catalog.GetState()}}
	f.handler = NewHandler(Backend{
		Name: "gateway 1", Zones: f.process.Transfer, Coordinator: f.process.Coordinator, Fleet: f.fleet,
		CheckReady: func() error { return errors.New("shutting down") }, GetTraffic: func() listener.Snapshot { return listener.Snapshot{} },
		Metrics: prometheus.NewRegistry(), ServesProfiles: true, Logger: slog.New(slog.NewTextHandler(f.log, nil)),
	})
	f.server = httptest.NewServer(f.handler)
	t.Cleanup(f.server.Close)
	return f.withScope("admin", admin.Scope{})
}

func (f *fixture) withToken(token string) *fixture {
	copied := *f
	copied.token = token
	return &copied
}

// withScope creates a token through another process.
func (f *fixture) withScope(name string, text admin.Scope) *fixture {
	f.t.Helper()
	scope, err := text.Parse()
	credential, token := access.NewAPIToken(name, scope)
	require.NoError(f.t, errors.Join(err, f.other.Catalog.CreateCredential(f.t.Context(), credential)))
	return f.withToken(token)
}

// send takes further header fields as name and value. Any goroutine may call it.
func (f *fixture) send(method, path, body string, header ...string) (statusCode int, responseBody string, err error) {
	request, err := http.NewRequest(method, f.server.URL+path, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	request.Header.Set("X-API-Key", f.token)
	for field := range slices.Chunk(header, 2) {
		request.Header.Set(field[0], field[1])
	}
	response, err := f.server.Client().Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}

// expectStatus returns the body. That of an error must have the shape of PowerDNS.
func (f *fixture) expectStatus(expected int, method, path, body string, header ...string) string {
	f.t.Helper()
	actual, content, err := f.send(method, path, body, header...)
	if err != nil || actual != expected {
		f.t.Fatalf("%s %s %.200s: status %d, body %.300q, error %v; expected status %d", method, path, body, actual, content, err, expected)
	}
	if actual >= http.StatusBadRequest && decodeJSON[errorResponse](f.t, content).Error == "" {
		f.t.Fatalf("%s %s: body %q has no error message", method, path, content)
	}
	return content
}

func (f *fixture) expectPatch(expected int, edits ...string) string {
	f.t.Helper()
	return f.expectStatus(expected, http.MethodPatch, examplePath, formatPatch(edits...))
}

func formatPatch(edits ...string) string { return `{"rrsets":[` + strings.Join(edits, ",") + `]}` }

// formatEdit returns an element of rrsets with a TTL of 60.
func formatEdit(changeType, name, recordType string, contents ...string) string {
	records := []rrset.Record{}
	for _, content := range contents {
		records = append(records, rrset.Record{Content: content})
	}
	encoded, _ := json.Marshal(rrset.Edit{Name: name, Type: recordType, ChangeType: rrset.ChangeType(changeType), TTL: new(uint32(60)), Records: records})
	return string(encoded)
}

func addField(edit, field string) string { return "{" + field + "," + edit[1:] }

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %.300q: %v", text, err)
	}
	return value
}

type zoneResponse struct {
	zoneDescription
	RRsets []rrset.RRset `json:"rrsets"`
}

func (f *fixture) getZone(path string) zoneResponse {
	f.t.Helper()
	return decodeJSON[zoneResponse](f.t, f.expectStatus(http.StatusOK, http.MethodGet, path, ""))
}

// listRecords returns sorted "NAME TTL TYPE DATA" lines, without the SOA record, whose serial changes.
func (f *fixture) listRecords(path string) (lines []string) {
	f.t.Helper()
	for _, set := range f.getZone(path).RRsets {
		for _, record := range set.Records {
			if set.Type != "SOA" {
				lines = append(lines, fmt.Sprintf("%s %d %s %s", set.Name, set.TTL, set.Type, record.Content))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func (f *fixture) expectRecords(path string, expected ...string) {
	f.t.Helper()
	if actual := f.listRecords(path); !slices.Equal(actual, expected) {
		f.t.Fatalf("GET %s: records %q, expected %q", path, actual, expected)
	}
}

func formatNamePath(name string) string { return examplePath + "?rrset_name=" + name }
