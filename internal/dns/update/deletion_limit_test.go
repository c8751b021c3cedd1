package update

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func (f *fixture) setDeletionLimit(count uint32) {
	f.requireSuccess(f.admin.SetDeletionLimit(f.Context(), access.TSIGKey, "admin.", access.DeletionLimit{Count: count, Period: time.Hour}))
}

func (f *fixture) readUsedDeletions() int {
	state := f.admin.GetState()
	usage, err := deletionlimit.ReadUsage(f.Context(), f.store, state, state.FindCredential(access.TSIGKey, "admin."), f.getTime())
	f.requireSuccess(err)
	return int(usage.UsedCount)
}

func TestWhatCountsAsADeletion(t *testing.T) {
	for _, test := range []struct {
		expected int
		commands []string
	}{
		{1, []string{"delete d", "delete ns.d"}},
		{2, []string{"delete a TXT", "delete b"}},
		{1, []string{"delete d NS ns.d.test."}},
		{1, []string{"delete d NS", "add d 60 A 192.0.2.9"}},
		{1, []string{"delete d NS", "add d 60 NS x.example.", "delete d NS X.example."}},
		{1, []string{"add d 60 NS x.example.", "delete d"}},
		{1, []string{"delete d NS", "add d 60 CNAME x.example.", "add d 60 NS x.example.", "delete d CNAME"}},
		{1, []string{"delete d NS", "add d 60 DNAME x.example.", "add d 60 NS x.example.", "delete d DNAME"}},
		{1, []string{"delete a TXT", "add a 60 CNAME x.example.", `add a 60 TXT "ignored"`}},
		{0, []string{"delete d NS", "delete d DS", "add d 60 NS x.example."}},
		{0, []string{"add d 60 NS x.example.", "delete d NS ns.d.test."}},
		{0, []string{"delete d", "add d 60 NS x.example."}},
		{0, []string{"delete absent", "delete a A"}},
		{0, []string{"nxdomain a", "delete b"}},
	} {
		f := newFixture(t)
		front := f.startFrontEnd()
		f.requireRCode(front, dns.RcodeSuccess, "add d 60 NS ns.d.test.", "add d 60 NS ns.example.", "add ns.d 60 A 192.0.2.1")
		f.setDeletionLimit(10)
		result, _ := f.execute(front, test.commands...)
		require.NotEqual(t, dns.RcodeServerFailure, result.RCode)
		require.Equal(t, test.expected, f.readUsedDeletions(), "%q", test.commands)
	}
}

func TestNewDelegationCountsTheNamesThatItHides(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	f.requireRCode(front, dns.RcodeSuccess, "add a.co 60 NS ns.a.co.test.", "add ns.a.co 60 A 192.0.2.1", "add b.co 60 NS ns.example.",
		"add c.co 60 A 192.0.2.1", "add ns.held 60 A 192.0.2.1")
	f.setDeletionLimit(2)
	f.requireRCode(front, dns.RcodeRefused, "nxdomain co", "add co 60 NS b.co.test.")
	f.requireRCode(front, dns.RcodeSuccess, "add held 60 NS NS.held.test.", "add new.co 60 NS ns.example.", "add a.co 60 NS ns.example.")
	require.Zero(t, f.readUsedDeletions())
	f.setDeletionLimit(4)
	f.requireRCode(front, dns.RcodeSuccess, "add co 60 NS ns.example.")
	require.Equal(t, 4, f.readUsedDeletions())
}

func TestLimitedCredentialDelegatesNoSplitPointWithChildren(t *testing.T) {
	f := newFixture(t)
	front, _ := f.splitSubtree()
	f.setDeletionLimit(1000)
	f.requireRCode(front, dns.RcodeRefused, "add sub 60 NS ns.example.")
	f.requireRCode(f.startFrontEnd(), dns.RcodeRefused, "add sub 60 NS ns.example.")
}

// A name with few children is not split, so its stripe holds several registered names (N420).
func TestDeletionsInOneStripeCountSeparately(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	f.requireRCode(front, dns.RcodeSuccess, "add a.co 60 NS ns.a.co.test.", "add ns.a.co 60 A 192.0.2.1", "add b.co 60 NS ns.example.",
		"add c.co 60 A 192.0.2.1", "add c.co 60 AAAA 2001:db8::1", "add d.co 60 A 192.0.2.1")
	deleteAll := []string{"delete a.co NS", "delete ns.a.co A", "delete b.co NS", "delete c.co", "delete d.co A"}
	f.setDeletionLimit(3)
	f.requireRCode(front, dns.RcodeRefused, deleteAll...)
	f.setDeletionLimit(4)
	f.requireRCode(front, dns.RcodeSuccess, deleteAll...)
	require.Equal(t, 4, f.readUsedDeletions())
}

func TestDeletionLimitHoldsAcrossFrontEnds(t *testing.T) {
	const frontEndCount, namesPerFrontEnd, limit = 4, 20, 25
	f := newFixture(t)
	var fronts []*frontEnd
	for number := range frontEndCount {
		fronts = append(fronts, f.startFrontEnd()) // Its catalog precedes the limit.
		for index := range namesPerFrontEnd {
			f.requireRCode(fronts[number], dns.RcodeSuccess, fmt.Sprintf("add n%d-%d 60 NS ns.example.", number, index))
		}
	}
	f.setDeletionLimit(limit)
	deleteAll := func() int {
		var deletedCount atomic.Int64
		var clients sync.WaitGroup
		for number, front := range fronts {
			clients.Go(func() {
				for index := range namesPerFrontEnd {
					if result, _ := f.execute(front, fmt.Sprintf("delete n%d-%d NS", number, index)); result.RCode == dns.RcodeSuccess {
						deletedCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
		return int(deletedCount.Load())
	}
	require.Equal(t, limit, deleteAll())
	result, _ := f.execute(fronts[0], append(setText("1", "b"), "delete a")...)
	require.Equal(t, dns.RcodeRefused, result.RCode)
	require.Contains(t, result.Reason, `TSIG key "admin.": the limit on deletions is reached: the update has 1, and 25 of 25 in 1h0m0s are used`)
	f.requireText("0", "a", "b")
	f.requireRCode(fronts[1], dns.RcodeSuccess, setText("1", "a", "b")...)

	f.advanceClock(59 * time.Minute)
	require.Equal(t, limit, deleteAll())
	f.advanceClock(2 * time.Minute)
	require.Equal(t, 2*limit, deleteAll())
	f.setDeletionLimit(limit + 5)
	require.Equal(t, 2*limit+5, deleteAll())
}

func TestDeletionWithUnknownOutcomeStaysCounted(t *testing.T) {
	f := newFixture(t)
	f.setDeletionLimit(1)
	front := f.startFrontEnd()
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Key.Zone() == kv.CredentialZone {
			return kvtest.NoFault
		}
		return kvtest.LoseResponse
	}
	f.requireRCode(front, dns.RcodeServerFailure, "delete a")
	f.requireRCode(f.startFrontEnd(), dns.RcodeRefused, "delete b")
}

func TestJointTransactionHasOneCredential(t *testing.T) {
	runJointTest(t, "two keys", func(f *fixture, front *frontEnd) {
		f.requireSuccess(front.catalog.CreateCredential(f.Context(), access.NewTSIGKey("other.", access.Scope{})))
		requests := []Request{f.makeMessage(front, 1), f.makeMessage(front, 2), f.makeMessage(front, 3)}
		requests[2].Credential = front.catalog.GetState().FindCredential(access.TSIGKey, "other.")
		require.Equal(f, make([]int, 3), f.applyQueued(front, nil, requests...))
		require.Zero(f, front.Counters.JoinedUpdates.Load())
		f.requireText("3", "a", "b")
	})
}
