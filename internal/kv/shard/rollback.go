package shard

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// diskPosition says that one run of a server's process had synced its disk up to Counter.
type diskPosition struct {
	_           struct{} `cbor:",toarray"`
	Server      kv.ServerID
	Incarnation Incarnation
	Run         uint64
	Counter     uint64
}

// highestPositions holds the highest position of one incarnation, and the highest from any other run.
// One of the two is always from a run other than the one that asks.
type highestPositions [2]diskPosition

// rollbackDetector finds a machine that was restored together with its marker, so that it rebuilds
// its shards. Each server remembers how far its peers' disks got, and a starting server asks them.
// The peers that are reachable may have seen nothing newer, so safety rests on the restoreCheck,
// whose questions travel with these queries.
type rollbackDetector struct {
	records map[Incarnation]*highestPositions
	// latest is the last position of each server, which a leader relays to the other members.
	latest map[kv.ServerID]diskPosition
	// unsaved lists the records that the next synced batch stores.
	unsaved []Incarnation

	// own is this run's identity, with the counter that the disk had at the start.
	own       diskPosition
	startedAt time.Duration
	queryAt   time.Duration
	// unanswered lists the peers that have not yet confirmed own.
	unanswered []kv.ServerID
}

func (w *rollbackDetector) load(disk Disk) error {
	w.records, w.latest = map[Incarnation]*highestPositions{}, map[kv.ServerID]diskPosition{}
	return scanStates(disk, prefixPeerPosition, func(_ []byte, record *highestPositions) { w.records[record[0].Incarnation] = record })
}

func (w *rollbackDetector) start(h *Host) {
	w.own.Run = h.newNonce()
	w.own, w.startedAt = h.getOwnPosition(), h.now
	peers := slices.Clone(h.options.Peers)
	for _, r := range h.replicas {
		for member := range r.store.Membership.listMembers {
			peers = append(peers, member.Server)
		}
	}
	slices.Sort(peers)
	w.unanswered = slices.DeleteFunc(slices.Compact(peers), func(peer kv.ServerID) bool { return peer == w.own.Server })
}

func (w *rollbackDetector) observe(seen diskPosition) {
	record := w.records[seen.Incarnation]
	if record == nil {
		record = &highestPositions{}
		w.records[seen.Incarnation] = record
	}
	switch {
	case seen.Counter > record[0].Counter:
		if seen.Run != record[0].Run {
			record[1] = record[0]
		}
		record[0], w.latest[seen.Server] = seen, seen
	case seen.Run != record[0].Run && seen.Counter > record[1].Counter:
		record[1] = seen
	default:
		return
	}
	if !slices.Contains(w.unsaved, seen.Incarnation) {
		w.unsaved = append(w.unsaved, seen.Incarnation)
	}
}

func (w *rollbackDetector) save(disk Disk) {
	for _, incarnation := range w.unsaved {
		disk.Set(binary.BigEndian.AppendUint64([]byte{prefixPeerPosition}, uint64(incarnation)), encode(w.records[incarnation]))
	}
	w.unsaved = w.unsaved[:0]
}

func (h *Host) getOwnPosition() diskPosition {
	synced := h.syncer.synced
	return diskPosition{Server: h.state.Server, Incarnation: synced.Incarnation, Run: h.rollbackDetector.own.Run, Counter: synced.Counter}
}

// queryCounters asks the peers that have not answered, and every member of each shard whose Raft ID
// is unproven, because any of them may become its leader. It reports whether there is such a shard.
func (h *Host) queryCounters() (isWaiting bool) {
	w := &h.rollbackDetector
	isWaiting = slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.restoreCheck != nil })
	if h.now < w.queryAt || (!isWaiting && len(w.unanswered) == 0) {
		return isWaiting
	}
	queries := map[kv.ServerID][]kv.ShardID{}
	for _, peer := range w.unanswered {
		queries[peer] = nil
	}
	for _, r := range h.replicas {
		if r.restoreCheck == nil {
			continue
		}
		for member := range r.restoreCheck.membership.listMembers {
			if !slices.Contains(queries[member.Server], r.store.shard) {
				queries[member.Server] = append(queries[member.Server], r.store.shard)
			}
		}
	}
	for peer, shards := range queries {
		h.send(peer, message{CounterQuery: true, UnprovenShards: shards})
	}
	// A late answer still counts, so silent peers are asked on, ever less often.
	maxBackoff := h.tuning.IdleHeartbeat
	if isWaiting {
		maxBackoff = h.tuning.ElectionTimeout
	}
	w.queryAt = h.now + h.tuning.getRetryDelay() + min(h.now-w.startedAt, maxBackoff)
	return isWaiting
}

func (h *Host) handleCounterQuery(from kv.ServerID, sender diskPosition, shards []kv.ShardID) {
	record := h.rollbackDetector.records[sender.Incarnation]
	earlier := record[0]
	if earlier.Run == sender.Run {
		earlier = record[1]
	}
	sender.Counter = earlier.Counter
	reply := func(states ...memberState) {
		h.send(from, message{CounterReply: &sender, MemberStates: &memberStates{states}})
	}
	states := make([]memberState, len(shards))
	for index, shard := range shards {
		states[index] = h.describeMember(shard)
		h.commitProofEntry(shard, sender, func(state memberState) { reply(state) })
	}
	reply(states...)
	if slices.Contains(h.rollbackDetector.unanswered, from) {
		h.rollbackDetector.queryAt = 0
	}
	h.Suspect(from)
}

func (h *Host) handleCounterReply(from kv.ServerID, reply diskPosition, states *memberStates) {
	w := &h.rollbackDetector
	if reply.Run != w.own.Run {
		return
	}
	if reply.Counter > w.own.Counter && reply.Incarnation == h.state.Marker.Incarnation {
		h.retireDisk(fmt.Sprintf("the disk had counter %d at the start, but server %d saw %d", w.own.Counter, from, reply.Counter), reply.Counter)
	}
	w.unanswered = slices.DeleteFunc(w.unanswered, func(peer kv.ServerID) bool { return peer == from })
	if states == nil {
		return
	}
	for _, state := range states.List {
		if r := h.findReplica(state.Shard); r != nil {
			r.handleMemberState(from, state)
		}
	}
}

// reportRegression tells a peer the highest position that this server saw of its disk, if the peer is behind that. Its
// envelope may only have been overtaken, or its machine was resumed from a memory snapshot, which no check at start finds.
func (h *Host) reportRegression(from kv.ServerID, sender diskPosition) {
	if highest := h.rollbackDetector.records[sender.Incarnation][0]; sender.Counter < highest.Counter {
		h.send(from, message{SeenPosition: new(highest)})
	}
}

// retireDiskIfBehind retires the disk if a peer saw it at a counter that this process has not written.
func (h *Host) retireDiskIfBehind(seen diskPosition) {
	if own := h.state.Marker; seen.Incarnation == own.Incarnation && seen.Counter > own.Counter {
		h.retireDisk(fmt.Sprintf("the disk has counter %d, but a peer saw %d", own.Counter, seen.Counter), seen.Counter)
	}
}
