package celllease

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// never is the deadline of a node without work.
const never time.Duration = math.MaxInt64

// Options holds a Node's identity and its connections to the world. No callback may block.
type Options struct {
	Server kv.ServerID
	// Send hands payload to the network, which may lose, delay, duplicate or reorder it. It must not retain payload.
	Send func(to kv.ServerID, payload []byte)
	// Now returns the time since any fixed instant in the past. It must advance while the process or the machine is suspended.
	Now func() time.Duration
	// Random draws the nonce of this start, so it must differ at each.
	Random *rand.Rand
	Logger *slog.Logger
	// OnCatalogVersion is called when a peer has shown a catalog that is newer than the plan.
	OnCatalogVersion func(kv.CatalogVersion)
	// IsRevoker is nil in a cell. It should be true on one server at a time, but several revokers are safe.
	IsRevoker func() bool
	// GetFormat returns the cluster's format as this server knows it.
	GetFormat func() kv.Format
	// Submit tries to apply change to the catalog. It is repeated until the plan shows the result.
	Submit func(change *Change)

	Tuning Tuning
}

// Tuning holds the timers. Safety needs the same LeaseDuration on all servers, and a Margin that covers the drift of their clocks.
type Tuning struct {
	LeaseDuration, Margin time.Duration
	// RenewalInterval separates the requests of a member.
	RenewalInterval time.Duration
	// ProbeInterval separates the revoker's probes of the witnesses.
	ProbeInterval time.Duration
	// GateTimeout is the time for which a log entry waits for a generation before its leader complains.
	GateTimeout time.Duration
	// After a complaint, a group is revoked at once if none of its members was heard for SilenceTimeout, and else after SlowTimeout of complaints.
	SilenceTimeout, SlowTimeout time.Duration
	// SettleTime is the time that all servers need to reconnect after a partition, and to fetch a new witness set.
	SettleTime time.Duration
	// WitnessTimeout is the silence after which a group of witnesses is replaced.
	WitnessTimeout time.Duration
	// A suspended group returns once it has been heard for ReturnDelay, which quadruples with each failure up to MaxReturnDelay.
	// Its failures are forgotten after it has served for twice MaxReturnDelay.
	ReturnDelay, MaxReturnDelay time.Duration
}

// GetDefaultTuning returns the production timers. Updates resume after SilenceTimeout, LeaseDuration, Margin and two round trips.
func GetDefaultTuning() Tuning {
	return Tuning{
		// The margin allows clocks whose rates differ by 4%.
		LeaseDuration: 2500 * time.Millisecond, Margin: 100 * time.Millisecond,
		// A lease outlasts a delay of 1.8 s, less the round trip to the majority.
		RenewalInterval: 700 * time.Millisecond, ProbeInterval: 250 * time.Millisecond,
		GateTimeout: time.Second, SilenceTimeout: 1100 * time.Millisecond, SlowTimeout: 2 * time.Second,
		SettleTime: 3 * time.Second, WitnessTimeout: 30 * time.Second, ReturnDelay: 2 * time.Second, MaxReturnDelay: 10 * time.Minute,
	}
}

// GetTickInterval returns the time between two calls of ReportGates, and between two decisions of the revoker.
func (t *Tuning) GetTickInterval() time.Duration { return t.ProbeInterval / 5 }

// Counters holds a Node's totals. Any goroutine may read them.
type Counters struct {
	// Messages counts those that were sent.
	Messages atomic.Uint64
	// Lapses counts the leases that were renewed only after they had expired.
	Lapses atomic.Uint64
}

// Node is one server's part in the leases. It is not safe for concurrent use, except for Counters and GetExpiry.
type Node struct {
	Counters Counters

	options Options
	tuning  *Tuning
	now     time.Duration
	// nonce identifies this start.
	nonce uint64
	plan  Plan

	holder  holder
	witness witness
	// revoker is nil outside the metadata group, and only observes unless Options.IsRevoker.
	revoker *revoker
}

// New returns a node without a lease, which grants none.
func New(options Options) *Node {
	n := &Node{options: options, tuning: &options.Tuning, nonce: options.Random.Uint64()}
	n.holder.Node, n.witness.Node = n, n
	n.holder.leases.Store(new([]lease))
	return n
}

// SetPlan takes a version of the catalog. It ignores an older one.
func (n *Node) SetPlan(plan Plan) {
	if plan.CatalogVersion > n.plan.CatalogVersion {
		n.plan = plan
		n.holder.followPlan()
		n.witness.followPlan()
	}
}

// ConfirmPlan is SetPlan for the result of a quorum read of the catalog that began after New.
func (n *Node) ConfirmPlan(plan Plan) {
	n.SetPlan(plan)
	n.witness.isConfirmed = true
}

// Receive handles a payload. It fails only if that is malformed.
func (n *Node) Receive(from kv.ServerID, payload []byte) error {
	version, received, err := decodeMessage(payload)
	if err != nil {
		return err
	}
	n.now = n.options.Now()
	if version > n.plan.CatalogVersion {
		n.options.OnCatalogVersion(version)
	}
	switch received := received.(type) {
	case *request:
		n.witness.handleRequest(from, received)
	case *grant:
		n.holder.handleGrant(from, received)
	case *probe:
		n.witness.handleProbe(from, version, received)
	}
	if n.revoker != nil {
		n.revoker.handleMessage(from, version, received)
	}
	return nil
}

// Flush runs the timers that are due. It returns the time by which it must be called again. SetPlan and ConfirmPlan need a call too.
func (n *Node) Flush() (next time.Duration) {
	n.now = n.options.Now()
	next = n.holder.renewLeases()
	if n.options.IsRevoker == nil || len(n.plan.Groups)+len(n.plan.WitnessSets) == 0 {
		return next
	}
	isRevoker := n.options.IsRevoker()
	if !isRevoker && !slices.Contains(n.plan.Metadata[:], n.options.Server) {
		n.revoker = nil
		return min(next, n.now+n.tuning.ProbeInterval)
	}
	if n.revoker == nil {
		n.revoker = newRevoker(n)
	}
	return min(next, n.revoker.tick(isRevoker))
}

// ReportGates takes the generations for which a log entry of this server has waited for Tuning.GateTimeout.
func (n *Node) ReportGates(overdue []kv.Generation) {
	overdue = slices.DeleteFunc(overdue, func(generation kv.Generation) bool { return !n.plan.isGrantable(generation) })
	if len(overdue) > 0 {
		n.send(&complaint{Generations: overdue}, n.plan.Metadata[:]...)
	}
}

func (n *Node) send(sent message, servers ...kv.ServerID) {
	n.sendWithVersion(n.plan.Version, sent, servers...)
}

func (n *Node) sendWithVersion(version kv.CatalogVersion, sent message, servers ...kv.ServerID) {
	payload := encodeMessage(version, sent)
	for _, server := range servers {
		n.options.Send(server, payload)
	}
	n.Counters.Messages.Add(uint64(len(servers)))
}

// getRanked returns the value of the server with the given rank, counted from 1 at the highest value.
func getRanked(servers []kv.ServerID, rank int, getValue func(kv.ServerID) time.Duration) time.Duration {
	values := make([]time.Duration, len(servers))
	for index, server := range servers {
		values[index] = getValue(server)
	}
	slices.Sort(values)
	return values[len(values)-rank]
}
