package storage_test

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/test/harness"
)

// The first plan uses the members of the metadata group as substitutes, and the second the replacements, so the two share no substitute.
func TestOutdatedPlanStartsNoSecondGroup(t *testing.T) {
	for _, goneCount := range []int{kv.GroupSize, kv.GroupSize - 1} {
		t.Run(fmt.Sprint(goneCount), func(t *testing.T) {
			t.Parallel()
			testOutdatedPlan(t, goneCount)
		})
	}
}

// A surviving member is drained before the first plan runs.
func testOutdatedPlan(t *testing.T, goneCount int) {
	c := startCluster(t, 0, "--nodes", "10")
	session := connect(t, c.Cluster)
	groups := session.Catalog.GetState().Groups
	id := slices.IndexFunc(groups, func(group kv.Group) bool {
		return !slices.ContainsFunc(group.Servers[:], func(server kv.ServerID) bool { return slices.Contains(groups[kv.CatalogShard].Servers[:], server) })
	})
	require.Positive(t, id, "a shard whose group is disjoint from the metadata group")
	gone := groups[id].Servers[:goneCount]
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
	c.Run("shard", "recover", "--accept-data-loss", "--gone", strings.Join(goneTexts, ","))
	for _, survivor := range groups[id].Servers[goneCount:] {
		c.Run("shard", "accept-loss", "--all")
		c.StartNewServer("node", "replace", fmt.Sprint(survivor))
		c.Run("node", "drain", fmt.Sprint(survivor))
		harness.WaitUntil(t, "the deletion of the drained replicas", func() error {
			status, err := kvclient.Call(t.Context(), session.Routes, survivor, storagerpc.GetStatus, struct{}{})
			if err == nil && len(status.Replicas) > 0 {
				err = fmt.Errorf("server %d has %d replicas", survivor, len(status.Replicas))
			}
			return err
		})
	}
	require.ErrorIs(t, session.Recover(t.Context(), plan, io.Discard), shard.ErrConcurrentChange)
}
