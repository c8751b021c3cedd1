package listener

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestServerIsNotReadyWhileItLacksTheCatalogOfItsShards(t *testing.T) {
	f := startServer(t, Config{})
	var missingCount atomic.Uint64
	missingCount.Store(1)
	f.quorum.mutex.Lock()
	f.backend.ReadAsLookup = func(context.Context, ...kv.Key) ([]kv.ReadResult, error) {
		return []kv.ReadResult{{CatalogVersion: f.backend.Cluster.Catalog.GetState().Version + kv.CatalogVersion(missingCount.Load())}}, nil
	}
	f.quorum.mutex.Unlock()
	testutil.WaitUntil(t, "the server is not ready", func() bool {
		err := f.CheckReady()
		return err != nil && strings.Contains(err.Error(), "require catalog version")
	})
	missingCount.Store(0)
	testutil.WaitUntil(t, "the server is ready", func() bool { return f.CheckReady() == nil })
}
