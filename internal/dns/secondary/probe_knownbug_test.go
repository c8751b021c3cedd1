//go:build knownbugs

package secondary

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/singleton"
)

// The move equals that of TestIncrementalTransferOutlastsAMove, but it arrives during probePrimary.
func TestKnownBugN218MoveCancelsAProbe(t *testing.T) {
	f, isRequested, isReleased := newFixture(t), make(chan struct{}), make(chan struct{})
	waitForRelease := sync.OnceFunc(func() { close(isRequested); <-isReleased })
	address := startPrimary(t, func(uint16) int { waitForRelease(); return 2 })
	require.NoError(t, f.followPrimaries(1, address))
	refresher, contexts := f.newRefresher(), make(chan context.Context, 1)
	service := &singleton.Service{Run: func(ctx context.Context) {
		contexts <- ctx
		refresher.probePrimary(ctx, f.Catalog.GetState().FindZone(f.served.Name), address)
		refresher.refreshes.Wait()
	}}
	service.Update(t.Context(), singleton.View{IsEligible: true})
	<-isRequested
	service.Update(t.Context(), singleton.View{IsEligible: true, Others: []singleton.State{{IsRunning: true, IsPreferred: true}}})
	probeErr := (<-contexts).Err()
	close(isReleased)
	service.Wait()
	require.NoError(t, probeErr, "the move canceled the context of probePrimary")
	require.EqualValues(t, 2, refresher.primaries[address].probedSerials[f.served.Name])
}
