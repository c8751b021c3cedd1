package catalog_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// The recovered log is readable, so another process can append to it before any read or write of Reseed.
func TestReseedKeepsAConcurrentCommand(t *testing.T) {
	for step := 1; step <= 4; step++ {
		f := newFixture(t)
		operator, other := f.startProcess(), f.startProcess()
		stepCount := 0
		countStep := func() {
			if stepCount++; stepCount == step {
				require.NoError(t, f.createZone(other, "concurrent.", false))
			}
		}
		operator.store.ReadHook = func(kv.Key) error { countStep(); return nil }
		operator.store.WriteHook = func(kv.Write) kvtest.Fault { countStep(); return kvtest.NoFault }
		require.NoError(t, operator.Reseed(t.Context()), "step %d", step)
		state := f.readState()
		require.NotNil(t, state.FindZone(f.parseName("concurrent.")), "step %d", step)
		require.Greater(t, state.Version, kv.CatalogVersion(1<<16), "step %d", step)
	}
}

// A server that is down during the rest of the recovery can have the State with the added servers, which Reseed must supersede.
func TestReseedSupersedesAnyNumberOfServersAddedWithoutLog(t *testing.T) {
	f := newFixture(t)
	state := f.readState()
	var servers []catalog.Server
	for index := range kv.ServerID(20) {
		servers = append(servers, catalog.Server{ID: state.MaxServerID + 1 + index, Peer: fmt.Sprintf("198.51.100.%d:1", index)})
	}
	detached, err := state.AddServerWithoutLog(servers...)
	require.NoError(t, err)
	require.Len(t, detached.Servers, len(state.Servers)+len(servers))
	require.NoError(t, f.startProcess().Reseed(t.Context()))
	require.Greater(t, f.readState().Version, detached.Version)
}
