package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/slots"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

func TestZoneLifeCycle(t *testing.T) {
	f := newFixture(t)
	body := `{"name":"0/25.2.0.192.in-addr.arpa.","kind":"Master","nameservers":["ns1.example."],"rrsets":[` +
		formatEdit("", "1.0/25.2.0.192.in-addr.arpa.", "PTR", "www.example.") + `]}`
	created := decodeJSON[zoneResponse](t, f.expectStatus(http.StatusCreated, http.MethodPost, zonesPath, body))
	if created.ID != "0=2F25.2.0.192.in-addr.arpa." || len(created.RRsets) != 3 || created.RRsets[0].Type != "SOA" {
		t.Errorf("created zone = %+v, expected an escaped ID and SOA, NS and PTR RRsets", created)
	}
	f.expectStatus(http.StatusConflict, http.MethodPost, zonesPath, body)
	f.expectRecords(created.URL, "0/25.2.0.192.in-addr.arpa. 3600 NS ns1.example.", "1.0/25.2.0.192.in-addr.arpa. 60 PTR www.example.")
	for query, expected := range map[string]int{"": 2, "?zone=example.": 1, "?zone=absent.": 0} {
		if zones := decodeJSON[[]zoneDescription](t, f.expectStatus(http.StatusOK, http.MethodGet, zonesPath+query, "")); len(zones) != expected {
			t.Errorf("zones%s = %v, expected %d", query, zones, expected)
		}
	}
	calls := [][2]string{{http.MethodPut, "/notify"}, {http.MethodPut, "/rectify"}, {http.MethodGet, "/export"}, {http.MethodGet, ""}}
	for _, call := range calls {
		f.expectStatus(http.StatusOK, call[0], created.URL+call[1], "")
	}
	f.expectStatus(http.StatusNoContent, http.MethodDelete, created.URL, "")
	for _, call := range append(calls, [2]string{http.MethodDelete, ""}) {
		f.expectStatus(http.StatusNotFound, call[0], created.URL+call[1], "")
	}
}

func TestExportCanCreateTheZoneAgain(t *testing.T) {
	f := newFixture(t)
	f.expectPatch(http.StatusNoContent, formatEdit("REPLACE", `a\.\032b.example.`, "TXT", `"<\"\\\200é>"`))
	before := f.listRecords(examplePath)
	f.sealChanges()
	plain := f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "")
	text := decodeJSON[createRequest](t, f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "", "Accept", jsonType)).Text
	if strings.Count(plain, "\n") != len(before)+3 || strings.Count(text, "\n") != len(before)+3 {
		t.Errorf("exports are %q and %q, expected %d lines each, with the SOA record and 2 comments", plain, text, len(before)+3)
	}
	f.expectStatus(http.StatusNoContent, http.MethodDelete, examplePath, "")
	body, _ := json.Marshal(createRequest{Name: "example.", Text: text})
	if response := f.expectStatus(http.StatusCreated, http.MethodPost, zonesPath+"?rrsets=false", string(body)); strings.Contains(response, "rrsets") {
		t.Errorf("response = %s, expected no rrsets", response)
	}
	f.expectRecords(examplePath, before...)
}

func TestInvalidZoneIsNotCreated(t *testing.T) {
	f := newFixture(t)
	for expected, fields := range map[string]string{
		"not canonical": `"name":"new","nameservers":["ns.example."]`,
		"no NS record":  `"name":"new.","zone":"@ 1 SOA a b 1 1 1 1 1"`,
		"xn--grn-ioa":   `"name":"grün.test.","nameservers":["ns.example."]`,
		"Slave":         `"name":"new.","kind":"Slave"`,
		"dnssec":        `"name":"new.","dnssec":true,"nameservers":["ns.example."]`,
		"combined":      `"name":"new.","zone":"@ 1 NS a","rrsets":[{}]`,
		"line 2":        `"name":"new.","zone":"@ 1 SOA a b 1 1 1 1 1\n@ 1 A x"`,
		"$INCLUDE":      `"name":"new.","zone":"$INCLUDE other.zone"`,
		"out of zone":   `"name":"new.","nameservers":["ns.example."],"rrsets":[` + formatEdit("", "old.", "A", "192.0.2.1") + `]`,
	} {
		if message := f.expectStatus(http.StatusUnprocessableEntity, http.MethodPost, zonesPath, "{"+fields+"}"); !strings.Contains(message, expected) {
			t.Errorf("error for %s is %s, expected it to contain %q", fields, message, expected)
		}
	}
	f.expectStatus(http.StatusRequestEntityTooLarge, http.MethodPost, zonesPath, strings.Repeat(" ", maxCreateBytes+1))
	f.expectStatus(http.StatusNotFound, http.MethodGet, zonesPath+"/new.", "")
}

func TestNameIsReadWithoutAnExport(t *testing.T) {
	f := newFixture(t)
	f.exhaustZoneOperations()
	f.expectRecords(formatNamePath("ns.child.example."), "ns.child.example. 300 A 192.0.2.54")
	f.expectRecords(formatNamePath("www.example.&rrset_type=TXT"), `www.example. 300 TXT "public"`)
	f.other.Import(strings.Replace(exampleZone, "public", "replaced", 1))
	f.expectRecords(formatNamePath("www.example.&rrset_type=TXT"), `www.example. 300 TXT "replaced"`)
	for _, query := range []string{"?rrset_type=A", "?rrset_name=other.", "?rrset_name=a..b", "?rrset_name=example.&rrset_type=BOGUS", "?rrsets=some"} {
		f.expectStatus(http.StatusUnprocessableEntity, http.MethodGet, examplePath+query, "")
	}
}

func TestReadsBeyondTheLimitWait(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	time.AfterFunc(clusterTimeout+time.Second, f.exhaustZoneOperations().Release)
	f.expectStatus(http.StatusOK, http.MethodGet, examplePath, "")
}

// Terraform's provider decodes the body whatever the status code.
func TestFailedReadIsNoEmptyZone(t *testing.T) {
	body := newFixture(t).withToken("revoked").expectStatus(http.StatusUnauthorized, http.MethodGet, examplePath, "")
	require.Error(t, json.Unmarshal([]byte(body), new(zoneResponse)), body)
}

func TestGenerateIsLimited(t *testing.T) {
	text := exampleZone + strings.Repeat("$GENERATE 1-65536 h$ A 192.0.2.1\n", 2000)
	body := newFixture(t).expectStatus(http.StatusUnprocessableEntity, http.MethodPost, zonesPath,
		`{"name":"new.","zone":`+encodeJSON(strings.Replace(text, "example.", "new.", 1))+`}`)
	require.Contains(t, body, "$GENERATE directives stand for more than")
}

// exhaustZoneOperations takes every slot, and returns one of them.
func (f *fixture) exhaustZoneOperations() (slot *slots.Slot) {
	ctx, cancel := context.WithTimeout(f.t.Context(), clusterTimeout)
	defer cancel()
	for range maxZoneOperations {
		var err error
		slot, err = f.handler.zoneOperations.Acquire(ctx, "", func() {})
		require.NoError(f.t, err, "a zone operation is still running")
	}
	return slot
}

func TestFailedStreamIsNeverAValidResponse(t *testing.T) {
	f := newFixture(t)
	for _, batchCount := range []int{1, streamBufferSize} {
		f.handler.register(route{http.MethodGet, fmt.Sprintf("/test/%d", batchCount), accessToken, func(e *exchange) error {
			return writeZone(e, http.StatusOK, zoneDescription{}, func(visit func([]zone.Record) error) (err error) {
				for range batchCount {
					err = errors.Join(err, visit([]zone.Record{{Name: []byte{0}, Type: 1, Data: []byte{192, 0, 2, 1}}}))
				}
				return errors.Join(err, errors.New("a shard is unavailable"))
			})
		}})
	}
	f.expectStatus(http.StatusServiceUnavailable, http.MethodGet, "/test/1", "")
	if _, _, err := f.send(http.MethodGet, fmt.Sprintf("/test/%d", streamBufferSize), ""); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error = %v, expected %v", err, io.ErrUnexpectedEOF)
	}
}

func FuzzZoneID(f *testing.F) {
	for _, seed := range []string{"example", "=2E", "a=5Fb.", `a\.b%41.`, "=", "=zz"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, id string) {
		if expected, err := parseZoneID(id); err == nil {
			var actual catalog.Name
			if actual, err = parseZoneID(formatZoneID(expected)); err != nil || actual != expected {
				t.Errorf("ID %q parses as %s with error %v, expected %s", formatZoneID(expected), actual, err, expected)
			}
		}
	})
}

func TestSecondaryZoneHasKindSlave(t *testing.T) {
	primary := &catalog.Primary{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53")}}
	actual := describeZone(&catalog.Zone{Name: "\x00", Settings: &catalog.ZoneSettings{Primary: primary}}, 1)
	require.Equal(t, "Slave", actual.Kind)
	require.Equal(t, []string{"192.0.2.1:53"}, actual.Masters)
}
