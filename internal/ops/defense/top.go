package defense

import (
	"context"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/querystats"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// The numbers of rows in each list of a Top.
const (
	DefaultRowCount = 10
	MaxRowCount     = querystats.MaxKeyCount
)

const (
	// minRowShare hides the keys that are in a sample by chance.
	minRowShare = 0.001
	// maxRate bounds what a front end may report.
	maxRate = 1e9
)

// Top holds the busiest keys of about the last minute. Each key is printable ASCII, and valid in a rule.
type Top struct {
	Cell             string   `json:"cell,omitempty"`
	QueriesPerSecond float64  `json:"queries_per_second"`
	Networks         []TopRow `json:"networks"`
	// Suffixes counts each query only for the longest suffix that is listed.
	Suffixes []TopRow `json:"suffixes"`
	Types    []TopRow `json:"types"`
	Coverage
}

// TopRow is one key, with its share of all queries.
type TopRow struct {
	Key              string  `json:"key"`
	QueriesPerSecond float64 `json:"queries_per_second"`
	Share            float64 `json:"share"`
}

// GetTop sums the figures of the front ends of cell, or of all if that is empty. Each list has up to rowCount rows.
func (c *Client) GetTop(ctx context.Context, cell string, rowCount int) (*Top, error) {
	replies, err := c.poll(ctx, cell, request{IncludesTop: true}, false)
	if err != nil {
		return nil, err
	}
	return sumTops(cell, replies, rowCount), nil
}

// isValidRate is false for NaN.
func isValidRate(rate float64) bool { return rate >= 0 && rate <= maxRate }

func sumTops(cell string, replies []reply, rowCount int) *Top {
	top := &Top{Cell: cell, Coverage: describeCoverage(replies)}
	networks, suffixes, types := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for index := range replies {
		reported := &replies[index].Top
		if !isValidRate(reported.QueriesPerSecond) {
			continue
		}
		top.QueriesPerSecond += reported.QueriesPerSecond
		addValid := func(sums, rates map[string]float64, isValid func(key string) bool) {
			for key, rate := range rates {
				if _, isKnown := sums[key]; len(rates) <= querystats.MaxKeyCount && isValidRate(rate) && (isKnown || isValid(key)) {
					sums[key] += min(rate, reported.QueriesPerSecond)
				}
			}
		}
		addValid(networks, reported.Networks, func(key string) bool { _, err := rule.ParseNetwork(key); return err == nil })
		addValid(suffixes, reported.Suffixes, func(key string) bool { return key != "" && zone.MeasureName([]byte(key)) == len(key) })
		addValid(types, reported.Types, func(key string) bool {
			recordType, err := rule.ParseType(key)
			return err == nil && key == rule.FormatType(recordType) || key == "AXFR" || key == "IXFR"
		})
	}
	top.Networks, top.Types = top.listRows(networks, rowCount), top.listRows(types, rowCount)
	top.Suffixes = top.listRows(selectSuffixes(suffixes, rowCount, minRowShare*top.QueriesPerSecond), rowCount)
	for index := range top.Suffixes {
		top.Suffixes[index].Key = rule.FormatName([]byte(top.Suffixes[index].Key))
	}
	return top
}

func (t *Top) listRows(rates map[string]float64, rowCount int) []TopRow {
	rows := []TopRow{}
	for _, key := range querystats.SortKeys(rates) {
		if share := rates[key] / t.QueriesPerSecond; len(rows) < rowCount && share >= minRowShare {
			rows = append(rows, TopRow{key, rates[key], min(share, 1)})
		}
	}
	return rows
}

// selectSuffixes returns up to rowCount hierarchical heavy hitters: suffixes with their rates, less those of the selected ones below them.
// An attacked name then precedes its zone, which has all of its queries too.
func selectSuffixes(rates map[string]float64, rowCount int, minRate float64) map[string]float64 {
	// The step lets the threshold pass between two suffixes with nearly equal rates.
	const thresholdStep = 1.05
	names := slices.DeleteFunc(querystats.SortKeys(rates), func(name string) bool { return rates[name] < minRate || rates[name] == 0 })
	slices.SortStableFunc(names, func(a, b string) int { return len(b) - len(a) })
	for threshold := minRate; ; threshold *= thresholdStep {
		selected, ratesBelow := map[string]float64{}, map[string]float64{}
		for _, name := range names {
			ownRate := rates[name] - ratesBelow[name]
			if ownRate < threshold {
				continue
			}
			selected[name] = ownRate
			for parent := name; parent[0] != 0; {
				parent = parent[1+parent[0]:]
				ratesBelow[parent] += ownRate
			}
		}
		// If many suffixes have equal rates, the last step would hide them all.
		if len(selected) <= rowCount || countAbove(selected, threshold*thresholdStep) <= rowCount || threshold*thresholdStep <= threshold {
			return selected
		}
	}
}

func countAbove(rates map[string]float64, threshold float64) (count int) {
	for _, rate := range rates {
		if rate >= threshold {
			count++
		}
	}
	return count
}
