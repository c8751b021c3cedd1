package plot

import (
	"image/png"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/wcharczuk/go-chart/v2"

	"github.com/stripedns/stripedns/internal/bench/report"
)

// newTestSeries has one second at 10 ms, then one with no answer.
func newTestSeries() report.Series {
	series := report.Series{Name: report.SeriesLookups}
	series.GetInterval(0).Scheduled = 1
	series.GetInterval(0).RecordLatency(10 * time.Millisecond)
	series.GetInterval(1900 * time.Millisecond).Scheduled = 1
	return series
}

func TestUnansweredRequestsAreDrawnAtTheTop(t *testing.T) {
	series := newTestSeries()
	line := buildLine(&series, 0.99, lineColors[0]).(chart.ContinuousSeries)
	if !slices.Equal(line.XValues, []float64{0.5, 1.5}) || line.YValues[0] < 2 || line.YValues[0] > 2.02 || line.YValues[1] != infiniteExponent {
		t.Errorf("points = %v, %v, expected (0.5, 2) and (1.5, %d)", line.XValues, line.YValues, infiniteExponent)
	}
}

func TestEachResultHasAPanel(t *testing.T) {
	plain := &report.Result{Duration: 2 * time.Second, Series: []report.Series{newTestSeries()}}
	attacked := *plain
	attacked.Attack = &report.Attack{Rounds: []report.Round{{From: time.Second, To: 3 * time.Second}}}
	path := filepath.Join(t.TempDir(), "timeline.png")
	require.NoError(t, SaveTimeline(path, plain, &attacked))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	if actual, err := png.DecodeConfig(file); err != nil || actual.Height != 2*panelHeight {
		t.Errorf("height = %d, %v, expected %d", actual.Height, err, 2*panelHeight)
	}
}
