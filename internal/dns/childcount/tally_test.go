package childcount_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// A name has a version only if it has a stripe.
func TestImportStoresAStripeForASplitPointWithoutRecords(t *testing.T) {
	apex, splitPoint, child := []byte("\x04test\x00"), []byte("\x02co\x04test\x00"), []byte("\x01a\x02co\x04test\x00")
	state, values := catalogtest.NewGenesis(t, 5), map[kv.Key][]byte{}
	layout := &zone.Layout{Apex: apex, SplitPoints: map[string]bool{string(splitPoint): false}, HasCounters: true}
	tally := childcount.Zone{State: state, ID: 100, Layout: layout}.NewTally()
	value, err := (&zone.Stripe{Name: child, Records: []zone.Record{{Name: child, Type: 1, Data: []byte{192, 0, 2, 1}}}}).AppendValue(nil, apex)
	require.NoError(t, err)
	require.False(t, tally.AddValue(child, value))
	require.NoError(t, tally.Finish(func(key kv.Key, value []byte) { values[key] = value }))

	stored := values[state.MakeKey(100, splitPoint)]
	require.True(t, zone.IsStripe(stored))
	require.True(t, zone.Exists(stored, true, false))
}
