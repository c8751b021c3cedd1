//go:build knownbugs

package changelog_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/kv"
)

func TestKnownBugN715NewDeltaIsTrimmedWithTheOldSplitsAtItsStart(t *testing.T) {
	c, serial := newClusterAfterLargeSplits(t)
	c.SetText("next", "next")()
	c.RunRounds(3)
	deltas, err := changelogtest.ReadDeltas(t.Context(), c.GetLog(), c.Zone, &serial, nil)
	require.NoError(t, err, "the history of an update that is 3 s old")
	require.Len(t, deltas, 1)
}

// The disks regain space after the timeout of the round.
func TestKnownBugK23LongShortageDropsALargeRoundFromTheHistory(t *testing.T) {
	c := newClusterWithoutSpace(t, kv.ClassClient, kv.ClassReplacement)
	c.makeLargeRound()
	_, err := c.Sequencer.RunRound(t.Context())
	require.ErrorIs(t, err, kv.ErrDiskFull)
	c.ClockOffset += spaceTimeout
	_, err = c.Sequencer.RunRound(t.Context())
	require.Error(t, err)
	c.refusedClasses = nil
	c.RunRounds(6)
	_, err = describeHistory(t, c.Cluster, c.serial)
	require.NoError(t, err, "the history of the acknowledged updates")
}
