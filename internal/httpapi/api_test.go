package httpapi

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/httpapi/apitest"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

func TestOpenAPIMatchesRoutesAndTypes(t *testing.T) {
	f := newFixture(t)
	text := f.expectStatus(http.StatusOK, http.MethodGet, "/api/docs", "")
	document := decodeJSON[struct {
		Paths      map[string]map[string]struct{ Security *[]json.RawMessage }
		Components map[string]map[string]struct{ Properties map[string]json.RawMessage }
	}](t, text)
	for _, route := range f.handler.listAPIRoutes() {
		method := strings.ToLower(route.method)
		operation, isDescribed := document.Paths[route.path][method]
		if isPublic := operation.Security != nil && len(*operation.Security) == 0; !isDescribed || isPublic != (route.access == accessPublic) {
			t.Errorf("%s %s is missing, or has the wrong security", route.method, route.path)
		}
		delete(document.Paths[route.path], method)
	}
	for path, operations := range document.Paths {
		for method := range operations {
			t.Errorf("%s %s has no route", method, path)
		}
	}
	for _, reference := range regexp.MustCompile(`"#/components/(\w+)/(\w+)"`).FindAllStringSubmatch(text, -1) {
		if _, exists := document.Components[reference[1]][reference[2]]; !exists {
			t.Errorf("reference %s has no target", reference[0])
		}
	}
	for name, value := range map[string]any{
		"Zone": zoneResponse{}, "NewZone": createRequest{}, "RRset": rrset.RRset{}, "Record": rrset.Record{}, "Edit": rrset.Edit{}, "Patch": patchRequest{},
		"Settings": zoneSettings{}, "Match": searchMatch{}, "Token": tokenDescription{}, "Diff": diffResponse{}, "DiffChange": diffChange{},
		"ChangePage": changefeed.Page{}, "Change": changefeed.Entry{}, "ChangedRecord": changefeed.Record{},
		"Versions": patchResponse{}, "Server": serverDescription{}, "APIVersion": apiVersion{}, "Error": errorResponse{}, "Location": clusterstatus.Location{},
	} {
		var expected []string
		for _, field := range reflect.VisibleFields(reflect.TypeOf(value)) {
			if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "" {
				expected = append(expected, key)
			}
		}
		slices.Sort(expected)
		if actual := slices.Sorted(maps.Keys(document.Components["schemas"][name].Properties)); !slices.Equal(actual, expected) {
			t.Errorf("schema %s has properties %v, expected %v", name, actual, expected)
		}
	}
}

func TestViewersShareOnePoll(t *testing.T) {
	f := newFixture(t)
	start := time.Now()
	var viewers sync.WaitGroup
	for range 50 {
		viewers.Go(func() {
			if statusCode, _, err := f.send(http.MethodGet, "/api/v1/cluster/status", ""); statusCode != http.StatusOK {
				t.Errorf("status %d and error %v, expected 200", statusCode, err)
			}
		})
	}
	viewers.Wait()
	status := decodeJSON[statusResponse](t, f.expectStatus(http.StatusOK, http.MethodGet, "/api/v1/cluster/status", "", "Accept-Encoding", "identity"))
	if !status.Healthy || len(status.Servers) != kv.GroupSize || status.Servers[0].Traffic.LookupsPerSecond != apitest.LookupsPerSecond {
		t.Errorf("status = %+v, expected 5 healthy servers with traffic", status)
	}
	if actual, limit := f.fleet.PollCount.Load(), kv.GroupSize*int64(1+time.Since(start)/minStatusInterval); actual > limit {
		t.Errorf("poll count = %d, expected at most %d", actual, limit)
	}
}
