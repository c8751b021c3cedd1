//go:build knownbugs

package kernelfilter

import (
	"fmt"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/admission"
)

func TestKnownBugN647RandomLabelsBelowAnExistingNamePass(t *testing.T) {
	const queryCount = 10 * admission.HotSlotCount
	pinToOneProcessor(t)
	// As in a front end, the gate judges the queries that the program passes. The counts leave out the first half.
	countRefusals := func(suffix string) (droppedCount, refusedCount int) {
		f := newFixture(t, packName("victim.example."))
		for index := range queryCount {
			if index == queryCount/2 {
				droppedCount, refusedCount = 0, 0
			}
			f.gate.StartBatch(halfFull, time.Duration(index)*100*time.Microsecond)
			name := packName(fmt.Sprintf("r%d.%s", index, suffix))
			query := admission.Query{Key: f.getKey(name), Client: resolver, Prefix: name[:len(name)-len(f.state.Route(name).Stripe)]}
			if f.runProgram(trafficControlHook, &ebpf.RunOptions{Data: buildFrame(resolver, server, buildQuery(name))}) != admission.Admit {
				droppedCount++
			} else if verdict, _ := f.gate.Admit(&query); verdict != admission.Admit {
				refusedCount++
			}
		}
		return droppedCount, refusedCount
	}
	droppedCount, refusedCount := countRefusals("example.")
	require.Greater(t, droppedCount, refusedCount, "control: drops in the kernel and refusals in the process, for random names of the zone")
	droppedCount, refusedCount = countRefusals("victim.example.")
	require.Greater(t, droppedCount, refusedCount, "N647: the kernel filter leaves most refusals of random labels below an existing name to the process")
}
