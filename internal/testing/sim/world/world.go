// Package world assembles a simulated cluster from the production state machines: a shard.Host on
// an in-memory disk for each server of the core, a cellmember.Member for each server of a cell, and a quorumread.Reader
// and a writeclient.Forwarder for each front end. It provides the faults, and the invariants that are checked on the disks.
package world

import (
	"errors"
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
	"github.com/stripedns/stripedns/internal/kv/cellmember"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

// maxEventCount ends a run that makes no progress in virtual time. A cell adds maxEventsOfCell, because its messages
// multiply the events of a run whose clients wait two minutes for a lease.
const maxEventCount, maxEventsOfCell = 3_000_000, 9_000_000

// DisabledScrubPause is a Tuning.ScrubPause that is longer than any run.
const DisabledScrubPause = 24 * time.Hour

// The classes of violation. A failed run's error wraps one of them, or an error of its workload.
var (
	ErrPanic             = errors.New("panic")
	ErrDurability        = errors.New("durability violation")
	ErrStaleQuorum       = errors.New("stale quorum")
	ErrInexactReply      = errors.New("reply from beyond the applied index")
	ErrIntactDiskRetired = errors.New("intact disk retired")
	ErrLiveness          = errors.New("liveness violation")
)

// Config describes a cluster.
type Config struct {
	// ServerCount is at least kv.GroupSize. Servers are assigned to failure domains in turn.
	ServerCount   int
	FrontEndCount int
	// RelayingFrontEndCount is the number of front ends that pass their reads to a relay.
	RelayingFrontEndCount int
	// Groups holds the initial members, indexed by shard. The first is the metadata group; if it is
	// the zero Group, the cluster has none.
	Groups   []kv.Group
	Tuning   shard.Tuning
	Evaluate kv.Evaluator
	MakeHint kv.HintMaker
	// IsUndecided is that of shard.Options.
	IsUndecided func(value []byte) bool
	// UpgradeAt is the time at which the cluster's format rises from kv.MinFormat to kv.LatestFormat.
	// Each server learns of it a little later. With 0, the cluster starts at kv.LatestFormat.
	UpgradeAt time.Duration
	// SharesLeaders gives all shards of a group the same preferred leader.
	SharesLeaders bool
	// Evacuates makes the groups replace failed members by themselves.
	Evacuates bool
	// PingsInDatagrams makes the failure detector use datagrams too, which Server.DropsDatagrams affects.
	PingsInDatagrams bool
	// BackgroundPause follows each piece of background work on the servers with an odd ID, as if their lookups waited.
	BackgroundPause time.Duration
	// SyncDelay is the longest duration of a sync of a healthy disk.
	SyncDelay time.Duration
	// ClockDrift is the largest relative deviation of a server's clock rate.
	ClockDrift float64
	// ClockSkew is the largest difference between the wall clocks of two processes.
	ClockSkew time.Duration
	// Cells needs an UpgradeAt of 0. Their servers run with MemberTuning.
	Cells        []CellConfig
	MemberTuning cellmember.Tuning
	// LeaseTuning is zero for cells without leases.
	LeaseTuning celllease.Tuning
	// Trace, if set, receives a line for each message, fault and operation.
	Trace io.Writer
}

// World is one simulated cluster.
type World struct {
	*event.Scheduler
	Config  Config
	Network Network
	// Shards lists the shards that have members.
	Shards    []kv.ShardID
	Servers   []*Server
	FrontEnds []*FrontEnd
	Cells     []*Cell
	// CellServers lists the servers of all cells. Servers has only those of the core.
	CellServers []*CellServer
	// Counts counts events by name, so that a set of seeds can show what it covered.
	Counts map[string]uint64
	// OnPeerPayload, unless nil, sees each payload that a server sends to another.
	OnPeerPayload func(payload []byte)
	// OnLeaseChange, unless nil, is called when the catalog has recorded a change of revoker.
	OnLeaseChange func(revoker *Server, change *celllease.Change)
	// IsOperatorAbsent keeps AwaitConvergence from confirming or restarting a server.
	IsOperatorAbsent bool
	// IsLossAccepted makes every server answer from a recovered shard again.
	IsLossAccepted bool

	err        error
	eventCount int
	digest     *xxhash.Digest
	// confirmed holds the highest version of each key that was acknowledged or read.
	confirmed map[kv.Key]kv.Index
	// lastConfirmed holds, by shard, the key with the highest of those versions.
	lastConfirmed []kv.Key
	// groups lists, by shard, the group of every epoch so far.
	groups [][]kv.Group
	// generations is groups for the cells, and topologies lists every version of their topology.
	generations [][]kv.Group
	topologies  []*cellTopology
	// revokedGenerations lists those that a revocation has ended.
	revokedGenerations []kv.Generation
	relays             map[kv.ServerID]*FrontEnd
	// corruptedSlots holds the slots in which each value has ever been corrupted, in the core or in a cell.
	corruptedSlots map[keyVersion]SlotSet
	losses         []*loss
	purge          purge
}

// purge is the newest knowledge of which zones are dead.
type purge struct {
	version kv.CatalogVersion
	isDead  func(kv.ZoneID) bool
}

// New bootstraps and starts a cluster.
func New(scheduler *event.Scheduler, config Config) *World {
	w := &World{
		Scheduler: scheduler, Config: config, Counts: map[string]uint64{}, digest: xxhash.New(), relays: map[kv.ServerID]*FrontEnd{},
		corruptedSlots: map[keyVersion]SlotSet{}, lastConfirmed: make([]kv.Key, len(config.Groups)),
		confirmed: map[kv.Key]kv.Index{}, purge: purge{isDead: func(kv.ZoneID) bool { return false }},
	}
	w.Network = Network{world: w, Conditions: Conditions{Delay: time.Millisecond}}
	for index, group := range config.Groups {
		w.groups = append(w.groups, []kv.Group{group})
		if group != (kv.Group{}) {
			w.Shards = append(w.Shards, kv.ShardID(index))
		}
	}
	for index := range config.ServerCount {
		w.Servers = append(w.Servers, newServer(w, kv.ServerID(index+1)))
	}
	for index := range config.FrontEndCount {
		w.FrontEnds = append(w.FrontEnds, &FrontEnd{world: w, Node: Node(config.ServerCount + index + 1)})
	}
	w.addCells()
	for _, frontEnd := range w.FrontEnds {
		frontEnd.Restart()
	}
	for _, server := range w.CellServers {
		server.Start()
	}
	for _, server := range w.Servers {
		server.Start()
	}
	return w
}

// Close ends every task and releases the tables.
func (w *World) Close() {
	for _, server := range w.Servers {
		server.Crash()
	}
	for _, server := range w.CellServers {
		server.Crash()
	}
	for _, frontEnd := range w.FrontEnds {
		frontEnd.stop()
	}
}

// GetServer returns the server of the core with the given ID.
func (w *World) GetServer(id kv.ServerID) *Server { return w.Servers[id-1] }

// GetShardCount returns the number of data shards.
func (w *World) GetShardCount() int { return len(w.Config.Groups) - 1 }

// GetFormat returns the cluster's format, which front ends use.
func (w *World) GetFormat() kv.Format { return getFormatAt(w.Now(), w.Config.UpgradeAt) }

func getFormatAt(now, upgradeAt time.Duration) kv.Format {
	if now < upgradeAt {
		return kv.MinFormat
	}
	return kv.LatestFormat
}

// IsScrubEnabled reports whether the servers scrub during the run.
func (w *World) IsScrubEnabled() bool { return w.Config.Tuning.ScrubPause < DisabledScrubPause }

// Fail records a violation, which stops the run. Only the first is kept; nil is ignored.
func (w *World) Fail(err error) {
	if w.err == nil && err != nil {
		w.Tracef("FAILED %v", err)
		w.err = fmt.Errorf("at %v: %w", w.Now(), err)
	}
}

// Err returns the first violation.
func (w *World) Err() error { return w.err }

// GetDigest returns a hash of the times and contents of all delivered messages.
func (w *World) GetDigest() uint64 { return w.digest.Sum64() }

// RunUntil runs events until isDone, which is evaluated after each. It returns false after timeout
// or a violation.
func (w *World) RunUntil(timeout time.Duration, isDone func() bool) bool {
	defer func() {
		if cause := recover(); cause != nil {
			w.Fail(fmt.Errorf("%w: %v\n%s", ErrPanic, cause, debug.Stack()))
		}
	}()
	for deadline := w.Now() + timeout; w.err == nil; {
		if isDone() {
			return true
		}
		if !w.Step(deadline) {
			break
		}
		if w.eventCount++; w.eventCount == maxEventCount+len(w.Cells)*maxEventsOfCell {
			w.Fail(fmt.Errorf("%w: the run exceeds %d events", ErrLiveness, w.eventCount))
		}
	}
	return false
}

// RunFor runs the events of the next duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// IsTracing reports whether Tracef has any effect.
func (w *World) IsTracing() bool { return w.Config.Trace != nil && w.err == nil }

// Tracef writes a line to the trace.
func (w *World) Tracef(format string, arguments ...any) {
	if w.IsTracing() {
		_, _ = fmt.Fprintf(w.Config.Trace, "%10.6f %s\n", w.Now().Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// Count counts and traces one event of the given name that concerns node.
func (w *World) Count(name string, node Node) {
	w.Counts[name]++
	w.Tracef("node %d: == %s", node, name)
}

// PurgeZones tells each server, after its own delay, which zones are dead at catalog version.
func (w *World) PurgeZones(version kv.CatalogVersion, isDead func(kv.ZoneID) bool) {
	if version > w.purge.version {
		w.purge = purge{version, isDead}
		for _, server := range w.Servers {
			server.schedulePurge()
		}
		for _, server := range w.CellServers {
			server.schedulePurge()
		}
	}
}
