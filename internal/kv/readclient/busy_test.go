package readclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// The sequencer's server starts 120 reads every 50 ms, and serves three fifths of them.
func TestPollsOfTheSequencerAreNoLoad(t *testing.T) {
	var load loadMeter
	for millisecond := 1; millisecond <= 3000; millisecond++ {
		if millisecond%50 == 0 {
			load.itemCount += 120 + 72
		}
		if millisecond > 2000 {
			load.itemCount += 10
		}
		load.update(quorumread.MonotonicTime(time.Duration(millisecond) * time.Millisecond))
		if millisecond <= 2000 || millisecond > 2500 {
			require.Equal(t, millisecond > 2000, load.isBusy(), "after %d ms", millisecond)
		}
	}
}
