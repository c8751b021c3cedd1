//go:build knownbugs

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sampleFlood gives the gate one second of a full queue from one proven network, and returns the socket filter's shift for it.
func sampleFlood(handleQuery func(gate *Gate, query *Query, index int)) (shift int) {
	gate, client := newModel(1).gate, makeAddress(carriers)
	gate.Admit(&Query{Client: client, IsProven: true})
	for batch := range 1000 {
		queue, now := Queue{Fill: 1}, time.Duration(batch)*time.Millisecond
		gate.StartBatch(queue, now)
		for index := range 100 {
			handleQuery(gate, &Query{Client: client}, 100*batch+index)
		}
		gate.UpdateSampling(queue, now)
	}
	shift, _ = gate.GetSampleShift(client)
	return shift
}

func admitExistingName(gate *Gate, query *Query, index int) {
	query.Key = makeKey(1, index)
	gate.Admit(query)
}

func TestKnownBugN646BlockedNetworkPassesTheSocketFilter(t *testing.T) {
	require.Positive(t, sampleFlood(admitExistingName), "control: the sample shift without a rule")
	shift := sampleFlood(func(gate *Gate, query *Query, _ int) { gate.RecordBlocked(query.Client) })
	require.Positive(t, shift, "N646: the socket filter passes every query of a blocked network that overloads the worker")
}

func TestKnownBugN649UnknownNamesPassTheSocketFilter(t *testing.T) {
	require.Positive(t, sampleFlood(admitExistingName), "control: the sample shift for existing names")
	refusedCount := 0
	shift := sampleFlood(func(gate *Gate, query *Query, index int) {
		query.Key = makeKey(absentZone, index)
		if verdict, _ := gate.Admit(query); verdict == UnknownName {
			refusedCount++
		}
	})
	require.Positive(t, shift, "N649: the socket filter passes every query of a network, although the gate has refused %d of its 100000", refusedCount)
}
