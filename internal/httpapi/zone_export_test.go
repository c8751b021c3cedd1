package httpapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// sealChanges gives the updates so far their serial.
func (f *fixture) sealChanges() {
	f.process.Coordinator.WaitForCleanups()
	now := time.Now()
	sequencer := changelog.NewSequencer(f.process.Transfer.GetLog(), changelog.Options{
		Now: func() time.Time { return now }, Commit: f.process.Coordinator.Commit, OnSeal: func(kv.ZoneID) {},
	})
	for range 4 {
		now = now.Add(time.Second)
		_, err := sequencer.RunRound(f.t.Context())
		require.NoError(f.t, err)
		f.process.Coordinator.WaitForCleanups()
	}
}

func TestImportChecksAnExportOfTheAPI(t *testing.T) {
	f := newFixture(t)
	replaceZone := func(text string) error {
		options := zoneio.Options{Replace: true, AcceptRisk: func(risk error) error { return risk }}
		_, err := f.other.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), options)
		return err
	}
	plain := f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "")
	wrapped := decodeJSON[createRequest](t, f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "", "Accept", jsonType)).Text
	partial := f.withScope("limited", admin.Scope{Types: []string{"SOA", "NS"}}).expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "")
	f.expectPatch(http.StatusNoContent, formatEdit("REPLACE", "new.example.", "A", "192.0.2.7"))
	f.sealChanges()
	require.ErrorIs(t, replaceZone(plain), zoneio.ErrOutdatedExport)
	require.ErrorIs(t, replaceZone(wrapped), zoneio.ErrOutdatedExport)
	require.ErrorIs(t, replaceZone(partial), zoneio.ErrIncompleteExport)
	current := f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "")
	require.ErrorIs(t, replaceZone(current[:strings.LastIndex(current, ";")]), zoneio.ErrIncompleteExport)
	require.NoError(t, replaceZone(current))
}

func TestTruncatedExportCreatesNoZone(t *testing.T) {
	f := newFixture(t)
	text := f.expectStatus(http.StatusOK, http.MethodGet, examplePath+"/export", "")
	f.expectStatus(http.StatusNoContent, http.MethodDelete, examplePath, "")
	body := `{"name":"example.","zone":` + encodeJSON(text[:strings.LastIndex(text, ";")]) + `}`
	require.Contains(t, f.expectStatus(http.StatusUnprocessableEntity, http.MethodPost, zonesPath, body), "truncated")
	f.expectStatus(http.StatusNotFound, http.MethodGet, examplePath, "")
}
