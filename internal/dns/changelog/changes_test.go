package changelog

import (
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// makeChangeEvent returns the event for a sign and a key. An update removes (-) or adds (+) one record, and so does a split (~ and >).
func makeChangeEvent(sign, key byte, apex []byte) *journal.Event {
	name := []byte("\x01c\x01b\x01a\x00")
	stripe := zone.Stripe{Name: name[2*('C'-key):], Records: []zone.Record{{Name: name, Type: dns.TypeA, Data: []byte{192, 0, 2, 1}}}}
	event, value := &journal.Event{Key: kv.Key{key}}, testutil.RequireValue(stripe.AppendValue(nil, apex))
	switch sign {
	case '-':
		event.Old, event.Author = value, 1
	case '+':
		event.New, event.Author = value, 1
	case '~':
		stripe.Records, stripe.SplitRecord.Exists = nil, true
		event.Old, event.New = value, testutil.RequireValue(stripe.AppendValue(nil, apex))
	case '>':
		event.New = value
	}
	return event
}

// Each case lists the stored events of one record under the keys A, B and C of nested stripes. Only those of one key are ordered.
func TestOnlyUpdatesAreChangesOfARecord(t *testing.T) {
	served := &catalog.Zone{Layout: zone.Layout{Apex: []byte{0}}}
	for events, expectedSigns := range map[string]string{
		"-A +A": "-+", "+A -A": "+-", "~A >B -B +B": "-+", ">B -B +B ~A": "-+", "-A +B": "-+", "+A ~A >B -B": "+-", "~A >B -B +C": "-+",
		"~A >B": "", "~A >B ~B >C": "", ">B ~B ~A >C": "", ">B ~B >C ~A": "",
	} {
		round := &batch{}
		for event := range strings.FieldsSeq(events) {
			round.Changes = makeChangeEvent(event[0], event[1], served.Layout.Apex).AppendChange(round.Changes)
		}
		for _, order := range []Order{OrderByShard, OrderByName} {
			step, actualSigns := &Step{history: &History{zone: served}, batches: []*batch{round}}, ""
			require.NoError(t, step.VisitChanges(0, order, func(change *Change) error {
				actualSigns += strings.Repeat("-", len(change.Removed)) + strings.Repeat("+", len(change.Added))
				return nil
			}))
			require.Equal(t, expectedSigns, actualSigns, "events %s in order %d", events, order)
		}
	}
}
