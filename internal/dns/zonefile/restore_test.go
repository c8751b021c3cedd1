package zonefile

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Each case is the content of one stripe below the apex. It is within the limits of an update, so it must compile.
func TestStorableStripeCompiles(t *testing.T) {
	const apex = "\x04test\x00"
	tenant := strings.Repeat("t", 63) + ".test."
	longName := strings.Repeat(strings.Repeat("c", 55)+".", 3) + tenant
	for name, test := range map[string]struct {
		recordCount  int
		formatRecord func(index int) string
	}{
		"targets compress only against the parent": {8000, func(index int) string {
			return fmt.Sprintf("%d.*.child.%s PTR %s", index, tenant, tenant)
		}},
		"uncompressed records exceed a bucket": {70000, func(index int) string {
			return fmt.Sprintf("%d.*.%s A 10.0.%d.%d", index/3500, longName, index%3500/256, index%3500%256)
		}},
		"uncompressed records exceed a bucket, and targets compress only against the parent": {78000, func(index int) string {
			if index >= 70000 {
				return fmt.Sprintf("%d.*.child.%s PTR %s", index, tenant, tenant)
			}
			return fmt.Sprintf("%d.*.%s A 10.0.%d.%d", index/3500, longName, index%3500/256, index%3500%256)
		}},
		"signatures of 700 types": {700, func(index int) string {
			return fmt.Sprintf("%s RRSIG TYPE%d 13 2 300 20400101000000 20200101000000 1 test. %s", tenant, 1000+index, strings.Repeat("A", 88))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var text strings.Builder
			for index := range test.recordCount {
				text.WriteString(test.formatRecord(index) + "\n")
			}
			stripeName, err := zone.ParseName(tenant)
			require.NoError(t, err)
			stripe, parser := zone.Stripe{Name: stripeName}, dns.NewZoneParser(strings.NewReader("$TTL 300\n"+text.String()), "", "")
			for rr, isParsed := parser.Next(); isParsed; rr, isParsed = parser.Next() {
				record, err := zone.NewRecord(rr)
				require.NoError(t, err)
				stripe.Records = append(stripe.Records, record)
			}
			require.NoError(t, parser.Err())
			slices.SortFunc(stripe.Records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
			require.NoError(t, zone.CheckRecords(stripe.Records, []byte(apex)))
			_, err = stripe.AppendValue(nil, []byte(apex))
			require.NoError(t, err)

			lines, err := readLines(t, fileHeader+text.String(), Options{IsRestore: true})
			require.NoError(t, err)
			require.Equal(t, test.recordCount+1, len(lines)) //nolint:testifylint // Len would print every line.
		})
	}
}
