package quorumread

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func splitTestValue(id RequestID, version kv.Index) (parts []Response) {
	response := Response{ID: id}
	response.Record = kv.Record{Kind: kv.Full, Version: version, Data: makeTestValue(version)}
	SplitResponse(&response, len(response.Data)/3+1, func(part *Response) { parts = append(parts, *part) })
	return parts
}

// Indexes 0 to 2 are the parts of version 5, and 3 to 5 those of version 6. Complete verifies the value.
func TestRelayedValueNeedsAllPartsOfOneVersion(t *testing.T) {
	for _, test := range []struct {
		order           []int
		expectedVersion kv.Index
	}{
		{[]int{0, 1, 2}, 5}, {[]int{0, 1, 1, 2}, 5}, {[]int{0, 1, 3, 4, 5}, 6}, {[]int{1, 0, 2}, 5}, {[]int{2, 1, 0}, 5}, {[]int{5, 0, 3, 1, 4}, 6},
		{[]int{0, 2}, 0}, {[]int{1, 2}, 0}, {[]int{2, 2, 0}, 0}, {[]int{0, 1, 5}, 0}, {[]int{0, 4, 2}, 0},
	} {
		n := newTestNetwork(t, 5)
		n.reader.SetRelayPolicy(RelayPolicy{IsEnabled: true})
		token := n.startLookup(scenarioKey)
		n.reader.Flush(n.now)
		id := n.deliveries[0].response.ID
		parts := append(splitTestValue(id, 5), splitTestValue(id, 6)...)
		for _, index := range test.order {
			n.reader.HandleResponse(n.now, 1, &parts[index])
		}
		require.Equal(t, test.expectedVersion != 0, n.lookups[token].isDone, "%+v", test)
		require.Equal(t, test.expectedVersion, n.lookups[token].Version, "%+v", test)
	}
}
