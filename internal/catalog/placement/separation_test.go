package placement_test

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/kv"
)

func makeServers(count int) (servers []placement.Server) {
	for index := range count {
		servers = append(servers, placement.Server{ID: kv.ServerID(index + 1), Domain: kv.Slot(index % kv.GroupSize)})
	}
	return servers
}

func TestShrunkFleetKeepsMirrorsOutOfOneGroup(t *testing.T) {
	const sampleCount = 4096
	for _, shardCount := range []int{40, 47, 120, 1200} {
		groups, err := placement.Plan(makeServers(30), placement.Options{ShardCount: shardCount})
		require.NoError(t, err)
		for serverCount := 25; serverCount >= 10; serverCount -= 5 {
			for range 3 {
				groups = placement.PlanTarget(makeServers(serverCount), groups, 1)
			}
			require.Equal(t, groups, placement.PlanTarget(makeServers(serverCount), groups, 1), "the placement has converged")
			for sample := range uint32(sampleCount) {
				key := kv.FirstKey(kv.ProbeZone)
				binary.BigEndian.PutUint32(key[4:], sample*(1<<32/sampleCount)+sampleCount)
				isElsewhere := func(other kv.Key) bool {
					return groups[other.Shard(shardCount)].Servers != groups[key.Shard(shardCount)].Servers
				}
				require.True(t, slices.ContainsFunc(mirror.ListKeys(key), isElsewhere), "key %s, %d shards on %d servers", key, shardCount, serverCount)
			}
		}
	}
}

func TestUnreachableNumberOfGroupsIsRefused(t *testing.T) {
	for _, test := range []struct {
		serverCount, groupsPerServer int
		expectedError                string
	}{
		{5, 1, ""}, {10, 2, ""}, {20, 2, ""}, {20, 3, ""}, {11, 1, ""},
		{5, 2, "cannot be spread evenly"}, {20, 4, "cannot be spread evenly"}, {10, 3, "servers in common"},
	} {
		servers := makeServers(test.serverCount)
		groups, err := placement.Plan(servers, placement.Options{ShardCount: 120})
		require.NoError(t, err)
		if err := placement.CheckRegrouping(servers, groups, test.groupsPerServer); test.expectedError == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%+v", test)
		}
	}
}
