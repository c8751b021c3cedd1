//go:build knownbugs

package quorumread

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// The Reader learns the new members one round trip after a reply has shown the new epoch. No server or link is overloaded.
func TestKnownBugN636NewMemberMakesADistantReaderShedLookups(t *testing.T) {
	const roundTrip, rate, step, newMember = 200 * time.Millisecond, 300, 10 * time.Millisecond, 10
	n := newTestNetwork(t, kv.GroupSize)
	n.addMember(newMember)
	for _, member := range n.members {
		member.delay = roundTrip
	}
	countShed := func() (count int) {
		for _, lookup := range n.lookups {
			if errors.Is(lookup.Err, kv.ErrOverloaded) {
				count++
			}
		}
		return count
	}
	n.runLoad(rate, 5*time.Second, 1<<20, nil)
	require.Zero(t, countShed(), "shed lookups before the replacement")

	for server := range n.members {
		n.setView(server, kv.View{Epoch: 1, AsOf: 1}, server != kv.GroupSize)
	}
	isReported := false
	n.onStaleRoute = func(kv.ServerID, kv.Epoch) { isReported = true }
	for elapsed := time.Duration(0); !isReported && elapsed < time.Second; elapsed += step {
		n.runLoad(rate, step, 1<<20, nil)
	}
	n.runLoad(rate, roundTrip, 1<<20, nil)
	n.groups[0].Epoch, n.groups[0].Servers[kv.GroupSize-1] = 1, newMember
	n.runLoad(rate, 5*time.Second, 1<<20, nil)
	n.runFor(2 * time.Second)
	require.Zero(t, countShed(), "N636: lookups that were shed as overloaded, among %d", len(n.lookups))
}
