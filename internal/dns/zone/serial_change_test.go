package zone_test

import (
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// The sequencer's delta removes the signatures that it has read, so the leader must not replace others.
func TestSerialChangeRequiresTheSignaturesOfTheSOARecord(t *testing.T) {
	apex := []byte("\x04test\x00")
	makeApex := func(serial, soaSignature, nameServerSignature string) (records []zone.Record, value []byte) {
		const fields = " 13 1 60 20400101000000 20200101000000 1 test. AAA"
		for _, text := range []string{"SOA ns. admin. " + serial + " 1 1 1 1", "RRSIG SOA" + fields + soaSignature, "RRSIG NS" + fields + nameServerSignature} {
			parsed, err := dns.NewRR("test. 60 " + text)
			require.NoError(t, err)
			record, err := zone.NewRecord(parsed)
			require.NoError(t, err)
			records = append(records, record)
		}
		sorted := slices.SortedFunc(slices.Values(records), func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
		value, err := (&zone.Stripe{Name: apex, Records: sorted}).AppendValue(nil, apex)
		require.NoError(t, err)
		return records[:2], value
	}
	expected, _ := makeApex("1", "A", "A")
	next, _ := makeApex("2", "C", "A")
	operation := zone.EncodeSerialChange(expected, next, false)
	_, withRenewedNameServers := makeApex("1", "A", "B")
	require.NotNil(t, zone.EvaluateSerialChange(withRenewedNameServers, 1, operation))
	_, withRenewedSOA := makeApex("1", "B", "A")
	require.Nil(t, zone.EvaluateSerialChange(withRenewedSOA, 1, operation))
}
