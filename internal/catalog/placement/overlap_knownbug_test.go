//go:build knownbugs

package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func TestKnownBugN77GroupsOfASmallFleetShareAQuorum(t *testing.T) {
	groups, err := Plan(makeEvenServers(10), Options{GroupsPerServer: 3})
	if err != nil {
		return // A refusal is correct too.
	}
	search := copysetSearch{memberships: map[kv.ServerID][]int{}}
	for _, members := range listCopysetsByUse(groups) {
		require.False(t, search.hasQuorumOverlap(&members), "group %v shares over %d servers with another", members, kv.ParityFragments)
		search.add(members)
	}
}
