package listener

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRedirectedQueriesThatNeverArriveEndTheReadiness(t *testing.T) {
	var progress xdpProgress
	now := time.Now()
	checkLater := func(arrivalCount, redirectCount uint64) error {
		now = now.Add(maxRequestAge)
		return progress.checkArrivals(arrivalCount, redirectCount, now)
	}
	for _, counts := range [][2]uint64{{0, 0}, {0, 0}, {0, 0}, {0, 1}, {1, 1}, {5, 9}, {9, 9}, {9, 9}, {9, 9}, {9, 10}} {
		require.NoError(t, checkLater(counts[0], counts[1]), "arrivals and redirections %v", counts)
	}
	require.ErrorContains(t, checkLater(9, 12), "none of the last 3 queries")
	require.Error(t, checkLater(9, 12), "a withdrawn front end gets no further query")
	require.NoError(t, checkLater(10, 13))
}
