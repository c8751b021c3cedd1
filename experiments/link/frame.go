package link

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A frame is a version byte and a header, followed by any number of items. All other integers are uvarints.
//
//	header  session, number, backlogged flows, acknowledged session, newest acknowledged number, missing bits, ack delay in microseconds
//	item    priority << 1 | has a detour; with a detour: origin, destination; flow, milliseconds until the deadline, len(payload), payload
const (
	frameVersion    = 1
	maxHeaderSize   = 1 + 3*binary.MaxVarintLen32 + 4*binary.MaxVarintLen64
	maxItemOverhead = 1 + 5*binary.MaxVarintLen32
	ackBitmapSize   = 64
)

// ErrMalformed means that a frame cannot be decoded.
var ErrMalformed = errors.New("malformed link frame, or an unknown format version")

// acknowledgement lists the received frames of one session, among the last ackBitmapSize.
type acknowledgement struct {
	session uint32
	newest  uint64
	// Bit i of missing is set if frame newest - i has not arrived.
	missing uint64
}

func (a *acknowledgement) contains(number uint64) bool {
	return number <= a.newest && a.newest-number < ackBitmapSize && a.missing>>(a.newest-number)&1 == 0
}

func (a *acknowledgement) add(number uint64) {
	if number > a.newest {
		a.newest, a.missing = number, ^(^a.missing << (number - a.newest))
	}
	a.missing &^= 1 << (a.newest - number)
}

type header struct {
	session uint32
	// number counts the frames of one session and link from 1. It is 0 in a bare acknowledgement.
	number          uint64
	acknowledgement acknowledgement
	// ackDelay is the time since the newest acknowledged frame arrived.
	ackDelay time.Duration
	// backloggedFlows have replies that the sender's window holds back.
	backloggedFlows flowMask
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendFrame(buffer []byte, h *header, items []item, now time.Duration) []byte {
	a := &h.acknowledgement
	buffer = appendUvarints(append(buffer, frameVersion), uint64(h.session), h.number, uint64(h.backloggedFlows),
		uint64(a.session), a.newest, a.missing, uint64(min(h.ackDelay.Microseconds(), math.MaxUint32)))
	for i := range items {
		buffer = append(appendItemHeader(buffer, &items[i], now), items[i].Payload...)
	}
	return buffer
}

func appendItemHeader(buffer []byte, sent *item, now time.Duration) []byte {
	if sent.destination == 0 {
		buffer = append(buffer, byte(sent.Priority)<<1)
	} else {
		buffer = appendUvarints(append(buffer, byte(sent.Priority)<<1|1), uint64(sent.origin), uint64(sent.destination))
	}
	return appendUvarints(buffer, uint64(sent.Flow), uint64(min((sent.Deadline-now).Milliseconds(), math.MaxUint32)), uint64(len(sent.Payload)))
}

func getEncodedSize(sent *item, now time.Duration) int {
	var buffer [maxItemOverhead]byte
	return len(appendItemHeader(buffer[:0], sent, now)) + len(sent.Payload)
}

type decoder struct {
	remaining []byte
	hasFailed bool
}

func (d *decoder) readUvarint(maxValue uint64) uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 || value > maxValue {
		d.remaining, d.hasFailed = nil, true
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *decoder) readUint32() uint32 { return uint32(d.readUvarint(math.MaxUint32)) }

// decodeFrame returns items whose payloads alias frame.
func decodeFrame(frame []byte, now time.Duration) (h header, items []item, err error) {
	if len(frame) == 0 || frame[0] != frameVersion {
		return h, nil, ErrMalformed
	}
	d := decoder{remaining: frame[1:]}
	h.session, h.number, h.backloggedFlows = d.readUint32(), d.readUvarint(math.MaxUint64), flowMask(d.readUvarint(math.MaxUint64))
	h.acknowledgement = acknowledgement{d.readUint32(), d.readUvarint(math.MaxUint64), d.readUvarint(math.MaxUint64)}
	h.ackDelay = time.Duration(d.readUint32()) * time.Microsecond
	for len(d.remaining) > 0 {
		kind, received := d.readUvarint(uint64(priorityCount)<<1-1), item{queuedAt: now}
		if received.Priority = Priority(kind >> 1); kind&1 != 0 {
			received.origin, received.destination = kv.ServerID(d.readUint32()), kv.ServerID(d.readUint32())
		}
		received.Flow, received.Deadline = d.readUint32(), now+time.Duration(d.readUint32())*time.Millisecond
		size := uint64(d.readUint32())
		if size > uint64(len(d.remaining)) {
			return h, nil, ErrMalformed
		}
		received.Payload, d.remaining = d.remaining[:size:size], d.remaining[size:]
		items = append(items, received)
	}
	if d.hasFailed {
		return h, nil, ErrMalformed
	}
	return h, items, nil
}
