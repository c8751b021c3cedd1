package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// settlingTime lets the core elect a leader, and a member of a cell give up two sources of its fill.
const settlingTime = 5 * time.Second

// cellCluster is a cluster with one cell, of a group and a spare server. Its reader is in the cell, and the other front ends are in the core.
type cellCluster struct {
	*cluster
	P, Q, R, S, T *world.CellServer
	// group is the cell's first generation.
	group kv.Group
	// isUndecided makes the values that the core applies count as locks, which the cell gets as placeholders.
	isUndecided bool
}

func newCellCluster(t *testing.T, adjustments ...func(*shard.Tuning)) *cellCluster {
	t.Helper()
	config := makeConfig(1, nil, adjustments...)
	config.Tuning.PageBytes = 1
	// A leader that is cut off can then still propose.
	config.Tuning.DisableValueCache = false
	config.Cells, config.MemberTuning = []world.CellConfig{{ServerCount: kv.GroupSize + 1, FrontEnds: []int{1}}}, cellmember.GetDefaultTuning()
	config.MemberTuning.PageBytes = 1
	c := &cellCluster{}
	config.IsUndecided = func([]byte) bool { return c.isUndecided }
	c.cluster = startCluster(t, config)
	c.P, c.R, c.Q, c.S, c.T = c.CellServers[0], c.CellServers[1], c.CellServers[2], c.CellServers[3], c.CellServers[4]
	c.group = c.ListCellGroups(dataShard)[0]
	c.RunFor(settlingTime)
	c.AwaitConvergence()
	c.requireNoViolation()
	return c
}

func listNodes[Server interface{ GetNode() world.Node }](servers ...Server) (nodes []world.Node) {
	for _, server := range servers {
		nodes = append(nodes, server.GetNode())
	}
	return nodes
}

// setOneWay sets the links from each of senders to each of receivers.
func (c *cellCluster) setOneWay(senders, receivers []world.Node, state world.LinkState) {
	for _, from := range senders {
		for _, to := range receivers {
			c.Network.SetLink(from, to, state)
		}
	}
}

func (c *cellCluster) setBothWays(nodes, peers []world.Node, state world.LinkState) {
	c.setOneWay(nodes, peers, state)
	c.setOneWay(peers, nodes, state)
}

// setFeed sets the links from the core to members.
func (c *cellCluster) setFeed(state world.LinkState, members ...*world.CellServer) {
	c.setOneWay(listNodes(c.Servers...), listNodes(members...), state)
}

// restrictInCell lets the reader exchange messages with no server of the cell but members, and keeps the cell from reading the core.
func (c *cellCluster) restrictInCell(members ...*world.CellServer) {
	c.Cells[0].DropsCoreReads = true
	c.setBothWays([]world.Node{c.reader.Node}, listNodes(c.CellServers...), world.Disconnected)
	c.setBothWays([]world.Node{c.reader.Node}, listNodes(members...), world.Connected)
}

// readInCell reports whether members answer a read without the core.
func (c *cellCluster) readInCell(members ...*world.CellServer) (isAnswered bool) {
	c.t.Helper()
	c.restrictInCell(members...)
	c.await("the end of a read", c.start(c.reader, func() bool {
		isAnswered = c.registers.Read(c.reader, c.key) != nil
		return true
	}))
	return isAnswered
}

// writePastR makes R, S and T acknowledge a write that P and Q miss. R gets its invalidation but not its value.
// beforeCommit runs after R's acknowledgement.
func (c *cellCluster) writePastR(beforeCommit func()) {
	c.t.Helper()
	c.setFeed(world.Disconnected, c.P, c.Q, c.T)
	isAcknowledged := c.startWrite()
	c.RunFor(roundTrips)
	beforeCommit()
	c.setFeed(world.Disconnected, c.R)
	c.setFeed(world.Connected, c.T)
	c.await("the acknowledgement of a write", isAcknowledged)
}

// attemptWrite starts a write that must wait for the cell, and then reads the core, which would show it if it had committed.
func (c *cellCluster) attemptWrite() {
	c.t.Helper()
	c.startWrite()
	c.RunFor(settlingTime)
	c.readFrom(c.otherReader, c.Servers...)
}

// freezeCatalogs keeps servers from learning of later changes of the cells.
func (c *cellCluster) freezeCatalogs(servers []*world.Server, members []*world.CellServer) {
	for _, server := range c.Servers {
		server.IsCatalogFrozen = slices.Contains(servers, server)
	}
	for _, member := range c.CellServers {
		member.IsCatalogFrozen = slices.Contains(members, member)
	}
	c.DistributeTopology()
}

func (c *cellCluster) stopCell() {
	for _, member := range c.CellServers {
		member.Crash()
	}
}

func (c *cellCluster) startCell() {
	for _, member := range c.CellServers {
		member.Start()
	}
}

// expect reports a violation unless condition holds.
func (c *cellCluster) expect(condition bool, description string) {
	c.t.Helper()
	if c.requireNoViolation(); !condition {
		c.t.Fatalf("%s expected that %s:%s", violationPrefix, description, c.DescribeShard(dataShard))
	}
}
