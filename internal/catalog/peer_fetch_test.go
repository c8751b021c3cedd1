package catalog_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// silentStore has a metadata group that does not answer.
type silentStore struct{ kv.Store }

func (silentStore) Read(ctx context.Context, _ ...kv.Key) ([]kv.ReadResult, error) {
	_ = timeutil.Sleep(ctx, time.Second)
	return nil, kv.ErrNoQuorum
}

type fixedSource struct{ state *catalog.State }

func (s fixedSource) FetchState(_ context.Context, knownVersion, _ kv.CatalogVersion) ([]byte, error) {
	return s.state.EncodeSince(knownVersion), nil
}

func TestVersionComesFromAPeerBeforeTheReadOfTheLogFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		require.NoError(t, f.createZone(f.startProcess(), "new.", false))
		newest := f.readState()
		frontEnd := catalog.NewCatalog(silentStore{f.store}, catalog.NewCache(f.genesis), catalog.Options{Source: fixedSource{newest}})
		start := time.Now()
		_, err := frontEnd.WaitForVersion(t.Context(), newest.Version)
		require.NoError(t, err)
		require.Less(t, time.Since(start), 200*time.Millisecond, "virtual time")
	})
}
