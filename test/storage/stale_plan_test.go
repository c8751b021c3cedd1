package storage_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/test/harness"
)

// The first plan uses the members of the metadata group as substitutes, and the second the replacements, so the two share no server.
func TestOutdatedPlanStartsNoSecondGroup(t *testing.T) {
	c := startCluster(t, 0, "--nodes", "10")
	session := connect(t, c.Cluster)
	groups := session.Catalog.GetState().Groups
	id := slices.IndexFunc(groups, func(group kv.Group) bool {
		return !slices.ContainsFunc(group.Servers[:], func(server kv.ServerID) bool { return slices.Contains(groups[kv.CatalogShard].Servers[:], server) })
	})
	require.Positive(t, id, "a shard whose group is disjoint from the metadata group")
	gone := groups[id].Servers[:]
	var goneTexts []string
	for _, server := range gone {
		harness.KillAll(c.Node(server))
		goneTexts = append(goneTexts, fmt.Sprint(server))
	}
	plan, err := session.PlanRecovery(t.Context(), []kv.ShardID{kv.ShardID(id)}, gone, io.Discard)
	require.NoError(t, err)
	for _, server := range goneTexts {
		c.StartNewServer("node", "replace", server)
	}
	c.Run("shard", "recover", "--accept-data-loss", "--gone", strings.Join(goneTexts, ","), fmt.Sprint(id))
	require.ErrorIs(t, session.Recover(t.Context(), plan, io.Discard), shard.ErrOvertaken)
}
