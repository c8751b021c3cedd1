package clusterstatus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Server 5 is down, and server 4 has measured no round trip to the others.
func TestNewMemberIsNotCutOff(t *testing.T) {
	for currentCount, expected := range map[int][]kv.ServerID{4: nil, 3: {4}} {
		view := &View{Reports: map[kv.ServerID]*Report{1: {}, 2: {}, 3: {}, 4: {}}, Shards: []ShardView{{
			Group: kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}, isServing: [...]bool{true, true, true, true, false},
			leader: &shard.ReplicaStatus{Leader: 1, CurrentCount: currentCount},
		}}}
		for id := range kv.ServerID(3) {
			view.Reports[id+1].RoundTrips = map[kv.ServerID]time.Duration{1: 1, 2: 1, 3: 1}
		}
		require.Equal(t, expected, view.markCutOffMembers())
	}
}
