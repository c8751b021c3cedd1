package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evaluation"
)

const (
	// maxPendingWrites and maxPendingBytes bound the requests that a leader holds between arrival and
	// acknowledgement. Further requests are dropped, and their senders resend them.
	maxPendingWrites = 8192
	maxPendingBytes  = 16 << 20

	// A small request can read and produce a large value. A write is large if the values that it
	// names exceed largeWriteSize. Large writes start only while those in progress name less than
	// maxLargeBytes, which bounds their memory and how long they delay the shard's other writes.
	largeWriteSize = 4 << 10
	maxLargeBytes  = 1 << 20
	// latencySmoothing is the number of writes over which writePipeline.latency averages.
	latencySmoothing = 16
	// maxLargeWait is the wait after which a large write is refused, before its sender gives up.
	maxLargeWait = 2 * time.Second
	// minImportItems is the size from which a load of values counts as part of an import.
	minImportItems = 256
)

func isImport(write *kv.Write) bool {
	return write.Kind == kv.WriteLoad && len(write.Items) >= minImportItems && len(write.Items[0].Value) > 0
}

// write is a request on its way through the leader.
type write struct {
	*Request
	reply     func(*Response)
	arrivedAt time.Duration
	// size is counted in pendingBytes, and largeSize in largeBytes.
	size, largeSize int
	// missingCount is the number of fetches that the write waits for.
	missingCount int
	// awaitedIndex is the entry that the cells must have before the write is proposed.
	awaitedIndex kv.Index

	// The fields below are set once the write is in the log.
	index      kv.Index
	loggedAt   time.Duration
	result     Result
	changes    []kv.Item
	hasReceipt bool
	// records is the result of a kv.WriteFetch.
	records []kv.Item
}

// writePipeline takes the requests of one term from their arrival, through their evaluation, to their
// acknowledgement. A pending write is in queue, in largeQueue, throttled, waiting for fetches, or in logged.
type writePipeline struct {
	env      *environment
	store    *replicaStore
	raft     *raftNode
	progress *progressTracker
	cache    *valueCache
	fetcher  fetcher

	proposals
	// pending holds every accepted write until it is acknowledged.
	pending                  map[kv.RequestID]*write
	pendingBytes, largeBytes int
	// queue waits for evaluation, and largeQueue for room in largeBytes.
	queue, largeQueue []*write
	throttle          cellThrottle
	// logged waits for acknowledgement, in index order.
	logged []*write
	// latency is the moving average of the time from a proposal to its acknowledgement.
	latency    time.Duration
	arbitrated pauseSet
	tail       tailCollector
}

func (p *writePipeline) init(node *raftNode, progress *progressTracker, cache *valueCache) {
	*p = writePipeline{
		env: node.env, store: node.store, raft: node, progress: progress, cache: cache, pending: map[kv.RequestID]*write{},
		proposals: proposals{proposed: map[kv.Key]proposedValue{}, proposedReceipts: map[evaluation.MessageID]evaluation.Receipt{}},
		fetcher:   fetcher{env: node.env, store: node.store, progress: progress, cache: cache, client: p, byKey: map[kv.Key]*fetch{}},
	}
}

func (p *writePipeline) hasPendingWrites() bool { return len(p.pending) > 0 }

func (p *writePipeline) submit(w *write) {
	switch {
	case w.Write == nil:
		p.respond(w, Leading)
	case ValidateWrite(w.Write) != nil:
		p.respond(w, Invalid)
	case p.pending[w.ID] != nil:
		p.pending[w.ID].reply = w.reply
	case w.Write.Kind == kv.WritePause:
		p.startArbitratedPause(w)
	case w.Write.Kind == kv.WriteAdvanceArbiter:
		p.advanceArbiter(w)
	case p.store.evaluatesLostKey(w.Write):
		p.respond(w, MayBeLost)
	case len(p.pending) >= maxPendingWrites || p.pendingBytes >= maxPendingBytes:
		p.env.Counters.DroppedWrites.Add(1)
	default:
		if w.Write.Kind == kv.WriteResume {
			w.result = p.resume(w.Write.ExpectedVersion)
		}
		if isImport(w.Write) {
			p.env.importEnd = p.env.now + importSlowTicks*p.env.tuning.getSlowTick()
		}
		w.size, w.arrivedAt = GetWriteSize(w.Write), p.env.now
		if w.Write.Kind == kv.WritePublish {
			w.awaitedIndex = p.throttle.lastLoadIndex
		}
		p.pending[w.ID] = w
		p.pendingBytes += w.size
		p.queue = append(p.queue, w)
	}
}

// admitBySize reports whether w may be evaluated now. If not, w waits in largeQueue.
func (p *writePipeline) admitBySize(w *write) bool {
	if w.largeSize > 0 {
		return true
	}
	size := p.getNamedSize(w.Write)
	if size <= largeWriteSize {
		return true
	}
	if len(p.largeQueue) > 0 || !p.hasRoomForLargeWrite() {
		p.largeQueue = append(p.largeQueue, w)
		return false
	}
	w.largeSize = size
	p.largeBytes += size
	return true
}

// getNamedSize estimates the bytes of the stored values that write reads.
func (p *writePipeline) getNamedSize(write *kv.Write) (total int) {
	if write.Kind == kv.WriteEvaluate {
		_, total = p.GetVersion(write.Key)
	}
	for _, item := range write.Items {
		_, size := p.GetVersion(item.Key)
		total += size
	}
	return min(total, kv.MaxValueSize)
}

// admitLargeWrites moves the oldest large writes to the queue while there is room, and refuses those
// that have waited too long.
func (p *writePipeline) admitLargeWrites() {
	for ; len(p.largeQueue) > 0; p.largeQueue[0], p.largeQueue = nil, p.largeQueue[1:] {
		switch w := p.largeQueue[0]; {
		case p.env.now-w.arrivedAt > maxLargeWait:
			p.env.Counters.DroppedWrites.Add(1)
			p.complete(w, Busy)
		case p.hasRoomForLargeWrite():
			w.largeSize = max(p.getNamedSize(w.Write), 1)
			p.largeBytes += w.largeSize
			p.queue = append(p.queue, w)
		default:
			return
		}
	}
}

func (w *write) respond(kind ResponseKind, store *replicaStore, leader kv.ServerID) {
	response := &Response{ID: w.ID, Shard: store.shard, Kind: kind, Epoch: store.Membership.Epoch, Applied: store.Applied, Leader: leader}
	if kind == Acknowledged || kind == Late {
		response.Result = w.result
	}
	if options := &store.env.options; leader == options.Server {
		response.LeaderTime = options.GetWallTime().UnixMilli()
	}
	w.reply(response)
}

func (p *writePipeline) respond(w *write, kind ResponseKind) {
	w.respond(kind, p.store, p.raft.findLeaderServer())
}

func (p *writePipeline) complete(w *write, kind ResponseKind) {
	p.release(w)
	p.respond(w, kind)
}

func (p *writePipeline) isPending(w *write) bool { return p.pending[w.ID] == w }

func (p *writePipeline) release(w *write) {
	delete(p.pending, w.ID)
	p.pendingBytes -= w.size
	p.largeBytes -= w.largeSize
}

// redirectAll sends the writers to the next leader, which finds their request IDs in the log.
func (p *writePipeline) redirectAll() {
	waiting := slices.Concat(p.queue, p.largeQueue, p.throttle.waiting, p.logged)
	for _, f := range p.fetcher.queue {
		waiting = append(waiting, f.waiting...)
	}
	for _, w := range waiting {
		if p.isPending(w) {
			p.complete(w, NotLeader)
		}
	}
}

// acknowledge answers the writes that a quorum has applied. Commit is not enough: a lookup could
// still find three members that agree on the older version.
func (p *writePipeline) acknowledge() {
	if len(p.logged) == 0 {
		return
	}
	acknowledged := p.progress.getQuorumApplied()
	for len(p.logged) > 0 && p.logged[0].index <= acknowledged {
		w := p.logged[0]
		p.logged[0], p.logged = nil, p.logged[1:]
		p.collectTail(w)
		p.forgetProposal(w)
		p.latency += (p.env.now - w.loggedAt - p.latency) / latencySmoothing
		p.complete(w, Acknowledged)
	}
}

// resumeWaiting queues the writes that wait for no fetch but f.
func (p *writePipeline) resumeWaiting(f *fetch) {
	for _, w := range f.waiting {
		if w.missingCount--; w.missingCount == 0 && p.isPending(w) {
			p.queue = append(p.queue, w)
		}
	}
}

// getHedgeDelay returns how long a fetch or an append waits for the fastest followers before it goes to all.
func (p *writePipeline) getHedgeDelay() time.Duration {
	return min(p.env.tuning.getMinHedgeDelay()+2*p.latency, p.env.tuning.ElectionTimeout)
}

// isAwaited reports whether a write that is not evaluated yet needs the value of f.
func (p *writePipeline) isAwaited(f *fetch) bool {
	return slices.ContainsFunc(f.waiting, func(w *write) bool { return w.index == 0 && p.isPending(w) })
}

// dropWaiting drops the writes that wait for f, which has failed. Their senders resend them.
func (p *writePipeline) dropWaiting(f *fetch) {
	for _, w := range f.waiting {
		if p.isPending(w) {
			p.env.Counters.DroppedWrites.Add(1)
			p.release(w)
		}
	}
}
