package shard

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// Lookups travel in datagrams, and the messages between members over TCP. A server that has lost only UDP has failed
// too, so the failure detector also pings in datagrams. Such a ping is a probe of a shard that no server holds, with the
// time of sending as its ID.
const pingShard kv.ShardID = math.MaxUint32

// busyPingTicks separates the datagram pings of a host that ticks anyway. A failure is noticed only at the next ping.
const busyPingTicks = 4

// sendDatagramPings reports whether it needs the next tick soon.
func (h *Host) sendDatagramPings(isHostBusy bool) (isBusy bool) {
	if h.options.SendDatagram == nil || !h.canEvacuate() {
		return false
	}
	return h.failures.SendDatagramPings(h.now, busyPingTicks*h.tuning.getTick(), isHostBusy, h.sendDatagramPing)
}

func (h *Host) sendDatagramPing(to kv.ServerID) {
	request := Request{Shard: pingShard}
	binary.BigEndian.PutUint64(request.ID[:], uint64(h.now))
	h.options.SendDatagram(to, request.Encode())
}

// ReceiveDatagram handles the response to a payload of Options.SendDatagram.
func (h *Host) ReceiveDatagram(from kv.ServerID, response *Response) {
	h.resumeTicks()
	roundTrip := h.now - time.Duration(binary.BigEndian.Uint64(response.ID[:]))
	h.failures.RecordDatagramPong(from, roundTrip, h.now)
	for _, round := range h.evacuator.rounds {
		if h.now < round.ExpiresAt && slices.Contains(round.Awaited, from) {
			h.send(from, message{OfferRequest: round.Request})
		}
	}
}
