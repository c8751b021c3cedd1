//go:build knownbugs

package readclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKnownBugW5OverloadedFleetAnswersAlmostNothing(t *testing.T) {
	const linkPercent = 15
	f := newModelFleet(50)
	f.lookupRate, f.drawName, f.isRegistry = 3000*len(f.servers), makeZipfDraw(), true
	f.runFor(400 * time.Millisecond)
	demand := 2 * f.runFor(200*time.Millisecond).meanRate
	f.setLinkRate(demand * linkPercent / 100)
	f.runFor(3 * time.Second)
	failedShare := f.runFor(time.Second).failedShare
	correctPercent := 100 * (1 - failedShare) * float64(len(f.latencies)) / float64(f.lookupRate)
	require.Greater(t, correctPercent, linkPercent/2.0, "half of what the links could carry")
}
