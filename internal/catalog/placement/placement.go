package placement

import (
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// ShardsPerServer is the number of data shards that ChooseShardCount gives each server.
	ShardsPerServer = 10
	// DefaultGroupsPerServer is the default of Options.GroupsPerServer; see journal/partners-per-server.md.
	DefaultGroupsPerServer = 1
	// MaxShardCount bounds the number of writes that publish a catalog change.
	MaxShardCount = 1 << 14
)

// Server is a candidate member of shards.
type Server struct {
	ID     kv.ServerID
	Domain kv.Slot
	// IsExcluded marks a server that must give up its slots: it is draining, dead or flooded.
	IsExcluded bool
	// IsFrozen marks a server that neither gives nor receives slots, because it is unavailable.
	IsFrozen bool
	// IsFull marks a server that may give slots, but lacks the disk space to receive any.
	IsFull bool
	// Replaces is an excluded server whose slots go to this one, or 0.
	Replaces kv.ServerID
}

// Options configures Plan. The zero value selects the defaults.
type Options struct {
	// ShardCount is the number of data shards; the default is ChooseShardCount(len(servers)).
	// It is fixed for the life of the cluster.
	ShardCount int
	// GroupsPerServer is the number of distinct groups that a server of the largest domain is in.
	// Fewer make it less likely that random failures take 3 members of a group; more spread the
	// load of a failed server, and its rebuild, over more partners.
	GroupsPerServer int
}

// ChooseShardCount returns the number of data shards for a planned fleet: about twice its size.
func ChooseShardCount(serverCount int) int {
	return (serverCount + kv.GroupSize - 1) / kv.GroupSize * ShardsPerServer
}

// Plan returns the groups of a new cluster, indexed by ShardID and including the metadata group.
// Within a domain, the servers' numbers of data shards differ by at most 1.
func Plan(servers []Server, options Options) ([]kv.Group, error) {
	domains, err := listDomainMembers(servers)
	if err != nil {
		return nil, err
	}
	if options.ShardCount == 0 {
		options.ShardCount = ChooseShardCount(len(servers))
	}
	if options.GroupsPerServer == 0 {
		options.GroupsPerServer = DefaultGroupsPerServer
	}
	if options.ShardCount < 1 || options.ShardCount > MaxShardCount || options.GroupsPerServer < 1 {
		return nil, fmt.Errorf("shard count %d and %d groups per server, expected 1 to %d shards and at least 1 group",
			options.ShardCount, options.GroupsPerServer, MaxShardCount)
	}
	copysets := keepCopysets(domains, nil, getCopysetCount(domains, options.ShardCount, options.GroupsPerServer))
	groups := []kv.Group{{Servers: copysets[len(copysets)-1]}}
	// Consecutive shards prefer leaders in different slots, so each member of a copyset leads some.
	for index, count := range splitShardCount(options.ShardCount, copysets) {
		groups = append(groups, slices.Repeat([]kv.Group{{Servers: copysets[index]}}, count)...)
	}
	groups = applyMoves(groups, Rebalance(servers, groups))
	return PlanTarget(servers, groups, options.GroupsPerServer), nil
}

// getCopysetCount returns the number of copysets that puts each server of the largest domain in groupsPerServer.
func getCopysetCount(domains [kv.GroupSize][]kv.ServerID, shardCount, groupsPerServer int) int {
	largestDomain := 0
	for _, members := range domains {
		largestDomain = max(largestDomain, len(members))
	}
	return min(shardCount, largestDomain*min(groupsPerServer, MaxShardCount))
}

func listDomainMembers(servers []Server) (domains [kv.GroupSize][]kv.ServerID, err error) {
	isListed := make(map[kv.ServerID]bool, len(servers))
	for _, server := range servers {
		if server.ID == 0 || isListed[server.ID] || server.Domain >= kv.GroupSize {
			return domains, fmt.Errorf("server %d in failure domain %d: expected a unique positive ID and a domain below %d",
				server.ID, server.Domain, kv.GroupSize)
		}
		isListed[server.ID] = true
		domains[server.Domain] = append(domains[server.Domain], server.ID)
	}
	for _, members := range domains {
		if len(members) == 0 {
			return domains, errors.New("each of the 5 failure domains needs at least one server")
		}
	}
	return domains, nil
}
