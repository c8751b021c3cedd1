package changelog

import (
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Each case lists the removals and additions of one record under the keys A, B and C. Only those of one key are ordered.
// The sign ~ is a removal by the split of that key.
func TestOnlyUpdatesCancelARecord(t *testing.T) {
	record := zone.Record{Name: []byte("\x04shop\x00"), Type: dns.TypeA, Data: []byte{192, 0, 2, 1}}
	splitValue, err := (&zone.Stripe{Name: record.Name, SplitRecord: zone.SplitRecord{Exists: true}}).AppendValue(nil, []byte{0})
	require.NoError(t, err)
	for changes, isCanceled := range map[string]bool{
		"-A +A": true, "+A -A": true, "~A +B -B +B": true, "+B -B +B ~A": true, "-A +B": true, "+A ~A +B -B": true, "~A +B -B +C": true,
		"~A +B": false, "~A +B ~B +C": false, "+B ~B ~A +C": false, "+B ~B +C ~A": false,
	} {
		delta, err := sumChanges(func(visit recordVisitor) error {
			for change := range strings.FieldsSeq(changes) {
				event := &journal.Event{Key: kv.Key{change[1]}}
				if change[0] == '~' {
					event.New = splitValue
				}
				visit(event, &record, map[byte]int{'-': -1, '~': -1, '+': 1}[change[0]])
			}
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, isCanceled, len(delta.Canceled) == 1, changes)
	}
}
