package siteprobe

import (
	"context"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
)

// The prober is in the first of two cells. Every fourth ping is lost, and the others are echoed twice.
func TestReportHoldsTheLastMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, err := catalog.NewGenesis(catalogtest.DescribeGenesis(10, 10, 10))
		require.NoError(t, err)
		for server := range state.VisitFleet {
			server.Peer = "192.0.2.1:1"
		}
		prober := &Prober{Server: 11, GetState: func() *catalog.State { return state }}
		ctx, cancel := context.WithTimeout(t.Context(), 10*Window)
		defer cancel()
		prober.sendRounds(ctx, func(_ netip.AddrPort, id uint64) {
			for delay := 30 * time.Millisecond; delay < 100*time.Millisecond && id%4 != 0; delay *= 2 {
				time.AfterFunc(delay, func() { prober.recordEcho(id) })
			}
		})
		time.Sleep(echoTimeout)
		prober.recordEcho(1)
		prober.recordEcho(1 << 40)
		samples, lostCount, sites := prober.getReport().Samples, 0, map[string]bool{}
		for _, sample := range samples {
			target, _ := state.FindFleetServer(sample.Target)
			sites[target.GetSite()] = true
			require.NotEqual(t, prober.Server, sample.Target)
			require.Less(t, sample.Age, Window)
			require.Contains(t, []time.Duration{0, 30 * time.Millisecond}, sample.RoundTrip)
			if sample.RoundTrip == 0 {
				lostCount++
			}
		}
		require.Equal(t, map[string]bool{"fd0": true, "fd1": true, "fd2": true, "fd3": true, "fd4": true, "cell1": true}, sites)
		require.InDelta(t, len(samples)/4, lostCount, 1)
		// A round follows after 1 to 3 s.
		require.GreaterOrEqual(t, len(samples), 18*len(sites))
		require.LessOrEqual(t, len(prober.pings), 61*len(sites))
	})
}
