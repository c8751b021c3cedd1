package update

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// sendMessage sets the text of the label a by a signed message, whose fingerprint is that text.
func (f *fixture) sendMessage(front *frontEnd, text string, expiry int64) Result {
	idempotencyKey := kv.IdempotencyKey{Fingerprint: uint64(text[0]), Expiry: expiry, ReceivedAt: f.getTime().Unix()}
	f.advanceClock(minRetransmissionSeconds * time.Second)
	result, _ := front.Execute(f.Context(), Request{Update: parseUpdate(f, setText(text, "a")...), Credential: front.credential, IdempotencyKey: idempotencyKey})
	return result
}

func TestOnlyOldMessagesAskTheFormerImport(t *testing.T) {
	f := newFixture(t)
	expiry := f.getTime().Unix() + 300
	require.NoError(t, f.sendMessage(f.startFrontEnd(), "1", expiry).Err)
	f.importZone()
	front, checkCount := f.startFrontEnd(), 0
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.IdempotencyKey.IsCheck {
			checkCount++
		}
		return kvtest.NoFault
	}
	require.Equal(t, dns.RcodeSuccess, f.sendMessage(front, "1", expiry).RCode)
	f.requireText("0", "a")
	require.NoError(t, f.sendMessage(front, "2", expiry+1).Err)
	f.requireText("2", "a")
	require.Equal(t, 1, checkCount)

	f.advanceClock(time.Hour)
	f.importZone()
	require.Empty(t, f.admin.GetState().Receipts.RetiredZones)
}

// renewDuringSleeps plays the renewals of a running import, and calls onSleep with the time that front has slept.
func (f *fixture) renewDuringSleeps(front *frontEnd, staged *catalog.StagedZone, onSleep func(total time.Duration)) {
	var total time.Duration
	front.view.SleepHook = func(duration time.Duration) {
		f.advanceClock(duration)
		total += duration
		f.requireSuccess(staged.Renew(f.Context()))
		onSleep(total)
	}
}

func TestCopyIsNotRefusedByAFrozenZone(t *testing.T) {
	f := newFixture(t)
	front, expiry := f.startFrontEnd(), f.getTime().Unix()+300
	require.NoError(t, f.sendMessage(front, "1", expiry).Err)
	staged, err := f.admin.StageZone(t.Context(), f.apex, true)
	require.NoError(t, err)
	require.NoError(t, staged.Freeze(t.Context()))
	f.renewDuringSleeps(front, staged, func(time.Duration) {})
	require.Equal(t, dns.RcodeRefused, f.sendMessage(front, "2", expiry).RCode)
	require.Equal(t, dns.RcodeSuccess, f.sendMessage(front, "1", expiry).RCode)
}

func TestUpdateWaitsForTheEndOfARebuild(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	staged, err := f.admin.StageCopy(t.Context(), f.apex)
	require.NoError(t, err)
	require.NoError(t, staged.FreezeOriginal(t.Context(), f.getZone().ID))
	hasEnded := false
	f.renewDuringSleeps(front, staged, func(total time.Duration) {
		if hasEnded = total > 1900*time.Millisecond; hasEnded {
			f.requireSuccess(staged.Abort(t.Context()))
		}
	})
	f.requireRCode(front, dns.RcodeSuccess, setText("1", "a")...)
	require.True(t, hasEnded, "the update did not wait")
}

func TestUpdateEndsALongFreezeAndIsNotLost(t *testing.T) {
	f := newFixture(t)
	front, original := f.startFrontEnd(), *f.getZone()
	staged, err := f.admin.StageCopy(t.Context(), f.apex)
	require.NoError(t, err)
	require.NoError(t, staged.FreezeOriginal(t.Context(), original.ID))
	var waited time.Duration
	f.renewDuringSleeps(front, staged, func(total time.Duration) { waited = total })
	f.requireRCode(front, dns.RcodeSuccess, setText("1", "a")...)
	require.InDelta(t, 2, waited.Seconds(), 0.1)

	require.Error(t, staged.Commit(t.Context(), original.Layout, original.SOA), "the copy lacks the update")
	require.True(t, staged.IsUnfrozen())
	require.Equal(t, original.ID, f.getZone().ID)
	f.requireText("1", "a")
	require.NoError(t, staged.FreezeOriginal(t.Context(), original.ID))
	require.NoError(t, staged.Commit(t.Context(), original.Layout, original.SOA))
}

// A prerequisite on the SOA record becomes conditions on versions, which a concurrent copy of the message can outdate.
func TestCopyIsNotRefusedByItsOwnChange(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	request := Request{Update: parseUpdate(t, setText("1", "a", "b")...), Credential: front.credential, NeedsStableVersions: true}
	written, _ := front.Execute(t.Context(), request)
	request.Update = parseUpdate(t, setText("2", "a", "b")...)
	request.Conditions = []Condition{{Name: written.Versions[0].Stripe, Version: written.Versions[0].Version}}
	send := func(fingerprint uint64) int {
		request.IdempotencyKey = kv.IdempotencyKey{Fingerprint: fingerprint, Expiry: 3900, ReceivedAt: f.getTime().Unix()}
		f.advanceClock(minRetransmissionSeconds * time.Second)
		result, _ := front.Execute(t.Context(), request)
		return result.RCode
	}
	require.Equal(t, []int{dns.RcodeSuccess, dns.RcodeSuccess, dns.RcodeNXRrset}, []int{send(1), send(1), send(2)})
	// The front end itself refuses a version of another catalog.
	request.Conditions[0].Version.Catalog++
	require.Equal(t, []int{dns.RcodeSuccess, dns.RcodeNXRrset}, []int{send(1), send(3)})
}

// newMessage returns a function that sends a copy of one signed message to a front end, and returns the RCODE.
func (f *fixture) newMessage(commands ...string) func(*frontEnd) int {
	idempotencyKey := kv.IdempotencyKey{Fingerprint: uint64(f.getTime().UnixNano()), Expiry: f.getTime().Unix() + 300}
	return func(front *frontEnd) int {
		f.advanceClock(minRetransmissionSeconds * time.Second)
		idempotencyKey.ReceivedAt = f.getTime().Unix()
		result, cleanup := front.Execute(f.Context(), Request{Update: parseUpdate(f, commands...), Credential: front.credential, IdempotencyKey: idempotencyKey})
		if cleanup != nil {
			f.requireSuccess(cleanup(f.Context()))
		}
		return result.RCode
	}
}

// splitSubtree makes "sub" a split point. It returns a front end that knows the split record, and a label below it in another shard.
func (f *fixture) splitSubtree() (informed *frontEnd, label string) {
	f.fillSubtree()
	informed = f.startFrontEnd()
	f.requireRCode(informed, dns.RcodeSuccess, setText("0", "last.sub")...)
	require.True(f, f.isSplit())
	for index, shardCount := 0, f.store.GetShardCount(); ; index++ {
		if label = fmt.Sprintf("new%d.sub", index); f.makeKey(label).Shard(shardCount) != f.makeKey("sub").Shard(shardCount) {
			return informed, label
		}
	}
}

func TestCopiesAgreeWhetherOrNotTheFrontEndKnowsASplit(t *testing.T) {
	f := newFixture(t)
	informed, label := f.splitSubtree()
	applied := f.newMessage("yxdomain a", "add "+label+` 60 TXT "1"`, "delete a")
	require.Equal(t, dns.RcodeSuccess, applied(informed))
	require.Equal(t, dns.RcodeSuccess, applied(f.startFrontEnd()))

	rejected := f.newMessage("yxdomain a", "add "+label+` 60 TXT "2"`, "delete a")
	require.Equal(t, dns.RcodeNameError, rejected(f.startFrontEnd()))
	f.requireRCode(informed, dns.RcodeSuccess, setText("3", "a")...)
	require.Equal(t, dns.RcodeNameError, rejected(informed))
	f.requireText("3", "a")
}

func TestUpdateThatAFrozenZoneRefusedIsNeverApplied(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		f := newFixture(t)
		informed, label := f.splitSubtree()
		staged, err := f.admin.StageZone(t.Context(), f.apex, true)
		require.NoError(t, err)
		require.NoError(t, staged.Freeze(t.Context()))
		front, send := f.startFrontEnd(), f.newMessage(setText("1", label, "a")...)
		f.renewDuringSleeps(front, staged, func(time.Duration) {})
		require.Equal(t, dns.RcodeRefused, send(front))
		if require.NoError(t, staged.Abort(t.Context())); isReplaced {
			f.importZone()
		}
		require.Equal(t, dns.RcodeRefused, send(informed), "isReplaced %t", isReplaced)
		f.requireText("0", "a")
	}
}

func TestRefusalWithoutAReceiptIsAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	staged, err := f.admin.StageZone(t.Context(), f.apex, true)
	require.NoError(t, err)
	require.NoError(t, staged.Freeze(t.Context()))
	front := f.startFrontEnd()
	f.renewDuringSleeps(front, staged, func(time.Duration) {})
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.IdempotencyKey.Expiry != 0 && !write.IdempotencyKey.IsCheck {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	require.Equal(t, dns.RcodeServerFailure, f.newMessage(setText("1", "a")...)(front))
}

func TestUpdateOfAZoneThatWasNotServedIsNeverApplied(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.admin.DeleteZone(t.Context(), f.apex))
	send := f.newMessage(setText("1", "a")...)
	require.Equal(t, dns.RcodeNotAuth, send(f.startFrontEnd()))
	f.importZone()
	require.Equal(t, dns.RcodeNotAuth, send(f.startFrontEnd()))
	f.requireText("0", "a")
	require.Equal(t, dns.RcodeSuccess, f.newMessage(setText("2", "a")...)(f.startFrontEnd()))
}

// The zone is created, and a copy is applied, between the first copy's refusal and its receipt.
func TestRefusalOfAZoneThatIsCreatedMeanwhileFindsTheAppliedCopy(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.admin.DeleteZone(t.Context(), f.apex))
	front, send := f.startFrontEnd(), f.newMessage(setText("1", "a")...)
	runBeforeWrite(front, 1, func() {
		f.importZone()
		require.Equal(t, dns.RcodeSuccess, send(f.startFrontEnd()))
	})
	require.NotEqual(t, dns.RcodeNotAuth, send(front))
	require.Equal(t, dns.RcodeSuccess, send(f.startFrontEnd()))
	f.requireText("1", "a")
}

// Two clients with one key have signed the same bytes. Only one of them may take the change for its own.
func TestEqualConditionalUpdatesAreNotBothAcknowledged(t *testing.T) {
	for _, labels := range [][]string{{"a"}, {"a", "b"}, {"b", "a"}} {
		f := newFixture(t)
		send := func(fingerprint uint64, age int64, commands ...string) int {
			front, idempotencyKey := f.startFrontEnd(), kv.IdempotencyKey{Fingerprint: fingerprint, Expiry: 3900, ReceivedAt: 3600 + age}
			defer front.WaitForCleanups()
			return front.Apply(t.Context(), Request{Update: parseUpdate(t, commands...), Credential: front.credential, IdempotencyKey: idempotencyKey}).RCode
		}
		increment := append([]string{`yxrrset a TXT "0"`}, setText("1", labels...)...)
		require.Equal(t, dns.RcodeSuccess, send(1, 0, increment...))
		require.Equal(t, dns.RcodeServerFailure, send(1, 0, increment...), "labels %v", labels)
		require.Equal(t, dns.RcodeSuccess, send(1, minRetransmissionSeconds, increment...))

		// This copy would succeed and change nothing as a new update too.
		replacement := append([]string{"yxrrset a TXT"}, setText("2", labels...)...)
		require.Equal(t, []int{dns.RcodeSuccess, dns.RcodeSuccess}, []int{send(2, 0, replacement...), send(2, 0, replacement...)})
	}
}

// A cell repeats an update whose server has paused before it responded. An equal update of another client has another ArrivalID.
func TestCopyOfTheSameArrivalGetsTheFirstResultAtOnce(t *testing.T) {
	for _, labels := range [][]string{{"a"}, {"a", "b"}, {"b", "a"}} {
		f := newFixture(t)
		send := func(arrivalID uint64) int {
			front, idempotencyKey := f.startFrontEnd(), kv.IdempotencyKey{Fingerprint: 1, Expiry: 3900, ReceivedAt: 3600, ArrivalID: arrivalID}
			defer front.WaitForCleanups()
			increment := parseUpdate(t, append([]string{`yxrrset a TXT "0"`}, setText("1", labels...)...)...)
			return front.Apply(t.Context(), Request{Update: increment, Credential: front.credential, IdempotencyKey: idempotencyKey}).RCode
		}
		expected := []int{dns.RcodeSuccess, dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeServerFailure, dns.RcodeServerFailure}
		require.Equal(t, expected, []int{send(2), send(2), send(3), send(3), send(0)}, "labels %v", labels)
	}
}
