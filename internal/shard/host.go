// Package shard runs one server's members of all its shards: Raft, the evaluation and
// acknowledgement of writes, the reduction of full copies to fragments, the detection of stale
// disks, and the replacement of holders.
//
// A Host has no goroutine, clock or socket. Its owner calls Receive and Submit as input arrives,
// then Flush, which persists the work of all shards in one batch and sends what depends on it.
package shard

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/model"
)

// maxEnvelopeSize starts a new envelope. One message can be larger, up to about 2*MaxWriteSize.
const maxEnvelopeSize = 1 << 20

// Host is one server's part of the cluster. It is not safe for concurrent use, except for Pins
// and Counters.
type Host struct {
	// Pins holds the views that exports read.
	Pins     Pins
	Counters Counters

	options Options
	tuning  *Tuning
	disk    Disk
	state   serverState
	// replicas is sorted by shard, so that the order of work does not depend on a map's.
	replicas []*replica
	witness  witness
	scanner  scanner
	// isZoneDead reports the zones that were deleted by catalog version deadZonesVersion.
	isZoneDead       func(model.ZoneID) bool
	deadZonesVersion model.CatalogVersion

	// now is the time of the current call.
	now      time.Duration
	nextTick time.Duration
	// outbox holds the messages that wait for the batch, immediate those that do not depend on it.
	outbox, immediate map[model.ServerID][]message
	// mustSync says that something in outbox depends on the batch.
	mustSync bool
	// err is the first disk error. After it the host neither sends nor acknowledges.
	err error

	keyBuffer, valueBuffer, fragmentBuffer []byte
}

// Receive handles a payload that another Host sent. It fails only if the payload is malformed.
func (h *Host) Receive(from model.ServerID, payload []byte) error {
	received, err := decode[envelope](payload)
	if err != nil || h.err != nil {
		return err
	}
	h.beginCall()
	h.witness.observe(received.Sender)
	for i := range received.Messages {
		if err := h.handleMessage(from, received.Sender, &received.Messages[i]); err != nil {
			return err
		}
	}
	return nil
}

func (h *Host) handleMessage(from model.ServerID, sender sighting, m *message) error {
	r := h.findReplica(m.Shard)
	switch {
	case m.CounterQuery:
		h.handleCounterQuery(from, sender)
	case m.CounterReply != nil:
		h.handleCounterReply(from, *m.CounterReply)
	case r != nil:
		return r.handleMessage(from, m)
	case m.Notice != nil:
		// The leader takes this server for a member, so its disk was lost.
		h.addReplica(m.Shard).contact = from
	case m.PageRequest != nil:
		h.send(from, message{Shard: m.Shard, Page: &pageReply{Nonce: m.PageRequest.Nonce, Slot: h.options.Slot}})
	}
	return nil
}

// Submit handles a front end's request. reply is called at most once, during this or a later call;
// a request that is dropped gets no reply.
func (h *Host) Submit(request *Request, reply func(*Response)) {
	h.beginCall()
	r := h.findReplica(request.Shard)
	if r == nil || h.err != nil {
		reply(&Response{ID: request.ID, Shard: request.Shard, Kind: NotLeader})
		return
	}
	r.submit(&write{Request: request, reply: reply})
}

// Flush runs the timers that are due, commits the batch and sends the messages. It returns the
// time by which it must be called again, even without input. An error is final: the disk has
// failed, and the host has stopped serving.
func (h *Host) Flush() (next time.Duration, err error) {
	h.now = h.options.Now()
	if h.err == nil {
		if h.now >= h.nextTick {
			h.tick()
		}
		h.scanner.advance()
		for _, r := range h.replicas {
			r.prepare()
		}
		h.sendAll(h.immediate)
		h.commit(h.mustSync)
	}
	if h.err != nil {
		h.Close()
		return 0, h.err
	}
	next = min(h.nextTick, h.scanner.getDeadline())
	for _, r := range h.replicas {
		if r.finish() {
			next = h.now
		}
	}
	h.sendAll(h.outbox)
	return next, nil
}

// Close stops serving and releases the tables and pins. It leaves the disk open.
func (h *Host) Close() {
	for _, r := range h.replicas {
		r.stopServing()
		h.options.Tables.Drop(r.shard)
	}
	h.replicas = nil
	h.Pins.expire(func(*pin) bool { return true })
}

// beginCall reads the clock and ends an idle period.
func (h *Host) beginCall() {
	h.now = h.options.Now()
	h.nextTick = min(h.nextTick, h.now+h.tuning.getTick())
}

func (h *Host) tick() {
	isBusy := h.queryCounters()
	for _, r := range h.replicas {
		isBusy = r.tick() || isBusy
	}
	if position := slices.IndexFunc(h.replicas, (*replica).isUnclaimed); position >= 0 {
		h.dropReplica(h.replicas[position])
	}
	h.Pins.tick(h.now)
	h.nextTick = h.now + h.tuning.getSlowTick()
	if isBusy {
		h.nextTick = h.now + h.tuning.getTick()
	}
}

// commit applies the batch. A synced one advances the disk counter, and then the marker.
func (h *Host) commit(sync bool) {
	if h.err != nil {
		return
	}
	if !sync {
		h.fail(h.disk.Commit(false))
		return
	}
	state := h.state
	state.Marker.Counter++
	h.disk.Set([]byte{prefixServer}, encode(&state))
	h.witness.save(h.disk)
	if h.fail(h.disk.Commit(true)) || h.fail(h.disk.WriteMarker(state.Marker)) {
		return
	}
	h.state, h.mustSync = state, false
	h.Counters.Syncs.Add(1)
	for _, r := range h.replicas {
		r.durable = r.saved
	}
}

// fail records a disk error, and reports whether there was one.
func (h *Host) fail(err error) bool {
	h.err = cmp.Or(h.err, err)
	return err != nil
}

// send queues m until the batch is committed.
func (h *Host) send(to model.ServerID, m message) { h.outbox[to] = append(h.outbox[to], m) }

// sendImmediately queues m, which must not depend on the batch, to leave before the commit.
func (h *Host) sendImmediately(to model.ServerID, m message) {
	h.immediate[to] = append(h.immediate[to], m)
}

func (h *Host) sendAll(queues map[model.ServerID][]message) {
	if len(queues) == 0 {
		return
	}
	for _, to := range slices.Sorted(maps.Keys(queues)) {
		for messages := queues[to]; len(messages) > 0 && to != h.options.Server && h.err == nil; {
			count, size := 0, 0
			for ; count < len(messages) && size < maxEnvelopeSize; count++ {
				size += messages[count].getSize()
			}
			h.options.Send(to, encode(&envelope{Sender: h.getOwnSighting(), Messages: messages[:count]}))
			messages = messages[count:]
		}
	}
	clear(queues)
}

func (h *Host) searchReplica(shard model.ShardID) (int, bool) {
	return slices.BinarySearchFunc(h.replicas, shard, func(r *replica, shard model.ShardID) int { return cmp.Compare(r.shard, shard) })
}

func (h *Host) findReplica(shard model.ShardID) *replica {
	if position, found := h.searchReplica(shard); found {
		return h.replicas[position]
	}
	return nil
}

// addReplica returns the replica of shard, which starts without a Raft ID if it is new.
func (h *Host) addReplica(shard model.ShardID) *replica {
	position, found := h.searchReplica(shard)
	if !found {
		h.replicas = slices.Insert(h.replicas, position, newReplica(h, shard))
	}
	return h.replicas[position]
}

// dropReplica deletes everything that the server holds of r's shard.
func (h *Host) dropReplica(r *replica) {
	h.disk.Delete(makeShardKey(prefixReplica, r.shard))
	h.disk.DeleteRange(makeRecordRange(r.shard, model.Key{}, model.MaxKey))
	h.options.Tables.Drop(r.shard)
	h.replicas = slices.DeleteFunc(h.replicas, func(other *replica) bool { return other == r })
	h.mustSync = true
}

// newNonce returns a random number that is not 0.
func (h *Host) newNonce() uint64 { return h.options.Random.Uint64()>>2 | 1<<62 }
