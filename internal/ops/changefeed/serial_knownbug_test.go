//go:build knownbugs

package changefeed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugK7UpdateOfOnlyTheSerialIsOmitted(t *testing.T) {
	f := newFixture(t)
	listChanges := func(command string) []string {
		_, start := f.readAll(Query{StartsNow: true}, 10)
		f.applyAs("owner", command)
		f.RunRounds(3)
		entries, _ := f.readAll(Query{Cursor: &start}, 10)
		return summarize(entries)
	}
	require.Len(t, listChanges("add test. 60 SOA ns. admin. 1000 11 12 13 14"), 1, "control: the changes after an update of the timers")
	changes := listChanges("add test. 60 SOA ns. admin. 2000 11 12 13 14")
	serial, _ := f.Transfer()
	require.EqualValues(t, 2000, serial)
	require.Len(t, changes, 1, "K7: the changes after an update of only the serial")
}
