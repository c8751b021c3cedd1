// Package readwire encodes the requests and responses of quorum reads. One payload holds many of either, and
// package transport seals it into a datagram. It performs no I/O.
package readwire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A payload is a header and any number of requests, or of responses. Integers without a size are
// uvarints. An ID is a signed varint: the difference from the previous ID of the payload.
//
//	header    format version (1 byte), unused (1 byte), SentAt (8 bytes, little-endian)
//	request   Operation (1 byte), ID; except for a probe: Shard, Key (16 bytes); for a write-back: reply
//	response  Status (1 byte), ID; for StatusOK, StatusPart and StatusFragment: reply; for StatusHint: len(Data), Data
//	reply     Epoch, CatalogVersion, AsOf, Version, len(Data)<<2 | Kind, Data
//
// An Absent reply with one byte of Data has MayBeLost set.
//
// In Version2, Operation may have hintFlag set, and a read that accepts a fragment has FragmentIndex + 1 in fragmentMask.
// A reply ends with Applied - AsOf, a signed varint, and an Absent one has AbsentSince in place of Version.
//
// Two flags occur only in the messages of a cell, and so only from kv.Format4 on. An Operation with cellFlag has the Generation before
// its Shard, and a Status with pendingFlag has a reply with IsPending.
const (
	cellFlag      = 0x80
	pendingFlag   = 0x40
	fragmentShift = 3
	fragmentMask  = 7 << fragmentShift
	hintFlag      = 0x40
	headerSize    = 10
	kindBits      = 2
	// maxItemOverhead bounds the size of a request or response without its Data.
	maxItemOverhead = 1 + kv.KeySize + 5*binary.MaxVarintLen64 + 3*binary.MaxVarintLen32
)

// Version is the format version of a payload. Responses have the version of their requests.
type Version uint8

// The values are part of the wire format.
const (
	// Version1 is only answered. A process of the previous release can send it until it has read the catalog.
	Version1 Version = 1
	// Version2 adds hints and applied indexes.
	Version2 Version = 2
)

// GetVersion returns the version of payload, or 0 if it has no known one.
func GetVersion(payload []byte) Version {
	if len(payload) < headerSize || Version(payload[0]) > Version2 {
		return 0
	}
	return Version(payload[0])
}

// ErrMalformed means that a payload cannot be decoded.
var ErrMalformed = errors.New("malformed lookup payload, or an unknown format version")

// StreamMethod carries a payload of one request, and one of its response, if either does not fit a datagram.
var StreamMethod = transport.Method[[]byte, []byte]{Name: "lookup.Serve"}

// GetMaxDataSize returns the size of the largest Data that fits a payload of payloadLimit bytes.
func GetMaxDataSize(payloadLimit int) int { return payloadLimit - headerSize - maxItemOverhead }

// Encoder builds one payload.
type Encoder struct {
	// Version applies from the next payload on; 0 means Version1.
	Version Version
	payload []byte
	lastID  quorumread.RequestID
}

// GetPayload returns the payload, which is valid until the next change.
func (e *Encoder) GetPayload() []byte { return e.payload }

// Reset empties the payload and keeps its memory.
func (e *Encoder) Reset() { e.payload, e.lastID = e.payload[:0], 0 }

// IsEmpty reports whether the payload has no item.
func (e *Encoder) IsEmpty() bool { return len(e.payload) == 0 }

// HasCapacity reports whether an item with dataSize bytes of Data keeps the payload within maxSize.
func (e *Encoder) HasCapacity(dataSize, maxSize int) bool {
	return max(len(e.payload), headerSize)+maxItemOverhead+dataSize <= maxSize
}

// beginItem also makes the header describe this item.
func (e *Encoder) beginItem(itemType uint8, id quorumread.RequestID, sentAt quorumread.MonotonicTime) {
	if e.IsEmpty() {
		e.payload = append(e.payload, make([]byte, headerSize)...)
		e.payload[0] = byte(max(e.Version, Version1))
	}
	binary.LittleEndian.PutUint64(e.payload[2:], uint64(sentAt))
	e.payload = binary.AppendVarint(append(e.payload, itemType), int64(id-e.lastID))
	e.lastID = id
}

// AppendRequest adds request to a payload of requests.
func (e *Encoder) AppendRequest(request *quorumread.Request) {
	start := max(len(e.payload), headerSize)
	e.beginItem(uint8(request.Operation), request.ID, request.SentAt)
	if request.NeedsHint && Version(e.payload[0]) >= Version2 {
		e.payload[start] |= hintFlag
	}
	if request.AcceptsFragment && request.Operation == quorumread.OperationRead && Version(e.payload[0]) >= Version2 {
		e.payload[start] |= byte(request.FragmentIndex+1) << fragmentShift
	}
	if request.Generation != 0 {
		e.payload[start] |= cellFlag
		e.payload = binary.AppendUvarint(e.payload, uint64(request.Generation))
	}
	if request.Operation != quorumread.OperationProbe {
		e.payload = append(binary.AppendUvarint(e.payload, uint64(request.Shard)), request.Key[:]...)
	}
	if request.Operation == quorumread.OperationWriteBack {
		e.appendReply(&request.WriteBack)
	}
}

func hasReply(status quorumread.Status) bool {
	return status == quorumread.StatusOK || status == quorumread.StatusPart || status == quorumread.StatusFragment
}

// AppendResponse adds response to a payload of responses.
func (e *Encoder) AppendResponse(response *quorumread.Response) {
	itemType := uint8(response.Status)
	if response.IsPending && hasReply(response.Status) {
		itemType |= pendingFlag
	}
	e.beginItem(itemType, response.ID, response.SentAt)
	if hasReply(response.Status) {
		e.appendReply(&response.Reply)
	} else if response.Status == quorumread.StatusHint {
		e.payload = append(binary.AppendUvarint(e.payload, uint64(len(response.Data))), response.Data...)
	}
}

func (e *Encoder) appendReply(reply *kv.Reply) {
	payload := binary.AppendUvarint(e.payload, uint64(reply.Epoch))
	payload = binary.AppendUvarint(payload, uint64(reply.CatalogVersion))
	payload = binary.AppendUvarint(payload, uint64(reply.AsOf))
	version, hasIndexes := reply.Version, Version(payload[0]) >= Version2
	if hasIndexes && reply.Kind == kv.Absent {
		version = reply.AbsentSince
	}
	payload = binary.AppendUvarint(payload, uint64(version))
	data := reply.Data
	if reply.Kind == kv.Absent && reply.MayBeLost {
		data = []byte{1}
	}
	payload = append(binary.AppendUvarint(payload, uint64(len(data))<<kindBits|uint64(reply.Kind)), data...)
	if hasIndexes {
		payload = binary.AppendVarint(payload, int64(reply.Applied-reply.AsOf))
	}
	e.payload = payload
}

// Decoder reads the items of one payload. After an error, err is set and no item remains.
type Decoder struct {
	remaining []byte
	version   Version
	lastID    quorumread.RequestID
	sentAt    quorumread.MonotonicTime
	err       error
}

// MakeDecoder reads the header of payload.
func MakeDecoder(payload []byte) Decoder {
	version := GetVersion(payload)
	if version == 0 {
		return Decoder{err: ErrMalformed}
	}
	sentAt := quorumread.MonotonicTime(binary.LittleEndian.Uint64(payload[2:]))
	return Decoder{remaining: payload[headerSize:], version: version, sentAt: sentAt}
}

// HasMore reports whether any bytes remain.
func (d *Decoder) HasMore() bool { return len(d.remaining) > 0 }

// Err returns ErrMalformed if decoding has failed.
func (d *Decoder) Err() error { return d.err }

func (d *Decoder) fail() { d.remaining, d.err = nil, ErrMalformed }

func (d *Decoder) readUvarint(maxValue uint64) uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 || value > maxValue {
		d.fail()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *Decoder) readBytes(size uint64) []byte {
	if size > uint64(len(d.remaining)) {
		d.fail()
		return nil
	}
	data := d.remaining[:size:size]
	d.remaining = d.remaining[size:]
	return data
}

func (d *Decoder) readVarint() int64 {
	value, size := binary.Varint(d.remaining)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

func (d *Decoder) readID() quorumread.RequestID {
	d.lastID += quorumread.RequestID(d.readVarint())
	return d.lastID
}

// ReadRequest fills request, whose data aliases the payload. It returns false at the end or on an error.
func (d *Decoder) ReadRequest(request *quorumread.Request) bool {
	if len(d.remaining) == 0 {
		return false
	}
	itemType := d.remaining[0]
	d.remaining = d.remaining[1:]
	*request = quorumread.Request{
		Operation: quorumread.Operation(itemType &^ (cellFlag | hintFlag | fragmentMask)), NeedsHint: itemType&hintFlag != 0, SentAt: d.sentAt,
	}
	if itemType&fragmentMask != 0 && request.Operation == quorumread.OperationRead {
		request.AcceptsFragment, request.FragmentIndex = true, int(itemType&fragmentMask>>fragmentShift)-1
	}
	if request.Operation >= quorumread.OperationCount || request.FragmentIndex >= kv.GroupSize {
		d.fail()
		return false
	}
	request.ID = d.readID()
	if itemType&cellFlag != 0 {
		request.Generation = kv.Generation(d.readUvarint(math.MaxUint32))
	}
	if request.Operation != quorumread.OperationProbe {
		request.Shard = kv.ShardID(d.readUvarint(math.MaxUint32))
		copy(request.Key[:], d.readBytes(kv.KeySize))
	}
	if request.Operation == quorumread.OperationWriteBack {
		d.readReply(&request.WriteBack)
	}
	return d.err == nil
}

// ReadResponse fills response, whose data aliases the payload. It returns false at the end or on an error.
func (d *Decoder) ReadResponse(response *quorumread.Response) bool {
	if len(d.remaining) == 0 {
		return false
	}
	itemType := d.readUvarint(pendingFlag | uint64(quorumread.StatusFragment))
	response.Status, response.ID, response.SentAt = quorumread.Status(itemType&^pendingFlag), d.readID(), d.sentAt
	if response.Status > quorumread.StatusFragment {
		d.fail()
	}
	if hasReply(response.Status) {
		d.readReply(&response.Reply)
		response.IsPending = itemType&pendingFlag != 0
	} else {
		response.Reply = kv.Reply{}
	}
	if response.Status == quorumread.StatusHint {
		response.Data = d.readBytes(d.readUvarint(kv.MaxHintSize))
	}
	return d.err == nil
}

// ReadBatch returns the prefix of items that readItem fills.
func ReadBatch[Item any](items []Item, readItem func(*Item) bool) []Item {
	for i := range items {
		if !readItem(&items[i]) {
			return items[:i]
		}
	}
	return items
}

func (d *Decoder) readReply(reply *kv.Reply) {
	reply.Epoch = kv.Epoch(d.readUvarint(math.MaxUint32))
	reply.CatalogVersion = kv.CatalogVersion(d.readUvarint(math.MaxUint64))
	reply.AsOf = kv.Index(d.readUvarint(math.MaxUint64))
	reply.Version = kv.Index(d.readUvarint(math.MaxUint64))
	sizeAndKind := d.readUvarint(math.MaxUint64)
	reply.Kind, reply.Data = kv.Kind(sizeAndKind&(1<<kindBits-1)), d.readBytes(sizeAndKind>>kindBits)
	reply.MayBeLost = reply.Kind == kv.Absent && len(reply.Data) > 0
	if reply.MayBeLost {
		reply.Data = nil
	}
	reply.Applied, reply.AbsentSince = 0, 0
	if d.version < Version2 {
		return
	}
	reply.Applied = reply.AsOf + kv.Index(d.readVarint())
	if reply.Kind == kv.Absent {
		reply.AbsentSince, reply.Version = reply.Version, 0
	}
}
