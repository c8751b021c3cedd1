package shard

import (
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// Host is one server's part of the cluster. It is not safe for concurrent use, except for Pins
// and Counters.
type Host struct {
	environment
	serverStore

	// replicas is sorted by shard, so that the order of work does not depend on a map's.
	replicas []*replica
	// replicaShards holds the shard of each, so that a search reads no replica.
	replicaShards []kv.ShardID
	// provenIDs is the list in the runtime marker.
	provenIDs, provenIDBuffer []ReplicaID
	// formerMemberships tells a restored peer where the shards went that this server has left.
	formerMemberships map[kv.ShardID]Membership
	// startIDs holds the Raft ID of each shard at the start of the process. An entry outlives its replica.
	startIDs  map[kv.ShardID]RaftID
	scanner   scanner
	relays    relays
	evacuator evacuator

	nextTick time.Duration
	// active lists the replicas that the running flush has visited, or that have records left to reduce.
	active   []*replica
	received envelope
}

// Receive handles a payload that another Host sent, and may retain it. It fails only if the payload is malformed.
func (h *Host) Receive(from kv.ServerID, payload []byte) error {
	if cellwire.IsPayload(payload) {
		return h.receiveFromCell(from, payload)
	}
	received := &h.received
	defer func() { clear(received.Messages) }()
	if err := decodeEnvelope(payload, received); err != nil || h.err != nil {
		return err
	}
	h.raiseDiskFormat(received.Format)
	h.resumeTicks()
	delete(h.outbox.silent, from)
	h.failures.RecordContact(from, h.now)
	h.rollbackDetector.observe(received.Sender)
	h.reportRegression(from, received.Sender)
	for i := range received.Messages {
		if err := h.handleMessage(from, received.Sender, &received.Messages[i]); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) handleMessage(from kv.ServerID, sender diskPosition, m *message) error {
	r := h.findReplica(m.Shard)
	if r != nil && m.concernsOneReplica() {
		r.hasInput = true
	} else {
		h.hasOtherInput = true
	}
	h.recordLoad(from, m.Load)
	switch {
	case m.CounterQuery:
		h.handleCounterQuery(from, sender, m.UnprovenShards)
	case m.CounterReply != nil:
		h.handleCounterReply(from, *m.CounterReply, m.MemberStates)
	case m.SeenPosition != nil:
		h.retireDiskIfBehind(*m.SeenPosition)
	case m.RelayedRequest != nil:
		return h.handleRelayedRequest(from, m.RelayedRequest)
	case m.RelayedResponse != nil:
		return h.handleRelayedResponse(m.RelayedResponse)
	case m.Ping != nil:
		if !h.hasUnusableDisk() {
			h.sendWithLoad(from, message{Pong: m.Ping})
		}
	case m.ArbiterQuery != nil:
		h.send(from, message{Shard: m.Shard, ArbiterReply: h.arbiter.answerQuery(m.ArbiterQuery)})
	case m.Pong != nil:
		h.handlePong(from, sender.Run, m.Pong)
	case m.CellPaths != nil:
		h.cellPaths.RecordReports(from, m.CellPaths, h.now)
	case m.Suspects != nil:
		h.failures.RecordSuspects(from, m.Suspects, h.now)
	case m.IsStopping:
		h.failures.RecordStop(from, sender.Run)
	case m.OfferRequest != nil:
		h.handleOfferRequest(from, m.OfferRequest)
	case m.Offer != nil && m.Offer.IsWithdrawn:
		h.handleWithdrawal(from, r, m.Offer.Vacancy)
	case m.Offer != nil:
		h.handleOffer(from, *m.Offer)
	case m.OfferSearch != nil:
		h.handleOfferSearch(from, m.OfferSearch)
	case m.FoundOffer != nil:
		h.evacuator.rounds.SetFinder(*m.FoundOffer, from)
	case m.Invitation != nil:
		h.handleInvitation(from, m.Shard, m.Invitation)
	case r != nil:
		return r.handleMessage(from, m)
	case m.Notice != nil:
		// The leader takes this server for a member, so its disk was lost.
		h.addReplica(m.Shard).joiner.contact = from
	case m.Join != nil && h.formerMemberships[m.Shard].Version > m.Join.Known:
		// Every member that the sender knows may have left while it was away.
		h.send(from, message{Shard: m.Shard, Membership: &membershipReply{Membership: h.formerMemberships[m.Shard]}})
	case m.PageRequest != nil:
		h.send(from, message{Shard: m.Shard, Page: &pageReply{Nonce: m.PageRequest.Nonce, Slot: h.options.Slot}})
	}
	return nil
}

// Submit handles a front end's request. reply is called during this or a later call, and for a write
// at most once. A request that is dropped gets no reply.
func (h *Host) Submit(request *Request, reply func(*Response)) {
	h.resumeTicks()
	r := h.findReplica(request.Shard)
	if r == nil || h.err != nil {
		reply(&Response{ID: request.ID, Shard: request.Shard, Kind: NotLeader})
		return
	}
	r.hasInput = true
	r.submit(&write{Request: request, reply: reply})
}

// Flush runs the timers that are due, sends the messages and commits the batch. It returns the
// time by which it must be called again, even without input. An error is final: the disk has
// failed, and the host has stopped serving. The caller must still call Close.
func (h *Host) Flush() (next time.Duration, err error) {
	h.now, h.hedgeAt = h.options.Now(), math.MaxInt64
	hasMoreWork := false
	if h.err == nil {
		isTickDue := h.now >= h.nextTick
		if isTickDue {
			h.tick()
		}
		h.checkMemory()
		h.scanner.advance()
		h.piggybackHeartbeats()
		visitsAll := h.hasOtherInput || isTickDue
		h.hasOtherInput = false
		for _, r := range h.replicas {
			isVisited := r.hasInput || visitsAll || h.now >= r.dueAt
			if isVisited || r.isReducing {
				h.active = append(h.active, r)
			}
			if isVisited {
				hasMoreWork = h.flushReplica(r) || hasMoreWork
			}
			h.hedgeAt = min(h.hedgeAt, r.dueAt)
		}
		hasMoreWork = h.applyLargeEntries() || hasMoreWork
		h.spreadResignation()
		// The sync overlaps the sends and the reduction.
		h.commitAndStartSync(false)
		if h.sendOutbox(); h.err == nil {
			h.hedgeAt = min(h.hedgeAt, h.cellSender.Flush(h.now))
		}
		hasMoreWork = h.reduceAll() || hasMoreWork
		h.commitAndStartSync(isTickDue)
		h.active = slices.Delete(h.active, 0, len(h.active))
	}
	switch {
	case h.err != nil:
		h.stopServing()
		return 0, h.err
	case hasMoreWork:
		return h.now, nil
	}
	// An overdue scrub waits for the reply to another scan, which causes a flush.
	if h.scanner.nextScrubAt > h.now {
		return min(h.nextTick, h.hedgeAt, h.scanner.nextScrubAt), nil
	}
	return min(h.nextTick, h.hedgeAt), nil
}

// flushReplica is r.flush, and schedules the next visit of r.
func (h *Host) flushReplica(r *replica) (hasMoreWork bool) {
	othersDueAt := h.hedgeAt
	h.hedgeAt = math.MaxInt64
	hasMoreWork = r.flush()
	r.dueAt, h.hedgeAt = h.hedgeAt, othersDueAt
	r.hasInput = hasMoreWork || (r.leader != nil && r.leader.needsEveryFlush())
	return hasMoreWork
}

// Close stops serving and releases the tables and pins. It leaves the disk open.
func (h *Host) Close() {
	h.stopServing()
	for _, r := range h.replicas {
		r.cache.clear()
		h.options.Tables.Drop(r.store.shard)
	}
	h.replicas, h.replicaShards, h.replicaStores = nil, nil, nil
}

func (h *Host) stopServing() {
	for _, r := range h.replicas {
		r.store.stopServing()
	}
	h.Pins.releaseAll()
}

// beginCall precedes input that may concern any replica.
func (h *Host) beginCall() {
	h.resumeTicks()
	h.hasOtherInput = true
}

// resumeTicks reads the clock and ends an idle period.
func (h *Host) resumeTicks() {
	h.now = h.options.Now()
	h.nextTick = min(h.nextTick, h.now+h.tuning.getTick())
}

func (h *Host) tick() {
	lateness := min(h.now-h.nextTick, h.tuning.ElectionTimeout)
	h.lag += (lateness - h.lag) / lagSmoothing
	h.hasWarmedCache = false
	h.updateDemotion()
	h.trackFullDisk()
	h.detectFailures()
	h.updateEstimates()
	h.sendRemainingTime()
	isBusy := h.queryCounters()
	for _, r := range h.replicas {
		isBusy = r.tick() || isBusy
	}
	if position := slices.IndexFunc(h.replicas, func(r *replica) bool { return r.joiner.isOrphaned() }); position >= 0 {
		h.dropReplica(h.replicas[position])
	}
	isBusy = h.advancePurge() || isBusy
	isBusy = h.advanceEvacuations() || isBusy
	isBusy = h.sendDatagramPings(isBusy) || isBusy
	h.relays.expire(h.now)
	isBusy = h.outbox.expire(h.now-lazyTicks*h.tuning.getTick()) || isBusy
	h.Pins.tick(h.now)
	h.nextTick = h.now + h.tuning.getSlowTick()
	if isBusy || h.outbox.silent.hasSilentServer() {
		h.pingMembers()
	}
	if isBusy {
		h.nextTick = h.now + h.tuning.getTick()
	} else {
		h.releaseBuffers()
	}
	h.measureCellPaths(isBusy)
}

// releaseBuffers drops the buffers and maps of an idle host. They keep the size of the largest burst, such as an import.
func (h *Host) releaseBuffers() {
	h.outbox.buffer, h.scratch = nil, scratch{}
	for _, r := range h.replicas {
		if r.leader != nil && len(r.leader.writes.proposed) == 0 {
			r.leader.writes.proposed = map[kv.Key]proposedValue{}
		}
	}
}

func (h *Host) searchReplica(shard kv.ShardID) (int, bool) {
	return slices.BinarySearch(h.replicaShards, shard)
}

func (h *Host) findReplica(shard kv.ShardID) *replica {
	if position, found := h.searchReplica(shard); found {
		return h.replicas[position]
	}
	return nil
}

// addReplica returns the replica of shard, which starts without a Raft ID if it is new.
func (h *Host) addReplica(shard kv.ShardID) *replica {
	position, found := h.searchReplica(shard)
	if !found {
		h.replicas = slices.Insert(h.replicas, position, newReplica(h, shard))
		h.replicaShards = slices.Insert(h.replicaShards, position, shard)
		h.replicaStores = slices.Insert(h.replicaStores, position, h.replicas[position].store)
	}
	return h.replicas[position]
}

// dropReplica deletes everything that the server holds of r's shard, except for its last membership.
func (h *Host) dropReplica(r *replica) {
	h.recordDeparture(r)
	if r.store.Membership.Version > h.formerMemberships[r.store.shard].Version {
		h.formerMemberships[r.store.shard] = r.store.Membership
		h.disk.Set(makeShardKey(prefixFormerMembership, r.store.shard), encode(&r.store.Membership))
	}
	h.disk.Delete(makeShardKey(prefixReplica, r.store.shard))
	h.disk.Reclaim(makeRecordRange(r.store.shard, kv.Key{}, kv.MaxKey))
	r.store.receipts.clear(h.disk, r.store.shard)
	h.options.Tables.Drop(r.store.shard)
	h.replicas = slices.DeleteFunc(h.replicas, func(other *replica) bool { return other == r })
	h.replicaShards = slices.DeleteFunc(h.replicaShards, func(shard kv.ShardID) bool { return shard == r.store.shard })
	h.replicaStores = slices.DeleteFunc(h.replicaStores, func(store *replicaStore) bool { return store == r.store })
	h.syncer.isRequested = true
}

// wakeCatalogFollower follows the failure of leader in a data shard. A quiescent catalog shard would miss that leader only after seconds,
// and the revocation of a cell that has failed with it needs the catalog.
func (h *Host) wakeCatalogFollower(leader kv.ServerID) {
	if r := h.findReplica(kv.CatalogShard); r != nil && r.raft.findLeaderServer() == leader && h.feedsCells() {
		r.follower.resumeHeartbeats()
	}
}

// Suspect wakes the shards that server is a member of, because it has started or may have stopped.
func (h *Host) Suspect(server kv.ServerID) {
	h.beginCall()
	for _, r := range h.replicas {
		if r.store.Membership.hasServer(server) {
			r.resumeHeartbeats()
		}
	}
}
