package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// deleteExample returns the status of a request that has arrived at arrival.
func (f *fixture) deleteExample(arrival time.Time) int {
	request, recorder := httptest.NewRequestWithContext(httpserver.WithArrival(f.t.Context(), arrival), http.MethodDelete, examplePath, nil), httptest.NewRecorder()
	request.Header.Set("X-API-Key", f.token)
	f.handler.ServeHTTP(recorder, request)
	return recorder.Code
}

func TestADeletionThatStallsBeforeItsWriteSparesANewerZone(t *testing.T) {
	f := newFixture(t)
	apex := catalogtest.ParseName(t, "example.")
	var newID kv.ZoneID
	recreateZone := sync.OnceFunc(func() {
		require.NoError(t, f.other.Catalog.DeleteZone(t.Context(), apex))
		staged, err := f.other.Catalog.StageZone(t.Context(), apex, false)
		require.NoError(t, err)
		require.NoError(t, staged.Commit(t.Context(), zone.Layout{Apex: []byte(apex)}, nil))
		newID = staged.ID
	})
	f.process.Store.WriteHook = func(kv.Write) (fault kvtest.Fault) {
		recreateZone()
		return fault
	}
	require.Equal(t, http.StatusServiceUnavailable, f.deleteExample(time.Now()))
	state, err := f.other.Catalog.Refresh(t.Context())
	require.NoError(t, err)
	require.NotNil(t, state.FindZoneByID(newID))
}

func TestADeletionThatStallsBeforeItFindsItsZoneIsRefused(t *testing.T) {
	f := newFixture(t)
	f.getZone(examplePath)
	deadline := time.Now().Add(200 * time.Millisecond)
	f.process.Store.ReadHook = func(kv.Key) error {
		time.Sleep(time.Until(deadline))
		return nil
	}
	require.Equal(t, http.StatusServiceUnavailable, f.deleteExample(deadline.Add(-clusterTimeout)))
	f.getZone(examplePath)
}
