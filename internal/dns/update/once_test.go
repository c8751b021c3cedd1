package update

import (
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
	once := kv.Once{Fingerprint: uint64(text[0]), Expiry: expiry, ReceivedAt: f.getTime().Unix()}
	f.advanceClock(minRetransmissionSeconds * time.Second)
	result, _ := front.Execute(f.Context(), Request{Update: parseUpdate(f, setText(text, "a")...), Credential: front.credential, Once: once})
	return result
}

func TestOnlyOldMessagesAskTheFormerImport(t *testing.T) {
	f := newFixture(t)
	expiry := f.getTime().Unix() + 300
	require.NoError(t, f.sendMessage(f.startFrontEnd(), "1", expiry).Err)
	f.importZone()
	front, checkCount := f.startFrontEnd(), 0
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Once.IsCheck {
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

// Format 2 cannot end a freeze, so there the update waits longer.
func TestUpdateWaitsForTheEndOfARebuild(t *testing.T) {
	for format, duration := range map[kv.Format]time.Duration{kv.Format2: 4 * time.Second, kv.Format3: 1900 * time.Millisecond} {
		f := newFixtureWithFormat(t, format)
		front := f.startFrontEnd()
		staged, err := f.admin.StageCopy(t.Context(), f.apex)
		require.NoError(t, err)
		require.NoError(t, staged.FreezeOriginal(t.Context(), f.getZone().ID))
		hasEnded := false
		f.renewDuringSleeps(front, staged, func(total time.Duration) {
			if hasEnded = total > duration; hasEnded {
				f.requireSuccess(staged.Abort(t.Context()))
			}
		})
		f.requireRCode(front, dns.RcodeSuccess, setText("1", "a")...)
		require.True(t, hasEnded, "the update did not wait at format %d", format)
	}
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

func TestFrontEndThatMissedTheUpgradeFindsReceipts(t *testing.T) {
	f := newFixtureWithFormat(t, kv.Format1)
	outdated, expiry := f.startFrontEnd(), f.getTime().Unix()+300
	require.NoError(t, f.admin.RaiseFormat(t.Context(), kv.Format2))
	require.NoError(t, f.sendMessage(f.startFrontEnd(), "1", expiry).Err)
	require.NoError(t, f.sendMessage(f.startFrontEnd(), "2", expiry).Err)
	require.Equal(t, dns.RcodeSuccess, f.sendMessage(outdated, "1", expiry).RCode)
	f.requireText("2", "a")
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
		request.Once = kv.Once{Fingerprint: fingerprint, Expiry: 3900, ReceivedAt: f.getTime().Unix()}
		f.advanceClock(minRetransmissionSeconds * time.Second)
		result, _ := front.Execute(t.Context(), request)
		return result.RCode
	}
	require.Equal(t, []int{dns.RcodeSuccess, dns.RcodeSuccess, dns.RcodeNXRrset}, []int{send(1), send(1), send(2)})
	// The front end itself refuses a version of another catalog.
	request.Conditions[0].Version.Catalog++
	require.Equal(t, []int{dns.RcodeSuccess, dns.RcodeNXRrset}, []int{send(1), send(3)})
}
