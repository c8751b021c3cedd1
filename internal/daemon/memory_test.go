package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listReleases returns the intervals after which a heap without live objects is released, given the MiB that each allocates.
func listReleases(allocations ...int64) (intervals []int) {
	var policy releasePolicy
	var heap heapSample
	for interval, size := range allocations {
		heap.allocated, heap.retained = heap.allocated+size<<20, max(min(heap.retained+size<<20, ballastBytes), heap.retained, size<<20)
		isDue := policy.advance(heap)
		if isDue {
			intervals, heap.retained = append(intervals, interval), 0
		}
	}
	return intervals
}

func TestGarbageOfAnImportIsReleasedWhileUpdatesContinue(t *testing.T) {
	require.Equal(t, []int{2, 4}, listReleases(300, 300, 3, 3, 3, 3, 3, 3, 3, 3))
}

func TestSteadyLoadCausesNoRelease(t *testing.T) {
	require.Empty(t, listReleases(8, 6, 9, 7, 8, 5, 9, 8, 6, 9, 7, 8, 5, 9))
}

func TestHeadroomFollowsTheRateOfAllocation(t *testing.T) {
	const liveBytes = ballastBytes + 10<<20
	require.Equal(t, 30, getHeadroomPercent(0, liveBytes))
	require.Equal(t, 60, getHeadroomPercent(16<<20, liveBytes))
	require.Equal(t, 100, getHeadroomPercent(300<<20, liveBytes))
	require.Equal(t, 100, getHeadroomPercent(0, ballastBytes+500<<20))
}
