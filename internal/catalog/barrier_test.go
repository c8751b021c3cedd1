package catalog_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// The client disconnects at the first read after the barrier is appended.
func TestCanceledExportLeavesNoBarrier(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.createZone(f.startProcess(), "example.", false))
	p, name := f.startProcess(), f.parseName("example.")
	ctx, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	p.store.ReadHook = func(kv.Key) error {
		if len(f.readState().FindZone(name).Barriers) > 0 {
			disconnect()
		}
		return nil
	}
	_, _, err := p.PinZone(ctx, name)
	require.Error(t, err)
	require.Empty(t, f.readState().FindZone(name).Barriers)
}
