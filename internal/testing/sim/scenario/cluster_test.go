package scenario

import (
	"flag"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

const (
	dataShard kv.ShardID = 1
	// roundTrips lets every message in flight arrive and be answered, but no election start.
	roundTrips = 30 * time.Millisecond
	// stepTimeout is the virtual time after which a step of a script has failed.
	stepTimeout = 30 * time.Second
	// violationPrefix marks a failure of a check, as opposed to a script that went wrong.
	violationPrefix = "VIOLATION"
)

var schedulerSeed = flag.Uint64("scheduler-seed", 1, "the seed of the message order and of the timers in the scenarios that use startCluster")

// firstGroup holds the servers E, A, B, C and D.
var firstGroup = kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}

// cluster is a world with one data shard, and the history of its keys.
type cluster struct {
	*world.World
	t                *testing.T
	A, B, C, D, E, F *world.Server
	// writer is connected to every server. A script restricts the readers to chosen members.
	writer, reader, otherReader *world.FrontEnd
	registers                   *workload.Registers
	// key starts with a value that is reduced to fragments.
	key kv.Key
}

// newCluster returns a converged cluster. Set SIM_TRACE to print every message.
func newCluster(t *testing.T, adjustments ...func(*shard.Tuning)) *cluster {
	t.Helper()
	return newClusterWithSpares(t, 1, adjustments...)
}

// newClusterWithSpares adds spareCount servers that hold no shard, for the slots of E, A, B, C and D in turn.
func newClusterWithSpares(t *testing.T, spareCount int, adjustments ...func(*shard.Tuning)) *cluster {
	t.Helper()
	return newClusterWithGroups(t, spareCount, nil, adjustments...)
}

// newClusterWithGroups adds one further data shard for each of otherGroups.
func newClusterWithGroups(t *testing.T, spareCount int, otherGroups []kv.Group, adjustments ...func(*shard.Tuning)) *cluster {
	t.Helper()
	return startCluster(t, makeConfig(spareCount, otherGroups, adjustments...))
}

func makeConfig(spareCount int, otherGroups []kv.Group, adjustments ...func(*shard.Tuning)) world.Config {
	config := world.Config{
		ServerCount: kv.GroupSize + spareCount, FrontEndCount: 3, Groups: append([]kv.Group{dataShard: firstGroup}, otherGroups...),
		Tuning: shard.GetDefaultTuning(), Evaluate: workload.EvaluateRegister, MakeHint: workload.MakeRegisterHint, SyncDelay: time.Millisecond,
	}
	config.Tuning.ReductionGrace = 50 * time.Millisecond
	config.Tuning.DisableValueCache = true
	for _, adjust := range adjustments {
		adjust(&config.Tuning)
	}
	config.Evacuates = spareCount >= kv.GroupSize
	if os.Getenv("SIM_TRACE") != "" {
		config.Trace = os.Stdout
	}
	return config
}

func startCluster(t *testing.T, config world.Config) *cluster {
	t.Helper()
	w := world.New(event.NewScheduler(*schedulerSeed), config)
	t.Cleanup(w.Close)
	c := &cluster{
		World: w, t: t, E: w.Servers[0], A: w.Servers[1], B: w.Servers[2], C: w.Servers[3], D: w.Servers[4], F: w.Servers[5],
		writer: w.FrontEnds[0], reader: w.FrontEnds[1], otherReader: w.FrontEnds[2], registers: workload.NewRegisters(w, 3, 100),
	}
	c.await("the load", c.start(c.writer, func() bool { return c.registers.Prepare(c.writer) }))
	c.key = c.registers.Keys[slices.IndexFunc(c.registers.Keys, func(key kv.Key) bool { return key.Shard(w.GetShardCount()) == dataShard })]
	for _, key := range c.registers.Keys {
		// The durability check covers the versions that a client has seen, and a load returns none.
		c.await("the first read", c.start(c.writer, func() bool { return c.registers.Read(c.writer, key) != nil }))
	}
	c.AwaitConvergence()
	c.await("the leadership of A", func() bool { return getStatus(c.A).Leading })
	return c
}

func getStatus(server *world.Server) shard.ReplicaStatus {
	status, _ := server.GetStatus(dataShard)
	return status
}

func (c *cluster) requireNoViolation() {
	c.t.Helper()
	if err := c.Err(); err != nil {
		c.t.Fatalf("%s %v", violationPrefix, err)
	}
}

// await runs until isDone. A timeout is an error of the script.
func (c *cluster) await(description string, isDone func() bool) {
	c.t.Helper()
	if !c.RunUntil(stepTimeout, isDone) {
		c.requireNoViolation()
		c.t.Fatalf("timeout of %v while waiting for %s:%s", stepTimeout, description, c.DescribeShard(dataShard))
	}
}

// start runs operation in a task of f, and returns a function that reports whether it has returned true.
func (c *cluster) start(f *world.FrontEnd, operation func() bool) (hasSucceeded func() bool) {
	result := false
	f.GetProcess().Go(func() { result = operation() })
	return func() bool { return result }
}

func (c *cluster) startSwap(f *world.FrontEnd, id history.ValueID) (isAcknowledged func() bool) {
	return c.start(f, func() bool { return c.registers.Swap(f, c.key, id) })
}

func (c *cluster) startWrite() (isAcknowledged func() bool) {
	return c.startSwap(c.writer, c.registers.NewValueID())
}

func (c *cluster) write() {
	c.t.Helper()
	c.await("the acknowledgement of a write", c.startWrite())
}

func (c *cluster) deleteKey() {
	c.t.Helper()
	c.await("the acknowledgement of a deletion", c.startSwap(c.writer, 0))
}

// applyOnlyAtLeader starts a write, and stops all replication at the instant that A applies it.
func (c *cluster) applyOnlyAtLeader(id history.ValueID) {
	c.t.Helper()
	before := getStatus(c.A).Applied
	c.startSwap(c.writer, id)
	c.await("A to apply the write", func() bool { return getStatus(c.A).Applied > before })
	c.isolate(c.Servers...)
}

// restrict lets f exchange messages only with members.
func (c *cluster) restrict(f *world.FrontEnd, members ...*world.Server) {
	for _, server := range c.Servers {
		state := world.Disconnected
		if slices.Contains(members, server) {
			state = world.Connected
		}
		c.Network.SetLink(f.Node, server.GetNode(), state)
		c.Network.SetLink(server.GetNode(), f.Node, state)
	}
}

// startRead returns a function that reports whether the read has ended, with or without a result.
func (c *cluster) startRead(f *world.FrontEnd) (hasEnded func() bool) {
	return c.start(f, func() bool {
		c.registers.Read(f, c.key)
		return true
	})
}

func (c *cluster) readFrom(f *world.FrontEnd, members ...*world.Server) {
	c.t.Helper()
	c.restrict(f, members...)
	c.await("the end of a read", c.startRead(f))
}

func (c *cluster) setLink(from, to *world.Server, state world.LinkState) {
	c.Network.SetLink(from.GetNode(), to.GetNode(), state)
}

func (c *cluster) setLinks(servers, peers []*world.Server, state world.LinkState) {
	for _, server := range servers {
		for _, peer := range peers {
			c.setLink(server, peer, state)
			c.setLink(peer, server, state)
		}
	}
}

// isolate cuts servers off from the other servers, but not from the front ends.
func (c *cluster) isolate(servers ...*world.Server) {
	c.setLinks(servers, c.Servers, world.Disconnected)
}

// connect restores the links among servers.
func (c *cluster) connect(servers ...*world.Server) { c.setLinks(servers, servers, world.Connected) }

// startMove tells server to take its slot over.
func (c *cluster) startMove(server *world.Server) {
	membership := c.GetMembership(dataShard)
	server.Call(func(host *shard.Host) {
		if err := host.Adopt(dataShard, membership.GetGroup()); err != nil {
			c.t.Errorf("adopt shard %d on server %d: %v", dataShard, server.ID, err)
		}
	})
}

// emptyDisks crashes servers and deletes their data directories.
func (c *cluster) emptyDisks(servers ...*world.Server) {
	c.t.Helper()
	for _, server := range servers {
		if !server.CanLoseDisk() {
			c.t.Fatalf("the promises do not cover the loss of the disk of server %d", server.ID)
		}
		server.Restore(&world.Backup{}, world.DirectoryOnly)
	}
}

// requireService requires that every key can be read, and one written.
func (c *cluster) requireService() {
	c.t.Helper()
	isServed := c.start(c.writer, func() bool {
		for !c.registers.Probe(c.writer) {
			c.GetTask().Sleep(roundTrips)
		}
		return true
	})
	if !c.RunUntil(stepTimeout, isServed) {
		c.Fail(world.ErrLiveness)
	}
	c.requireNoViolation()
}

// verify checks the history and the disks, heals the cluster, and checks them again.
func (c *cluster) verify() {
	c.t.Helper()
	c.Fail(c.registers.Check())
	c.CheckDurability()
	c.Heal()
	c.AwaitConvergence()
	c.requireService()
	c.Fail(c.registers.Check())
	c.CheckDurability()
	c.requireNoViolation()
}
