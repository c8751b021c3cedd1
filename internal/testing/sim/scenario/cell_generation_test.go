package scenario

import (
	"context"
	"errors"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// The spare server replaces P, which hears nothing of that. Q and R then miss a write, which the new generation tolerates.
func TestMemberServesOnlyActiveGenerations(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs(nil, []*world.CellServer{c.P})
	c.setFeed(world.Disconnected, c.P)
	servers := c.group.Servers
	servers[c.P.Slot] = c.CellServers[kv.GroupSize].ID
	c.AddGeneration(dataShard, servers)
	c.RunFor(settlingTime)
	c.DropGeneration(dataShard, c.group)
	c.RunFor(settlingTime)
	c.setFeed(world.Disconnected, c.Q, c.R)
	c.write()
	c.verify()
}

// Only A has the catalog that drops the generation. The next leader still lists it.
func TestOlderCatalogActivatesNoGenerationAgain(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs([]*world.Server{c.B, c.C, c.D, c.E}, c.CellServers)
	c.DropGeneration(dataShard, c.group)
	c.RunFor(settlingTime)
	c.A.Crash()
	c.write()
	c.stopCell()
	c.startCell()
	c.RunFor(settlingTime)
	c.expect(c.CountServing(dataShard, c.group) == 0, "no member serves the dropped generation")
	c.verify()
}

// P, Q and R miss the deactivation, so the entries behind it must wait.
func TestPlannedDeactivationInvalidatesEveryKey(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs(nil, c.CellServers)
	c.setFeed(world.Disconnected, c.P, c.Q, c.R)
	c.DropGeneration(dataShard, c.group)
	c.RunFor(settlingTime)
	c.attemptWrite()
	c.verify()
}

// The members drop their tables before the leader proposes the deactivation, which needs their reports.
func TestDroppedMembersAcknowledgeTheirDeactivation(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs(c.Servers, nil)
	c.DropGeneration(dataShard, c.group)
	c.RunFor(settlingTime)
	c.freezeCatalogs(nil, nil)
	c.RunFor(settlingTime)
	c.stopCell()
	c.requireService()
	c.verify()
}

// A write waits for a cell that stays off. The next leader can propose nothing before that entry commits.
func TestForcedDeactivationReleasesEarlierEntries(t *testing.T) {
	c := newCellCluster(t)
	c.stopCell()
	c.startWrite()
	c.RunFor(10 * roundTrips)
	c.A.Crash()
	c.RunFor(settlingTime)
	c.EndGeneration(dataShard, c.group, c.group.Servers[:])
	c.requireService()
	c.verify()
}

// writePastEndedGeneration lets the core learn that the first generation has ended, while the cell hears nothing of it.
func (c *cellCluster) writePastEndedGeneration() {
	c.t.Helper()
	c.RunFor(settlingTime)
	c.setBothWays(listNodes(c.Servers...), listNodes(c.CellServers...), world.Disconnected)
	c.RunFor(settlingTime)
	c.freezeCatalogs(nil, c.CellServers)
	c.RunFor(settlingTime)
	c.write()
	c.verify()
}

// The members start with the catalog that has ended their generation. A lacks that catalog, and fences them for the old one.
func TestRestartedMemberServesNoEndedGeneration(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs(c.Servers, nil)
	c.EndGeneration(dataShard, c.group, c.group.Servers[:])
	c.AddGeneration(dataShard, c.group.Servers)
	c.startCell()
	c.writePastEndedGeneration()
}

// After a recovery, both the leader and the members start with a catalog that lists a generation which ended before it.
func TestRecoveryEndsEveryGeneration(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs([]*world.Server{c.B, c.C, c.D, c.E}, c.CellServers)
	c.DropGeneration(dataShard, c.group)
	c.RunFor(settlingTime)
	c.expect(c.TryUnlistGeneration(dataShard, c.group), "the generation is unlisted")
	c.stopCell()
	c.RecoverShard(dataShard)
	c.A.Crash()
	c.IsLossAccepted = true
	c.startCell()
	c.writePastEndedGeneration()
}

// The cell runs through the recovery, and hears nothing of it.
func TestRecoveredShardWaitsForACutOffCell(t *testing.T) {
	c := newCellCluster(t)
	c.freezeCatalogs(nil, c.CellServers)
	c.setFeed(world.Disconnected, c.CellServers...)
	c.RecoverShard(dataShard)
	c.IsLossAccepted = true
	c.RunFor(settlingTime)
	c.attemptWrite()
	c.verify()
}

func TestRestartedCellFillsAnIdleRecoveredShard(t *testing.T) {
	c := newCellCluster(t)
	c.RecoverShard(dataShard)
	c.IsLossAccepted = true
	group := c.ListCellGroups(dataShard)[0]
	for range 2 {
		c.RunFor(settlingTime)
		c.expect(c.CountServing(dataShard, group) == kv.GroupSize, "every member serves")
		c.stopCell()
		c.startCell()
	}
}

func TestCellsShowTheDamageOfARecovery(t *testing.T) {
	c := newCellCluster(t)
	c.stopCell()
	c.RecoverShard(dataShard)
	c.startCell()
	c.RunFor(settlingTime)
	c.restrictInCell(c.CellServers...)
	var err error
	c.await("the end of a read", c.start(c.reader, func() bool {
		_, err = c.reader.Read(context.Background(), c.key)
		return true
	}))
	c.expect(errors.Is(err, kv.ErrMayBeLost), "the read fails with kv.ErrMayBeLost")
	c.IsLossAccepted = true
	c.expect(c.readInCell(c.CellServers...), "the cell answers once the loss is accepted")
	c.verify()
}
