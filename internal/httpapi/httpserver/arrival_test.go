package httpserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestArrivalExcludesStallsAndIncludesTheTimeOfASlowClient(t *testing.T) {
	// read holds the milliseconds at which bytes arrived and were read.
	type read struct{ arrivedAt, readAt int64 }
	for name, test := range map[string]struct {
		reads    []read
		expected int64
	}{
		"slow client":                    {[]read{{0, 0}, {9_500, 10_000}, {19_500, 20_000}}, 19_500},
		"pause with a small request":     {[]read{{0, 10_000}, {0, 10_001}}, 0},
		"pause with a full window":       {[]read{{0, 10_000}, {0, 10_001}, {10_002, 10_003}}, 2},
		"pause after the header":         {[]read{{0, 0}, {100, 10_100}, {10_101, 10_101}}, 101},
		"three short pauses":             {[]read{{0, 2_000}, {2_000, 4_000}, {4_000, 6_000}, {6_001, 6_001}}, 1},
		"pause during a slow submission": {[]read{{0, 2_000}, {20_000, 20_000}}, 18_000},
	} {
		var estimate arrivalEstimate
		for _, current := range test.reads {
			estimate.recordRead(time.UnixMilli(current.arrivedAt), time.UnixMilli(current.readAt))
		}
		require.Equal(t, test.expected, estimate.arrival.UnixMilli(), name)
	}
}
