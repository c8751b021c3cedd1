package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/stripedns/stripedns/internal/kv"
)

// compactVersion is the first byte of the compact encodings of what every update produces: requests, responses and log
// entries. They are sequences of varints and length-prefixed bytes, without reflection, and decode without copying.
// Everything else is CBOR (formatVersion).
const compactVersion = 2

func isCompact(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == compactVersion }

// compactWriter appends fields to a compact encoding.
type compactWriter []byte

func newCompactWriter(capacity int) compactWriter {
	return append(make(compactWriter, 0, capacity), compactVersion)
}

func (w *compactWriter) putNumbers(numbers ...uint64) {
	for _, number := range numbers {
		*w = binary.AppendUvarint(*w, number)
	}
}

func (w *compactWriter) putFixed(data []byte) { *w = append(*w, data...) }

func (w *compactWriter) putBytes(data []byte) {
	*w = append(binary.AppendUvarint(*w, uint64(len(data))), data...)
}

func (w *compactWriter) putFlags(flags ...bool) {
	var bits byte
	for position, isSet := range flags {
		if isSet {
			bits |= 1 << position
		}
	}
	*w = append(*w, bits)
}

// compactReader reads the fields of a compact encoding. After a malformed field it returns zeros.
type compactReader struct {
	rest      []byte
	isInvalid bool
}

func (r *compactReader) invalidate() { r.rest, r.isInvalid = nil, true }

func (r *compactReader) readNumber() uint64 {
	number, size := binary.Uvarint(r.rest)
	if size <= 0 {
		r.invalidate()
		return 0
	}
	r.rest = r.rest[size:]
	return number
}

// readCount returns a number of elements that take at least minSize bytes each.
func (r *compactReader) readCount(minSize int) int {
	count := r.readNumber()
	if count > uint64(len(r.rest)/minSize) {
		r.invalidate()
		return 0
	}
	return int(count)
}

func (r *compactReader) readFixed(destination []byte) {
	if len(r.rest) < len(destination) {
		r.invalidate()
	}
	r.rest = r.rest[copy(destination, r.rest):]
}

// readBytes returns nil for an empty field. The result aliases the encoding.
func (r *compactReader) readBytes() (data []byte) {
	if size := r.readCount(1); size > 0 {
		data, r.rest = r.rest[:size:size], r.rest[size:]
	}
	return data
}

func (r *compactReader) readFlags(flags ...*bool) {
	var bits [1]byte
	if r.readFixed(bits[:]); bits[0]>>len(flags) != 0 {
		r.invalidate()
	}
	for position, flag := range flags {
		*flag = bits[0]&(1<<position) != 0
	}
}

// finish fails unless the whole encoding was read without error.
func (r *compactReader) finish(description string) error {
	if r.isInvalid || len(r.rest) > 0 {
		return fmt.Errorf("%w: malformed compact %s", ErrFormat, description)
	}
	return nil
}

func (w *compactWriter) putResult(result *Result) {
	w.putNumbers(uint64(result.Outcome), uint64(result.Version), uint64(result.CatalogVersion))
	w.putBytes(result.Output)
}

func (r *compactReader) readResult() Result {
	return Result{
		Outcome: kv.Outcome(r.readNumber()), Version: kv.Index(r.readNumber()), CatalogVersion: kv.CatalogVersion(r.readNumber()),
		Output: r.readBytes(),
	}
}

func (c *command) encode() []byte {
	w := newCompactWriter(48*(1+len(c.Sharing)) + len(c.Result.Output) + len(c.Values) + len(c.Attachment) + len(c.Receipts))
	w.putFixed(c.ID[:])
	w.putResult(&c.Result)
	w.putNumbers(uint64(c.Pin), uint64(c.Fence))
	w.putBytes(c.Values)
	w.putBytes(c.Attachment)
	w.putBytes(c.Receipts)
	for index := range c.Sharing {
		w.putFixed(c.Sharing[index].ID[:])
		w.putResult(&c.Sharing[index].Result)
	}
	return w
}

func (c *command) decode(encoded []byte) error {
	if !isCompact(encoded) {
		return c.decodeLegacy(encoded)
	}
	r := compactReader{rest: encoded[1:]}
	r.readFixed(c.ID[:])
	c.Result, c.Pin, c.Fence = r.readResult(), kv.PinID(r.readNumber()), kv.Index(r.readNumber())
	c.Values, c.Attachment, c.Receipts = r.readBytes(), r.readBytes(), r.readBytes()
	for c.Sharing = c.Sharing[:0]; len(r.rest) > 0; {
		var request sharingRequest
		r.readFixed(request.ID[:])
		request.Result = r.readResult()
		c.Sharing = append(c.Sharing, request)
	}
	return r.finish("log entry")
}

// Encode returns the wire form.
func (request *Request) Encode() []byte {
	size := 128
	if request.Write != nil {
		size += GetWriteSize(request.Write) + 3*len(request.Write.Items)
	}
	w := newCompactWriter(size)
	w.putFixed(request.ID[:])
	w.putNumbers(uint64(request.Shard), uint64(request.Since), uint64(request.Fence), uint64(request.Deadline))
	hasWrite, hasLeaderDeadline := request.Write != nil, request.LeaderDeadline.Leader != 0
	// The third flag announces the class, which every write has.
	w.putFlags(request.NeedsRelay, hasWrite, hasWrite, hasWrite && request.Write.SkipsArbiter, hasLeaderDeadline)
	if hasWrite {
		w.putWrite(request.Write)
		w.putNumbers(uint64(request.Write.Class))
	}
	if hasLeaderDeadline {
		w.putNumbers(uint64(request.LeaderDeadline.Leader), uint64(request.LeaderDeadline.Deadline))
	}
	return w
}

func (w *compactWriter) putWrite(write *kv.Write) {
	w.putFlags(write.IsAtomic, write.Scope != nil)
	w.putNumbers(uint64(write.Kind), uint64(write.Shard), uint64(write.CatalogVersion), uint64(write.ExpectedVersion), uint64(write.Pin))
	w.putOnce(&write.Once)
	w.putNumbers(uint64(len(write.JoinedOnces)))
	for index := range write.JoinedOnces {
		w.putOnce(&write.JoinedOnces[index])
	}
	w.putFixed(write.Key[:])
	w.putBytes(write.Data)
	w.putNumbers(uint64(len(write.Items)), uint64(len(write.ReadKeys)))
	for index := range write.Items {
		w.putFixed(write.Items[index].Key[:])
		w.putBytes(write.Items[index].Value)
	}
	for index := range write.ReadKeys {
		w.putFixed(write.ReadKeys[index][:])
	}
	if scope := write.Scope; scope != nil {
		w.putNumbers(uint64(scope.Since), uint64(len(scope.Zones)))
		for _, zone := range scope.Zones {
			w.putNumbers(uint64(zone))
		}
	}
}

func (w *compactWriter) putOnce(once *kv.Once) {
	w.putFlags(once.IsCheck)
	w.putNumbers(once.Fingerprint, uint64(once.Expiry), uint64(once.ReceivedAt), uint64(once.Code))
}

// DecodeRequest parses the wire form of a Request. The result may alias encoded.
func DecodeRequest(encoded []byte) (*Request, error) {
	if !isCompact(encoded) {
		return nil, fmt.Errorf("%w: the request does not start with version %d", ErrFormat, compactVersion)
	}
	decoded := new(struct {
		Request
		write kv.Write
	})
	r, request := compactReader{rest: encoded[1:]}, &decoded.Request
	var hasWrite, hasClass, hasLeaderDeadline bool
	r.readFixed(request.ID[:])
	request.Shard, request.Since, request.Fence = kv.ShardID(r.readNumber()), kv.Index(r.readNumber()), kv.Index(r.readNumber())
	request.Deadline = int64(r.readNumber())
	r.readFlags(&request.NeedsRelay, &hasWrite, &hasClass, &decoded.write.SkipsArbiter, &hasLeaderDeadline)
	if hasWrite != hasClass {
		r.invalidate()
	}
	if hasWrite {
		request.Write = &decoded.write
		r.readWrite(request.Write)
		decoded.write.Class = kv.WriteClass(r.readNumber())
	}
	if hasLeaderDeadline {
		request.LeaderDeadline = LeaderDeadline{Leader: kv.ServerID(r.readNumber()), Deadline: int64(r.readNumber())}
	}
	return request, r.finish("request")
}

func (r *compactReader) readWrite(write *kv.Write) {
	hasScope := false
	r.readFlags(&write.IsAtomic, &hasScope)
	write.Kind, write.Shard, write.CatalogVersion = kv.WriteKind(r.readNumber()), kv.ShardID(r.readNumber()), kv.CatalogVersion(r.readNumber())
	write.ExpectedVersion, write.Pin = kv.Index(r.readNumber()), kv.PinID(r.readNumber())
	r.readOnce(&write.Once)
	write.JoinedOnces = makeSlice[kv.Once](r.readCount(minOnceSize))
	for index := range write.JoinedOnces {
		r.readOnce(&write.JoinedOnces[index])
	}
	r.readFixed(write.Key[:])
	write.Data = r.readBytes()
	write.Items, write.ReadKeys = makeSlice[kv.Item](r.readCount(kv.KeySize)), makeSlice[kv.Key](r.readCount(kv.KeySize))
	for index := range write.Items {
		r.readFixed(write.Items[index].Key[:])
		write.Items[index].Value = r.readBytes()
	}
	for index := range write.ReadKeys {
		r.readFixed(write.ReadKeys[index][:])
	}
	if hasScope {
		write.Scope = &kv.CatalogScope{Since: kv.CatalogVersion(r.readNumber()), Zones: makeSlice[kv.ZoneID](r.readCount(1))}
		for index := range write.Scope.Zones {
			write.Scope.Zones[index] = kv.ZoneID(r.readNumber())
		}
	}
}

// minOnceSize is the flags and the four numbers that putOnce writes.
const minOnceSize = 5

func (r *compactReader) readOnce(once *kv.Once) {
	r.readFlags(&once.IsCheck)
	once.Fingerprint, once.Expiry, once.ReceivedAt, once.Code = r.readNumber(), int64(r.readNumber()), int64(r.readNumber()), uint8(r.readNumber())
}

// makeSlice returns nil for a count of 0.
func makeSlice[T any](count int) []T {
	if count == 0 {
		return nil
	}
	return make([]T, count)
}

// Encode returns the wire form.
func (response *Response) Encode() []byte {
	w := newCompactWriter(48 + len(response.Result.Output))
	w.putFixed(response.ID[:])
	w.putNumbers(uint64(response.Shard), uint64(response.Kind), uint64(response.Leader), uint64(response.Epoch), uint64(response.Applied))
	if w.putResult(&response.Result); response.LeaderTime != 0 {
		w.putNumbers(uint64(response.LeaderTime))
	}
	return w
}

// DecodeResponse parses the wire form of a Response. The result does not alias encoded.
func DecodeResponse(encoded []byte) (*Response, error) {
	if !isCompact(encoded) {
		return nil, fmt.Errorf("%w: the response does not start with version %d", ErrFormat, compactVersion)
	}
	r, response := compactReader{rest: encoded[1:]}, &Response{}
	r.readFixed(response.ID[:])
	response.Shard, response.Kind, response.Leader = kv.ShardID(r.readNumber()), ResponseKind(r.readNumber()), kv.ServerID(r.readNumber())
	response.Epoch, response.Applied, response.Result = kv.Epoch(r.readNumber()), kv.Index(r.readNumber()), r.readResult()
	if response.Result.Output = bytes.Clone(response.Result.Output); len(r.rest) > 0 {
		response.LeaderTime = int64(r.readNumber())
	}
	return response, r.finish("response")
}
