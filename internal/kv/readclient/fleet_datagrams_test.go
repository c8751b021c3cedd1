//go:build !race

package readclient

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkRegistryDatagrams reports the datagrams of a registry lookup relative to a plain one, for the designs of journal/proof-pages.md.
func BenchmarkRegistryDatagrams(b *testing.B) {
	designs := []struct {
		name           string
		pageHitShare   float64
		hasLocalPages  bool
		knownHintCount int
	}{
		{name: "pages=0.9"},
		{name: "pages=0.54", pageHitShare: 0.4},
		{name: "pages=0.45", pageHitShare: 0.5},
		{name: "pages=0.27", pageHitShare: 0.7},
		{name: "pages=0", pageHitShare: 1},
		{name: "pages=0.45,cached-hints", pageHitShare: 0.5, knownHintCount: 30_000},
		{name: "pages=0.27,cached-hints", pageHitShare: 0.7, knownHintCount: 30_000},
		{name: "pages=0.9,local", hasLocalPages: true},
	}
	countDatagrams := func(f *modelFleet, absentShare float64) float64 {
		drawExisting := makeZipfDraw()
		f.lookupRate, f.drawName = len(f.servers)*2_000_000/600, func(random *rand.Rand) int {
			if random.Float64() < absentShare {
				return 3*modelNameCount + random.IntN(modelNameCount)
			}
			return drawExisting(random)
		}
		f.runFor(time.Second / 2)
		return f.runFor(time.Second / 2).datagramsPerLookup
	}
	for _, serverCount := range []int{40, 120, 600} {
		plainCount := countDatagrams(newModelFleet(serverCount), 0.1)
		for _, design := range designs {
			b.Run(fmt.Sprintf("servers=%d,%s", serverCount, design.name), func(b *testing.B) {
				for b.Loop() {
					f := newModelFleet(serverCount)
					f.isRegistry, f.pageHitShare, f.hasLocalPages, f.knownHintCount = true, design.pageHitShare, design.hasLocalPages, design.knownHintCount
					b.ReportMetric(countDatagrams(f, 0.3)/plainCount, "times-plain")
					b.ReportMetric(plainCount, "plain-datagrams")
				}
			})
		}
	}
}
