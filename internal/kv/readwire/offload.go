package readwire

import (
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// The servers of a cell also pass whole lookups to each other. The data of an item is opaque here.
//
//	requests   offloadTag, items; without items it is a probe
//	responses  offloadTag, 1 if the sender accepts lookups or else 0, an S2 block of items
//	item       ID, len(Data), Data; a response without Data declines its lookup
//
// DNS answers repeat the zone's shared records, so the compression halves their datagrams.
const (
	offloadTag                = 0x80
	offloadResponseHeaderSize = 2
	// maxOffloadOverhead bounds what a payload of one item adds to its Data, with the framing of an incompressible block.
	maxOffloadOverhead = offloadResponseHeaderSize + binary.MaxVarintLen64 + 3*binary.MaxVarintLen32
	// maxCompressionRatio bounds the items of a payload, as a multiple of its size limit.
	maxCompressionRatio = 3
)

// IsOffload reports whether payload holds offloaded lookups, or their results, and no reads.
func IsOffload(payload []byte) bool { return len(payload) > 0 && payload[0] == offloadTag }

// GetMaxOffloadSize returns the size of the largest Data that fits a payload of payloadLimit bytes.
func GetMaxOffloadSize(payloadLimit int) int { return payloadLimit - maxOffloadOverhead }

// OffloadItems is a sequence of encoded items.
type OffloadItems []byte

// Append adds an item. data must not exceed GetMaxOffloadSize.
func (items *OffloadItems) Append(id uint64, data []byte) {
	*items = append(binary.AppendUvarint(binary.AppendUvarint(*items, id), uint64(len(data))), data...)
}

// Take removes the first item. It returns false if there is none, or if that is malformed.
func (items *OffloadItems) Take() (id uint64, data []byte, ok bool) {
	reader := wire.MakeReader(*items)
	if id, data = reader.ReadNumber(), reader.ReadField(); reader.IsInvalid() {
		return 0, nil, false
	}
	*items = reader.GetRest()
	return id, data, true
}

// getPrefix returns the first item, and as many further ones as keep the result within maxSize bytes.
func (items OffloadItems) getPrefix(maxSize int) OffloadItems {
	size := 0
	for remaining := items; ; size = len(items) - len(remaining) {
		if _, _, ok := remaining.Take(); !ok || size > 0 && len(items)-len(remaining) > maxSize {
			return items[:size]
		}
	}
}

// OffloadCodec converts between items and payloads. Each result is valid until the next call of the same method.
type OffloadCodec struct{ payload, block, items []byte }

// EncodeRequests moves the first items into a payload of at most payloadLimit bytes.
func (c *OffloadCodec) EncodeRequests(items *OffloadItems, payloadLimit int) []byte {
	prefix := items.getPrefix(payloadLimit - 1)
	c.payload, *items = append(append(c.payload[:0], offloadTag), prefix...), (*items)[len(prefix):]
	return c.payload
}

// GetOffloadRequests returns the items of a payload of requests for which IsOffload is true.
func GetOffloadRequests(payload []byte) OffloadItems { return payload[1:] }

// EncodeResponses is EncodeRequests for responses.
func (c *OffloadCodec) EncodeResponses(items *OffloadItems, isAccepting bool, payloadLimit int) []byte {
	if c.payload = append(c.payload[:0], offloadTag, 0); isAccepting {
		c.payload[1] = 1
	}
	blockLimit, previousSize := payloadLimit-offloadResponseHeaderSize, math.MaxInt
	for prefix := items.getPrefix(maxCompressionRatio * blockLimit); ; prefix = prefix.getPrefix(len(prefix) * blockLimit / len(c.block)) {
		if c.block = s2.Encode(c.block[:cap(c.block)], prefix); len(c.block) <= blockLimit || len(prefix) == previousSize {
			c.payload, *items = append(c.payload, c.block...), (*items)[len(prefix):]
			return c.payload
		}
		previousSize = len(prefix)
	}
}

// DecodeResponses takes a payload of responses for which IsOffload is true. Its error is ErrMalformed.
func (c *OffloadCodec) DecodeResponses(payload []byte) (items OffloadItems, isAccepting bool, err error) {
	block := payload[min(offloadResponseHeaderSize, len(payload)):]
	if size, err := s2.DecodedLen(block); err != nil || size > maxCompressionRatio*transport.MaxPayloadLimit {
		return nil, false, ErrMalformed
	}
	if c.items, err = s2.Decode(c.items[:cap(c.items)], block); err != nil {
		return nil, false, ErrMalformed
	}
	return c.items, payload[1] == 1, nil
}
