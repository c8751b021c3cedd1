package changelog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// The delta has 10 MiB. It adds, replaces and removes records, and changes others back to their old text.
func TestLargeDeltaIsTransferredInPieces(t *testing.T) {
	const nameCount = 400
	makeText := func(name, version int) string {
		return strings.TrimSpace(strings.Repeat(fmt.Sprintf("%0125d%0125d ", name, version), 40))
	}
	c := changelogtest.NewCluster(t)
	for index := range nameCount * 3 / 4 {
		c.SetText(makeText(index, 0), fmt.Sprint("n", index))()
	}
	c.RunRounds(3)
	serial := readSerial(t, c)
	for index := range nameCount {
		label := fmt.Sprint("n", index)
		switch c.SetText(makeText(index, 1), label)(); index % 3 {
		case 0:
			c.SetText(makeText(index, 0), label)()
		case 1:
			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("delete "+label+" TXT")).Err)
		}
	}
	c.RunRounds(3)

	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
	require.NoError(t, err)
	require.Len(t, deltas, 1)
	// Each SOA record of the response starts a list.
	var lists [][]zone.Record
	require.NoError(t, c.TransferChanges(t.Context(), c.Zone, serial, func(records []zone.Record) error {
		require.Less(t, len(records), nameCount/10)
		for _, record := range records {
			if record.Type == dns.TypeSOA {
				lists = append(lists, nil)
			}
			lists[len(lists)-1] = append(lists[len(lists)-1], record)
		}
		return nil
	}))
	expected := [][]zone.Record{deltas[0].Added[:1], deltas[0].Removed, deltas[0].Added, deltas[0].Added[:1]}
	for _, list := range slices.Concat(expected, lists) {
		slices.SortFunc(list[1:], func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
	}
	require.Len(t, deltas[0].Removed, 1+nameCount/2)
	require.Equal(t, expected, lists)
}
