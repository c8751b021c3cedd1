package changelog

import (
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// A renewal precedes a new serial in the journal, but sealAhead gives the history the opposite order. Each of the two events
// repeats a signature of the other, because the signatures of a name are stored as one RRset.
func TestViewUndoesARenewalThatFollowsAnEarlySeal(t *testing.T) {
	served := &catalog.Zone{Layout: zone.Layout{Apex: []byte("\x04test\x00")}}
	makeApex := func(serial, nameServerSignature string) (records []zone.Record, value []byte) {
		const fields = " 13 1 60 20400101000000 20200101000000 1 test. AAA"
		for _, text := range []string{"SOA ns. admin. " + serial + " 1 1 1 1", "RRSIG SOA" + fields + serial, "RRSIG NS" + fields + nameServerSignature} {
			parsed, err := dns.NewRR("test. 60 " + text)
			require.NoError(t, err)
			record, err := zone.NewRecord(parsed)
			require.NoError(t, err)
			records = append(records, record)
		}
		slices.SortFunc(records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
		value, err := (&zone.Stripe{Name: served.Layout.Apex, Records: records}).AppendValue(nil, served.Layout.Apex)
		require.NoError(t, err)
		return records, value
	}
	firstSerial, first := makeApex("1", "A")
	_, renewed := makeApex("1", "B")
	present, last := makeApex("2", "B")
	secondSerial, _ := makeApex("2", "A")
	history := []journal.Event{{Old: renewed, New: last}, {Old: first, New: renewed}}
	for sealedCount, expected := range [][]zone.Record{firstSerial, secondSerial} {
		view := &View{changed: map[kv.Key]*changedStripe{}}
		require.NoError(t, visitEvents(history[sealedCount:], served, view.addChange))
		require.Equal(t, expected, view.Undo(kv.Key{}, present), "serial %d", sealedCount+1)
	}
}
