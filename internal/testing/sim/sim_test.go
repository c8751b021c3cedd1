package sim

import (
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/testing/sim/fault"
)

// quickSeedCount covers 534 seeds without cells, 200 with cells, and 66 with cells that have leases.
const quickSeedCount = 800

// requiredEvents lists what the quick seeds must reach, besides every kind of fault.
var requiredEvents = []string{
	"log truncations", "catch-ups", "catch-up pages before the last", "rebuilt pages", "scrubbed pages", "repaired records",
	"evacuations", "removed learners", "new epochs", "elections", "leadership transfers", "stale disks detected", "two lost disks in one group",
	"returns of a former quorum", "restored former members", "stalls in an evacuation storm",
	"crashes between batch and marker", "dropped unsynced batches", "writes with an unknown outcome",
	"write-backs", "repeated reads", "shared reads", "parity decodes", "corruptions found by reads", "reads and writes with an old map",
	"relayed reads", "combined reads", "further combiners", "parts of relayed values", "reads passed on by a combiner",
	"hints", "stable values", "stable absences", "notices of a cut-off relay",
	"pinned scans", "committed transactions", "completed zone change", "completed export", "transaction records in exports",
	"sealed serials", "full transfers", "transferred deltas",
	"probes with 2 domains down", "quiescent clusters", "durability checks",
	"reads in a cell", "reads of pending keys", "filled values", "verified fills", "publications checked in cells", "reads in a cell while the core is paused",
	"recoveries with cells", "lost cells", "probes during a path fault", "ended revocations", "returns of revoked groups", "retired witness sets", "leases without the core",
	"frozen clocks", "fast clocks", "restarts of witnesses",
	move, drain, replacement, reinstallation, "faults during an operation",
}

func TestQuickSeeds(t *testing.T) {
	totals := map[string]uint64{}
	RunSeeds(t.Context(), 1, quickSeedCount, 1, runtime.GOMAXPROCS(0), func(seed uint64, result Result) {
		if result.Err != nil {
			t.Errorf("seed %d: %v\nreplay: go run ./cmd/simulate --seed %d --trace", seed, result.Err, seed)
		}
		for name, count := range result.Counts {
			totals[name] += count
		}
	})
	for _, name := range slices.Concat(requiredEvents, fault.ListNames()) {
		if totals[name] == 0 {
			t.Errorf("count of %q = 0 in %d seeds, expected at least 1", name, quickSeedCount)
		}
	}
}

func TestSameSeedGivesSameRun(t *testing.T) {
	seeds := map[uint64]uint64{}
	for seed := range uint64(25) {
		plain, traced := Run(seed, nil), Run(seed, io.Discard)
		if plain.Digest != traced.Digest || !maps.Equal(plain.Counts, traced.Counts) {
			t.Errorf("seed %d: digest %x with a trace, expected %x and equal counts", seed, traced.Digest, plain.Digest)
		}
		if other, found := seeds[plain.Digest]; found {
			t.Errorf("seeds %d and %d have the same digest %x", other, seed, plain.Digest)
		}
		seeds[plain.Digest] = seed
	}
}

func TestSameSeedGivesSameTrace(t *testing.T) {
	for seed := range uint64(5) {
		var first, second strings.Builder
		Run(seed, &first)
		Run(seed, &second)
		if first.Len() == 0 || first.String() != second.String() {
			t.Errorf("seed %d: traces have the hashes %x and %x, expected equal non-empty traces", seed, xxhash.Sum64String(first.String()), xxhash.Sum64String(second.String()))
		}
	}
}

// In this seed, a joining server is asked for a trial before it knows every voter.
func TestTrialIsSentOnlyToKnownVoters(t *testing.T) {
	if err := Run(80233, nil).Err; err != nil {
		t.Fatal(err)
	}
}
