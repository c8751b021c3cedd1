package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullWindowRefusesTheBusiestNetworksFirst(t *testing.T) {
	gate := newModel(1).gate
	gate.StartBatch(Queue{Fill: 1}, 0)
	countAdmitted := func(query Query, expectedRefusal Verdict) (count int) {
		for index := range 100 {
			query.Key = makeKey(1, index)
			if verdict, _ := gate.Admit(&query); verdict != Admit {
				require.Equal(t, expectedRefusal, verdict)
				return count
			}
			count++
		}
		return count
	}
	for network, test := range []struct {
		windowFill    float64
		expectedCount int
	}{{1, MinQuota}, {1.25, MinQuota / 2}, {1.49, 1}, {maxWindowFill, 0}} {
		query := Query{Client: makeAddress(resolvers + network), IsProven: true, WindowFill: test.windowFill}
		require.Equal(t, test.expectedCount, countAdmitted(query, OverShare), "admitted queries at window fill %v", test.windowFill)
	}
	require.Zero(t, countAdmitted(Query{Client: makeAddress(forged), WindowFill: 1}, UnknownSource))
	require.Zero(t, countAdmitted(Query{Client: makeAddress(forged), IsExempt: true, WindowFill: 1}, OverLimit))
	require.Equal(t, 100, countAdmitted(Query{Client: makeAddress(carriers), IsProven: true, IsStream: true, WindowFill: 1.25}, OverLimit))
}

func TestDiscountHidesOnlyTheAllowedDelay(t *testing.T) {
	const allowance = 300 * time.Millisecond
	require.Equal(t, Queue{}, Queue{}.Discount(allowance))
	require.Equal(t, Queue{Delay: allowance, Fill: 0.5}, Queue{Delay: allowance, Fill: 0.5}.Discount(0))
	require.Equal(t, Queue{Delay: allowance, Fill: 0.25}, Queue{Delay: 2 * allowance, Fill: 0.5}.Discount(allowance))
	require.Equal(t, Queue{Delay: 1, Fill: 0.8}, Queue{Delay: allowance / 2, Fill: 0.8}.Discount(allowance))
}
