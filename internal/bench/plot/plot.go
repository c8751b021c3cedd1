// Package plot draws the latency timelines of benchmark results.
package plot

import (
	"errors"
	"fmt"
	"image"
	"image/draw"
	"image/png"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/wcharczuk/go-chart/v2"
	"github.com/wcharczuk/go-chart/v2/drawing"

	"github.com/stripedns/stripedns/internal/bench/report"
)

const (
	panelWidth, panelHeight = 1200, 420
	// The vertical axis is the decimal logarithm of the latency divided by baseLatency, in ms.
	// Infinite latency is at the top.
	baseLatency, infiniteExponent = 0.1, 5
	// A point covers enough intervals to hold minPointRequests, but at most a second.
	minPointRequests = 200
	maxTickCount     = 15
)

// lineColors is the Okabe-Ito palette, which is distinguishable with color blindness.
var lineColors = []string{"0072b2", "e69f00", "009e73", "cc79a7", "56b4e9"}

// SaveTimeline writes a PNG file with one panel per result, on equal axes.
func SaveTimeline(path string, results ...*report.Result) error {
	duration := time.Second
	for _, result := range results {
		duration = max(duration, result.Duration)
	}
	encoded := image.NewRGBA(image.Rect(0, 0, panelWidth, panelHeight*len(results)))
	for i, result := range results {
		panel, err := renderPanel(result, duration)
		if err != nil {
			return fmt.Errorf("draw %q: %w", result.Title, err)
		}
		draw.Draw(encoded, panel.Bounds().Add(image.Pt(0, i*panelHeight)), panel, image.Point{}, draw.Src)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(png.Encode(file, encoded), file.Close())
}

func renderPanel(result *report.Result, duration time.Duration) (image.Image, error) {
	grid := chart.Style{StrokeColor: drawing.ColorFromHex("dddddd"), StrokeWidth: 1}
	panel := chart.Chart{
		Title: result.Title, TitleStyle: chart.Style{FontSize: 13}, Width: panelWidth, Height: panelHeight,
		Background:     chart.Style{Padding: chart.Box{Top: 75, Left: 20, Right: 20, Bottom: 10}},
		XAxis:          chart.XAxis{Name: "seconds", Ticks: listTimeTicks(duration)},
		YAxis:          chart.YAxis{Name: "latency", Ticks: listLatencyTicks(), GridMajorStyle: grid, GridMinorStyle: grid},
		YAxisSecondary: chart.HideYAxis(),
	}
	if result.Attack != nil && len(result.Attack.Rounds) > 0 {
		panel.Series = append(panel.Series, buildAttackArea(result.Attack.Rounds, duration))
	}
	panel.Series = append(panel.Series, buildLine(result.FindSeries(report.SeriesLookups), 0.5, "999999"))
	for i := range result.Series {
		if series := &result.Series[i]; series.Name != report.SeriesFinalCheck {
			panel.Series = append(panel.Series, buildLine(series, 0.99, lineColors[i%len(lineColors)]))
		}
	}
	panel.Series = slices.DeleteFunc(panel.Series, func(series chart.Series) bool { return series.Validate() != nil })
	panel.Elements = []chart.Renderable{drawLegend(panel.Series)}
	var collector chart.ImageWriter
	if err := panel.Render(chart.PNG, &collector); err != nil {
		return nil, err
	}
	return collector.Image()
}

// drawLegend draws one row above the plot area, where it hides no line.
func drawLegend(allSeries []chart.Series) chart.Renderable {
	return func(r chart.Renderer, area chart.Box, defaults chart.Style) {
		style := chart.Style{FontSize: 10, FontColor: drawing.ColorBlack}.InheritFrom(defaults)
		x, y := area.Left, area.Top-15
		for _, series := range allSeries {
			color := series.GetStyle().StrokeColor
			chart.Draw.Box(r, chart.Box{Top: y - 9, Left: x, Right: x + 16, Bottom: y}, chart.Style{FillColor: color, StrokeColor: color, StrokeWidth: 1})
			chart.Draw.Text(r, series.GetName(), x+22, y, style)
			x += 44 + chart.Draw.MeasureText(r, series.GetName(), style).Width()
		}
	}
}

func listTimeTicks(duration time.Duration) (ticks []chart.Tick) {
	step := math.Ceil(duration.Seconds() / maxTickCount)
	for second := 0.0; second < duration.Seconds()+step; second += step {
		ticks = append(ticks, chart.Tick{Value: second, Label: strconv.Itoa(int(second))})
	}
	return ticks
}

func listLatencyTicks() (ticks []chart.Tick) {
	for exponent := range infiniteExponent {
		ticks = append(ticks, chart.Tick{Value: float64(exponent), Label: fmt.Sprintf("%g ms", baseLatency*math.Pow10(exponent))})
	}
	return append(ticks, chart.Tick{Value: infiniteExponent, Label: "no answer"})
}

func buildAttackArea(rounds []report.Round, duration time.Duration) chart.Series {
	color := drawing.ColorFromHex("d55e00").WithAlpha(35)
	area := chart.ContinuousSeries{Name: "attack", Style: chart.Style{FillColor: color, StrokeColor: color, StrokeWidth: 1}}
	for _, round := range rounds {
		from, to := min(round.From, duration).Seconds(), min(round.To, duration).Seconds()
		area.XValues = append(area.XValues, from, from, to, to)
		area.YValues = append(area.YValues, 0, infiniteExponent, infiniteExponent, 0)
	}
	return area
}

func buildLine(series *report.Series, fraction float64, color string) chart.Series {
	line := chart.ContinuousSeries{
		Name:  fmt.Sprintf("%s p%g", series.Name, 100*fraction),
		Style: chart.Style{StrokeColor: drawing.ColorFromHex(color), StrokeWidth: 1.5},
	}
	var point report.Histogram
	first := 0
	for i, interval := range series.Intervals {
		if point.Merge(interval); point.Scheduled < minPointRequests && i+1-first < report.IntervalsPerSecond {
			continue
		}
		if point.Scheduled > 0 {
			exponent := math.Log10(float64(point.GetQuantile(fraction)) / baseLatency)
			line.XValues = append(line.XValues, float64(first+i+1)/2*report.IntervalDuration.Seconds())
			line.YValues = append(line.YValues, min(max(exponent, 0), infiniteExponent))
		}
		point, first = report.Histogram{}, i+1
	}
	return line
}
