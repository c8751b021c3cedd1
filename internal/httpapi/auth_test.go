package httpapi

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func TestOnlyHealthChecksWorkWithoutAToken(t *testing.T) {
	f := newFixture(t)
	routes := append(f.handler.listAPIRoutes(), f.handler.listPageRoutes()...)
	for _, route := range append(routes, route{method: http.MethodGet, path: "/absent"}, route{method: http.MethodPut, path: zonePath}) {
		expected := map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable}[route.path]
		if expected == 0 {
			expected = http.StatusUnauthorized
		}
		path := strings.NewReplacer("{zone_id}", "example.", "{$}", "", "{file}", "main.js").Replace(route.path)
		f.withToken("").expectStatus(expected, route.method, path, "")
		f.withToken(f.token+"x").expectStatus(expected, route.method, path, "")
	}
	f.expectStatus(http.StatusNotFound, http.MethodGet, "/absent", "")
	f.expectStatus(http.StatusMethodNotAllowed, http.MethodPost, examplePath, "")
}

func TestAnonymousClientCannotHoldARequestOpen(t *testing.T) {
	f := newFixture(t)
	for _, start := range []string{"GET /healthz", "POST " + zonesPath} {
		conn, err := net.Dial("tcp", f.server.Listener.Addr().String())
		require.NoError(t, err)
		_ = conn.SetDeadline(time.Now().Add(20 * time.Second))
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: test\r\nContent-Length: 100\r\n\r\n", start)
		if response, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(response), "HTTP/1.1 ") {
			t.Errorf("%s: read %q with error %v, expected a response and a closed connection", start, response, err)
		}
		_ = conn.Close()
	}
}

func TestBasicAuthenticationReachesOnlyTheDashboard(t *testing.T) {
	f := newFixture(t)
	anonymous, basic := f.withToken(""), "Basic "+base64.StdEncoding.EncodeToString([]byte("user:"+f.token))
	anonymous.expectStatus(http.StatusOK, http.MethodGet, "/metrics", "", "Authorization", "bearer "+f.token)
	anonymous.expectStatus(http.StatusOK, http.MethodGet, "/debug/pprof/heap", "", "Authorization", "Bearer "+f.token)
	anonymous.expectStatus(http.StatusOK, http.MethodGet, "/", "", "Authorization", basic)
	anonymous.expectStatus(http.StatusUnauthorized, http.MethodPost, zonesPath, `{"name":"new.","nameservers":["ns.example."]}`, "Authorization", basic)
}

func TestScopeLimitsReadsAndWrites(t *testing.T) {
	f := newFixture(t)
	f.other.Import(strings.ReplaceAll(exampleZone, "example.", "other."))
	owner := f.withScope("owner", admin.Scope{Subtrees: []string{"www.example.", "a.www.example."}, Types: []string{"TXT"}})
	owner.expectPatch(http.StatusNoContent, formatEdit("REPLACE", "a.www.example.", "TXT", `"new"`))
	for _, edit := range []string{formatEdit("DELETE", "www.example.", "A"), formatEdit("DELETE", "www.example.", "ANY"), formatEdit("DELETE", "ns1.example.", "TXT")} {
		owner.expectPatch(http.StatusForbidden, formatEdit("DELETE", "www.example.", "TXT"), edit)
	}
	for _, path := range []string{
		formatNamePath("ns1.example."), formatNamePath("www.example.&rrset_type=A"), zonesPath + "/other.", zonesPath + "/absent./export",
		"/metrics", "/", "/api/v1/cluster/status", "/api/v1/cluster/locate?name=www.example.", "/debug/pprof/heap",
	} {
		owner.expectStatus(http.StatusForbidden, http.MethodGet, path, "")
	}
	if zones := decodeJSON[[]zoneDescription](t, owner.expectStatus(http.StatusOK, http.MethodGet, zonesPath, "")); len(zones) != 1 {
		t.Errorf("zones = %v, expected only example.", zones)
	}
	reader := f.withScope("reader", admin.Scope{IsReadOnly: true})
	reader.expectStatus(http.StatusOK, http.MethodGet, "/metrics", "")
	reader.expectPatch(http.StatusForbidden, formatEdit("DELETE", "www.example.", "A"))
	for _, limited := range []*fixture{owner, reader, f.withScope("tenant", admin.Scope{Zones: []string{"other."}})} {
		limited.expectStatus(http.StatusForbidden, http.MethodDelete, examplePath, "")
		limited.expectStatus(http.StatusForbidden, http.MethodPost, zonesPath, `{"name":"www.example.","nameservers":["ns.example."]}`)
	}
	f.withScope("delegations", admin.Scope{Types: []string{"NS"}}).expectRecords(examplePath, "child.example. 300 NS ns.child.example.", "example. 300 NS ns1.example.")

	// The owner's subtrees lie in one stripe, so its reads need no export.
	f.exhaustZoneOperations()
	owner.expectRecords(examplePath, `a.www.example. 60 TXT "new"`, `www.example. 300 TXT "public"`)
	owner.expectRecords(formatNamePath("www.example."), `www.example. 300 TXT "public"`)
	if text := owner.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", ""); strings.Count(text, "\n") != 3 {
		t.Errorf("export = %q, expected the 2 TXT records and a comment", text)
	}
}

func TestRevokedTokenIsRejected(t *testing.T) {
	f := newFixture(t)
	for _, call := range []struct {
		method, path, body string
		delay              time.Duration
	}{
		{http.MethodPatch, examplePath, formatPatch(formatEdit("DELETE", "www.example.", "A")), 0},
		{http.MethodPost, zonesPath, `{"name":"new.","nameservers":["ns.example."]}`, 0},
		{http.MethodDelete, examplePath, "", 0},
		{http.MethodGet, zonesPath, "", 0},
		{http.MethodGet, examplePath, "", 0},
		{http.MethodGet, formatNamePath("www.example."), "", 0},
		{http.MethodGet, "/metrics", "", maxTokenAge},
	} {
		revoked := f.withScope("revoked", admin.Scope{})
		revoked.expectStatus(http.StatusOK, http.MethodGet, "/api", "")
		require.NoError(t, f.other.Catalog.RevokeCredential(t.Context(), access.APIToken, "revoked"))
		time.Sleep(call.delay)
		revoked.expectStatus(http.StatusUnauthorized, call.method, call.path, call.body)
	}
	f.expectRecords(formatNamePath("www.example.&rrset_type=A"), "www.example. 300 A 192.0.2.1")
	if strings.Contains(f.log.String(), f.token) {
		t.Error("the log contains a token")
	}
}
