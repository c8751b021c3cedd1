package readwire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/peer/pki"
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
// Version3 omits the context of an item if it equals that of the previous one, or is zero in the first. contextFlag in the
// Operation or the Status says that it is present. A Status with pendingFlag has a reply with IsPending, and StatusTooLarge with
// relayLimitFlag has ExceedsRelayLimit.
//
//	request   Operation, ID; except for a probe: [Generation, zone], Shard<<1 | is cached, Key without its zone, [CachedVersion]; for a write-back: reply
//	reply     [Epoch, CatalogVersion], AsOf, Version, (len(Data)<<1 | has Applied)<<2 | Kind, Data, [Applied - AsOf]
//
// The reply of a write-back always has its context.
const (
	contextFlag    = 0x80
	zoneSize       = 4
	pendingFlag    = 0x40
	relayLimitFlag = pendingFlag
	fragmentShift  = 3
	fragmentMask   = 7 << fragmentShift
	hintFlag       = 0x40
	headerSize     = 10
	kindBits       = 2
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
	// Version3 is shorter, and adds the fields of cells. Only their servers send it, and so only from kv.Format4 on.
	Version3 Version = 3
)

// GetVersion returns the version of payload, or 0 if it has no known one.
func GetVersion(payload []byte) Version {
	if len(payload) < headerSize || Version(payload[0]) > Version3 {
		return 0
	}
	return Version(payload[0])
}

// ErrMalformed means that a payload cannot be decoded.
var ErrMalformed = errors.New("malformed lookup payload, or an unknown format version")

// StreamMethod carries a payload of one request, and one of its response, if either does not fit a datagram.
var StreamMethod = transport.Method[[]byte, []byte]{Name: "lookup.Serve", Roles: pki.AllRoles}

// GetMaxDataSize returns the size of the largest Data that fits a payload of payloadLimit bytes.
func GetMaxDataSize(payloadLimit int) int { return payloadLimit - headerSize - maxItemOverhead }

// itemContext is what an item of Version3 can share with the previous one.
type itemContext struct {
	generation     kv.Generation
	zone           kv.ZoneID
	epoch          kv.Epoch
	catalogVersion kv.CatalogVersion
}

// Encoder builds one payload.
type Encoder struct {
	// Version applies from the next payload on; 0 means Version1.
	Version Version
	payload []byte
	lastID  quorumread.RequestID
	context itemContext
}

// GetPayload returns the payload, which is valid until the next change.
func (e *Encoder) GetPayload() []byte { return e.payload }

// Reset empties the payload and keeps its memory.
func (e *Encoder) Reset() { e.payload, e.lastID, e.context = e.payload[:0], 0, itemContext{} }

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
	switch {
	case request.Operation == quorumread.OperationProbe:
	case Version(e.payload[0]) >= Version3:
		e.appendShortKey(start, request)
	default:
		e.payload = append(binary.AppendUvarint(e.payload, uint64(request.Shard)), request.Key[:]...)
	}
	if request.Operation == quorumread.OperationWriteBack {
		e.appendReply(&request.WriteBack, true)
	}
}

// appendShortKey continues the request of Version3 that starts at the offset start.
func (e *Encoder) appendShortKey(start int, request *quorumread.Request) {
	if context := (itemContext{generation: request.Generation, zone: request.Key.Zone()}); context != e.context {
		e.context = context
		e.payload[start] |= contextFlag
		e.payload = binary.AppendUvarint(binary.AppendUvarint(e.payload, uint64(context.generation)), uint64(context.zone))
	}
	isCached := min(uint64(request.CachedVersion), 1)
	e.payload = append(binary.AppendUvarint(e.payload, uint64(request.Shard)<<1|isCached), request.Key[zoneSize:]...)
	if isCached != 0 {
		e.payload = binary.AppendUvarint(e.payload, uint64(request.CachedVersion))
	}
}

func hasReply(status quorumread.Status) bool {
	return status == quorumread.StatusOK || status == quorumread.StatusPart || status == quorumread.StatusFragment
}

// AppendResponse adds response to a payload of responses.
func (e *Encoder) AppendResponse(response *quorumread.Response) {
	start := max(len(e.payload), headerSize)
	e.beginItem(uint8(response.Status), response.ID, response.SentAt)
	switch {
	case hasReply(response.Status):
		if response.IsPending {
			e.payload[start] |= pendingFlag
		}
		hasContext := Version(e.payload[0]) < Version3
		if context := (itemContext{epoch: response.Epoch, catalogVersion: response.CatalogVersion}); !hasContext && context != e.context {
			e.context, hasContext = context, true
			e.payload[start] |= contextFlag
		}
		e.appendReply(&response.Reply, hasContext)
	case response.Status == quorumread.StatusHint:
		e.payload = append(binary.AppendUvarint(e.payload, uint64(len(response.Data))), response.Data...)
	case response.ExceedsRelayLimit && Version(e.payload[0]) >= Version3:
		e.payload[start] |= relayLimitFlag
	}
}

func (e *Encoder) appendReply(reply *kv.Reply, hasContext bool) {
	payload := e.payload
	if hasContext {
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(reply.Epoch)), uint64(reply.CatalogVersion))
	}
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
	size, hasApplied := uint64(len(data)), hasIndexes
	if Version(payload[0]) >= Version3 {
		size, hasApplied = size<<1|min(uint64(reply.Applied-reply.AsOf), 1), reply.Applied != reply.AsOf
	}
	payload = append(binary.AppendUvarint(payload, size<<kindBits|uint64(reply.Kind)), data...)
	if hasApplied {
		payload = binary.AppendVarint(payload, int64(reply.Applied-reply.AsOf))
	}
	e.payload = payload
}

// Decoder reads the items of one payload. After an error, err is set and no item remains.
type Decoder struct {
	reader  wire.Reader
	version Version
	lastID  quorumread.RequestID
	sentAt  quorumread.MonotonicTime
	context itemContext
}

// MakeDecoder reads the header of payload.
func MakeDecoder(payload []byte) Decoder {
	version := GetVersion(payload)
	if version == 0 {
		var malformed Decoder
		malformed.reader.Invalidate()
		return malformed
	}
	sentAt := quorumread.MonotonicTime(binary.LittleEndian.Uint64(payload[2:]))
	return Decoder{reader: wire.MakeReader(payload[headerSize:]), version: version, sentAt: sentAt}
}

// HasMore reports whether any bytes remain.
func (d *Decoder) HasMore() bool { return d.reader.HasMore() }

// Err returns ErrMalformed if decoding has failed.
func (d *Decoder) Err() error {
	if d.reader.IsInvalid() {
		return ErrMalformed
	}
	return nil
}

func (d *Decoder) readUvarint(maxValue uint64) uint64 {
	value := d.reader.ReadNumber()
	if value > maxValue {
		d.reader.Invalidate()
		return 0
	}
	return value
}

func (d *Decoder) readID() quorumread.RequestID {
	d.lastID += quorumread.RequestID(d.reader.ReadSigned())
	return d.lastID
}

// ReadRequest fills request, whose data aliases the payload. It returns false at the end or on an error.
func (d *Decoder) ReadRequest(request *quorumread.Request) bool {
	if !d.HasMore() {
		return false
	}
	itemType := d.reader.ReadOctet()
	*request = quorumread.Request{
		Operation: quorumread.Operation(itemType &^ (contextFlag | hintFlag | fragmentMask)), NeedsHint: itemType&hintFlag != 0, SentAt: d.sentAt,
	}
	if itemType&fragmentMask != 0 && request.Operation == quorumread.OperationRead {
		request.AcceptsFragment, request.FragmentIndex = true, int(itemType&fragmentMask>>fragmentShift)-1
	}
	if request.Operation >= quorumread.OperationCount || request.FragmentIndex >= kv.GroupSize || itemType&contextFlag != 0 && d.version < Version3 {
		d.reader.Invalidate()
		return false
	}
	request.ID = d.readID()
	switch {
	case request.Operation == quorumread.OperationProbe:
	case d.version >= Version3:
		d.readShortKey(request, itemType&contextFlag != 0)
	default:
		request.Shard = kv.ShardID(d.readUvarint(math.MaxUint32))
		copy(request.Key[:], d.reader.ReadSlice(kv.KeySize))
	}
	if request.Operation == quorumread.OperationWriteBack {
		d.readReply(&request.WriteBack, true)
	}
	return !d.reader.IsInvalid()
}

func (d *Decoder) readShortKey(request *quorumread.Request, hasContext bool) {
	if hasContext {
		d.context.generation = kv.Generation(d.readUvarint(math.MaxUint32))
		d.context.zone = kv.ZoneID(d.readUvarint(math.MaxUint32))
	}
	shardAndFlag := d.readUvarint(math.MaxUint32<<1 | 1)
	request.Generation, request.Shard, request.Key = d.context.generation, kv.ShardID(shardAndFlag>>1), kv.FirstKey(d.context.zone)
	copy(request.Key[zoneSize:], d.reader.ReadSlice(kv.KeySize-zoneSize))
	if shardAndFlag&1 != 0 {
		request.CachedVersion = kv.Index(d.readUvarint(math.MaxUint64))
	}
}

// ReadResponse fills response, whose data aliases the payload. It returns false at the end or on an error.
func (d *Decoder) ReadResponse(response *quorumread.Response) bool {
	if !d.HasMore() {
		return false
	}
	itemType := d.reader.ReadOctet()
	response.Status, response.ID, response.SentAt = quorumread.Status(itemType&^(contextFlag|pendingFlag)), d.readID(), d.sentAt
	if response.Status > quorumread.StatusFragment || itemType&contextFlag != 0 && d.version < Version3 {
		d.reader.Invalidate()
	}
	if hasReply(response.Status) {
		d.readReply(&response.Reply, itemType&contextFlag != 0 || d.version < Version3)
		response.IsPending = itemType&pendingFlag != 0
	} else {
		response.Reply = kv.Reply{}
	}
	response.ExceedsRelayLimit = response.Status == quorumread.StatusTooLarge && itemType&relayLimitFlag != 0 && d.version >= Version3
	if response.Status == quorumread.StatusHint {
		response.Data = d.reader.ReadSlice(d.readUvarint(kv.MaxHintSize))
	}
	return !d.reader.IsInvalid()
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

func (d *Decoder) readReply(reply *kv.Reply, hasContext bool) {
	if hasContext {
		d.context.epoch = kv.Epoch(d.readUvarint(math.MaxUint32))
		d.context.catalogVersion = kv.CatalogVersion(d.readUvarint(math.MaxUint64))
	}
	reply.Epoch, reply.CatalogVersion = d.context.epoch, d.context.catalogVersion
	reply.AsOf = kv.Index(d.readUvarint(math.MaxUint64))
	reply.Version = kv.Index(d.readUvarint(math.MaxUint64))
	sizeAndKind := d.readUvarint(math.MaxUint64)
	size, hasApplied := sizeAndKind>>kindBits, true
	if d.version >= Version3 {
		size, hasApplied = size>>1, size&1 != 0
	}
	reply.Kind, reply.Data = kv.Kind(sizeAndKind&(1<<kindBits-1)), d.reader.ReadSlice(size)
	reply.MayBeLost = reply.Kind == kv.Absent && len(reply.Data) > 0
	if reply.MayBeLost {
		reply.Data = nil
	}
	reply.Applied, reply.AbsentSince = 0, 0
	if d.version < Version2 {
		return
	}
	if reply.Applied = reply.AsOf; hasApplied {
		reply.Applied += kv.Index(d.reader.ReadSigned())
	}
	if reply.Kind == kv.Absent {
		reply.AbsentSince, reply.Version = reply.Version, 0
	}
}
