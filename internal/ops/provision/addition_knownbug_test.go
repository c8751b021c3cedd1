//go:build knownbugs

package provision

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestKnownBugN84AdditionCanBeRepeatedAfterAnUnknownOutcome(t *testing.T) {
	directory := t.TempDir()
	cluster := testutil.RequireValue(provisionText(t.Context(), t, fiveServers, directory))
	loaded := testutil.RequireValue(config.Load(filepath.Join(directory, FormatDirectoryName(config.RoleServer, 1), ConfigFileName)))
	state := testutil.RequireValue(catalog.ReadStateFile(loaded.GenesisPath()))
	store := kvtest.NewStore(state.ShardCount, catalog.Evaluate)
	zones := catalog.NewCatalog(store, catalog.NewCache(state), catalog.Options{})
	addition := Addition{
		Role: config.RoleServer, Member: Member{FailureDomain: "a", Address: netip.MustParseAddr("192.0.2.6")},
		Config: config.Default(), ParentDirectory: directory,
	}
	store.WriteHook = func(kv.Write) kvtest.Fault { return kvtest.LoseRequest }
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if _, _, err := Add(ctx, zones, cluster, addition); !errors.Is(err, kv.ErrUnknownOutcome) {
		t.Skipf("Add = %v, expected an unknown outcome", err)
	}
	store.WriteHook = nil
	_, _, err := Add(t.Context(), zones, cluster, addition)
	require.NoError(t, err)
}
