package update

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// storeLegacyTransaction leaves the intents of a change of the names a and b from "0" to "1".
func (f *fixture) storeLegacyTransaction(phase kvtest.LegacyPhase) {
	front := f.startFrontEnd()
	var changes []kv.Item
	for _, label := range []string{"a", "b"} {
		f.requireRCode(front, dns.RcodeSuccess, setText("1", label)...)
		changes = append(changes, kv.Item{Key: f.makeKey(label), Value: f.readValue(f.makeKey(label))})
		f.requireRCode(front, dns.RcodeSuccess, setText("0", label)...)
	}
	kvtest.StoreLegacyTransaction(f, f.store, phase, changes...)
}

func TestLegacyTransactionIsReadAndFinished(t *testing.T) {
	for phase, expected := range map[kvtest.LegacyPhase]string{
		kvtest.LegacyMissing: "0", kvtest.LegacyPending: "0", kvtest.LegacyCommitted: "1", kvtest.LegacyAborted: "0",
	} {
		condition := func(label string) string { return fmt.Sprintf("yxrrset %s TXT %q", label, expected) }
		for name, finish := range map[string]func(*fixture, *frontEnd, string){
			"lookup": func(f *fixture, front *frontEnd, label string) {
				f.requireSuccess(front.CleanStripe(f.Context(), f.makeKey(label)))
			},
			"write": func(f *fixture, front *frontEnd, label string) {
				f.requireRCode(front, dns.RcodeSuccess, condition(label))
			},
			"transaction": func(f *fixture, front *frontEnd, label string) {
				f.requireRCode(front, dns.RcodeSuccess, append(setText("2", "c"), condition(label))...)
			},
		} {
			t.Run(fmt.Sprintf("phase=%d/%s", phase, name), func(t *testing.T) {
				f := newFixture(t)
				f.storeLegacyTransaction(phase)
				front := f.startFrontEnd()
				for _, label := range []string{"a", "b"} {
					f.requireText(expected, "a", "b")
					texts, err := f.exportTexts(front)
					require.NoError(t, err)
					require.Equal(t, []string{expected, expected}, []string{texts["a"], texts["b"]})
					finish(f, front, label)
				}
				f.requireText(expected, "a", "b")
				require.Zero(t, f.countGarbage())
			})
		}
	}
}

func TestReaderRereadsAfterTheStatusIsDeleted(t *testing.T) {
	f := newFixture(t)
	f.storeLegacyTransaction(kvtest.LegacyCommitted)
	cleaner, reader := f.startFrontEnd(), f.store.NewView()
	reader.ReadHook = func(key kv.Key) error {
		if key != f.makeKey("a") {
			return cleaner.CleanStripe(t.Context(), f.makeKey("a"))
		}
		return nil
	}
	text, _ := f.readText(reader, "a")
	require.Equal(t, "1", text)
}

// The front end has the earlier format in its cache during the second message too.
func TestUpdatesAreRefusedUntilTheConversion(t *testing.T) {
	for _, format := range []kv.Format{kv.Format1, kv.Format2} {
		f := newFixture(t)
		f.admin.GetState().Format = format
		front, sendRefused := f.startFrontEnd(), f.newMessage(setText("1", "a", "b")...)
		result, _ := f.execute(front, setText("1", "a")...)
		require.Equal(t, dns.RcodeRefused, result.RCode)
		require.Contains(t, result.Reason, "stripedns cluster upgrade")
		require.Equal(t, dns.RcodeRefused, sendRefused(front))
		_, err := front.Commit(t.Context(), f.newTransaction(1, MutationPut, nil, []byte{9}))
		require.ErrorIs(t, err, kv.ErrUpgradeRequired)

		require.NoError(t, f.admin.RaiseFormat(t.Context(), kv.LatestFormat))
		f.requireRCode(front, dns.RcodeSuccess, setText("2", "c")...)
		require.NotEqual(t, dns.RcodeSuccess, sendRefused(front), "a copy of the refused message")
		f.requireText("0", "a", "b")
	}
}
