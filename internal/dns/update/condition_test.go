package update

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The condition is on a name that the update sets to its present data.
func TestRetryIsNotAppliedIfItsConditionIsOnAnUnchangedName(t *testing.T) { checkRetries(t, "b", "a") }

func TestRetryIsNotAppliedIfItsConditionIsOnANameWithoutChanges(t *testing.T) { checkRetries(t, "b") }

// checkRetries repeats an update of labels that has a condition on the name "a".
func checkRetries(t *testing.T, labels ...string) {
	for _, atFrontEnd := range []bool{false, true} {
		for _, hasCleanup := range []bool{true, false} {
			f := newFixture(t)
			written, _ := f.execute(f.startFrontEnd(), setText("1", "a")...)
			request := Request{
				Update:     parseUpdate(t, setText("1", labels...)...),
				Conditions: []Condition{{Name: []byte(catalogtest.ParseName(t, "a.test.")), Version: written.Version}},
			}
			for _, expected := range []int{dns.RcodeSuccess, dns.RcodeNXRrset} {
				front := f.startFrontEnd()
				if request.Credential = front.credential; atFrontEnd {
					// A comparison of a use count needs the front end.
					request.Conditions = append(request.Conditions[:1], Condition{Name: []byte(catalogtest.ParseName(t, dns.RcodeToString[expected]+".test."))})
				}
				result, cleanup := front.Execute(t.Context(), request)
				require.Equal(t, expected, result.RCode, "atFrontEnd = %t, hasCleanup = %t", atFrontEnd, hasCleanup)
				if hasCleanup && cleanup != nil {
					require.NoError(t, cleanup(t.Context()))
				}
				f.requireRCode(f.startFrontEnd(), dns.RcodeSuccess, setText("2", "b")...)
			}
		}
	}
}

// A condition on the apex survives new serials, and so a higher version alone does not fail it.
func TestRetryIsNotAppliedIfItsConditionIsOnAnUnchangedApex(t *testing.T) {
	checkRetryAtTheApex(t, "add @ 60 NS ns.example.")
	checkRetryAtTheApex(t)
}

func checkRetryAtTheApex(t *testing.T, apexCommands ...string) {
	f := newFixture(t)
	apex, front := []byte(f.apex), f.startFrontEnd()
	key := f.admin.GetState().MakeKey(f.getZone().ID, apex)
	stored, err := ReadStripe(t.Context(), f.store, key)
	require.NoError(t, err)
	records, err := zone.ListRecords(stored.Value, apex)
	require.NoError(t, err)
	raised, err := zone.ReplaceSerial(stored.Value, stored.Version, apex, []zone.Record{*zone.FindSOA(records)})
	require.NoError(t, err)
	f.store.Write(t.Context(), kv.Write{
		Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, ExpectedVersion: stored.Version, Data: raised,
	})
	conditions := []Condition{{Name: apex, Version: MakeVersion(f.admin.GetState(), f.getZone(), &f.getZone().Layout, apex, stored.Version)}}
	send := func(text string) int {
		defer front.WaitForCleanups()
		update := parseUpdate(t, append(setText(text, "b"), apexCommands...)...)
		return front.Apply(t.Context(), Request{Update: update, Credential: front.credential, Conditions: conditions}).RCode
	}
	require.Equal(t, dns.RcodeSuccess, send("0"), "an update without a change")
	require.Equal(t, dns.RcodeSuccess, send("1"))
	f.requireRCode(front, dns.RcodeSuccess, setText("2", "b")...)
	require.Equal(t, dns.RcodeNXRrset, send("1"))
}
