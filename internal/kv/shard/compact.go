package shard

import (
	"bytes"
	"fmt"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// compactVersion is the first byte of the compact encodings of what every update produces: requests, responses and log
// entries. They are sequences of varints and length-prefixed bytes, without reflection, and decode without copying.
// Everything else is CBOR (formatVersion).
const compactVersion = 2

func isCompact(encoded []byte) bool { return len(encoded) > 0 && encoded[0] == compactVersion }

// compactWriter appends fields to a compact encoding.
type compactWriter struct{ wire.Writer }

func newCompactWriter(capacity int) compactWriter {
	return compactWriter{append(make([]byte, 0, capacity), compactVersion)}
}

// compactReader reads the fields of a compact encoding.
type compactReader struct{ wire.Reader }

// finish fails unless the whole encoding was read without error.
func (r *compactReader) finish(description string) error {
	if !r.IsComplete() {
		return fmt.Errorf("%w: malformed compact %s", ErrFormat, description)
	}
	return nil
}

func (w *compactWriter) putResult(result *Result) {
	w.PutNumbers(uint64(result.Outcome), uint64(result.Version), uint64(result.CatalogVersion))
	w.PutBytes(result.Output)
}

func (r *compactReader) readResult() Result {
	return Result{
		Outcome: kv.Outcome(r.ReadNumber()), Version: kv.Index(r.ReadNumber()), CatalogVersion: kv.CatalogVersion(r.ReadNumber()),
		Output: r.ReadBytes(),
	}
}

func (c *command) encode() []byte {
	w := newCompactWriter(48*(1+len(c.Sharing)) + len(c.Result.Output) + len(c.Values) + len(c.Attachment) + len(c.Receipts))
	w.PutFixed(c.ID[:])
	w.putResult(&c.Result)
	w.PutNumbers(uint64(c.Pin), uint64(c.Fence))
	w.PutBytes(c.Values)
	w.PutBytes(c.Attachment)
	w.PutBytes(c.Receipts)
	for index := range c.Sharing {
		w.PutFixed(c.Sharing[index].ID[:])
		w.putResult(&c.Sharing[index].Result)
	}
	return w.Writer
}

func (c *command) decode(encoded []byte) (err error) {
	if isCompressed(encoded) {
		if encoded, err = decompressEntry(encoded); err != nil {
			return err
		}
	} else if !isCompact(encoded) {
		return c.decodeLegacy(encoded)
	}
	r := compactReader{wire.MakeReader(encoded[1:])}
	r.ReadFixed(c.ID[:])
	c.Result, c.Pin, c.Fence = r.readResult(), kv.PinID(r.ReadNumber()), kv.Index(r.ReadNumber())
	c.Values, c.Attachment, c.Receipts = r.ReadBytes(), r.ReadBytes(), r.ReadBytes()
	for c.Sharing = c.Sharing[:0]; r.HasMore(); {
		var request sharingRequest
		r.ReadFixed(request.ID[:])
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
	w.PutFixed(request.ID[:])
	w.PutNumbers(uint64(request.Shard), uint64(request.Since), uint64(request.Fence), uint64(request.Deadline))
	hasWrite, hasLeaderDeadline := request.Write != nil, request.LeaderDeadline.Leader != 0
	// The third flag announces the class, which every write has.
	w.PutFlags(request.NeedsRelay, hasWrite, hasWrite, hasWrite && request.Write.SkipsArbiter, hasLeaderDeadline)
	if hasWrite {
		w.putWrite(request.Write)
		w.PutNumbers(uint64(request.Write.Class))
	}
	if hasLeaderDeadline {
		w.PutNumbers(uint64(request.LeaderDeadline.Leader), uint64(request.LeaderDeadline.Deadline))
	}
	return w.Writer
}

func (w *compactWriter) putWrite(write *kv.Write) {
	w.PutFlags(write.IsAtomic, write.Scope != nil)
	w.PutNumbers(uint64(write.Kind), uint64(write.Shard), uint64(write.CatalogVersion), uint64(write.ExpectedVersion), uint64(write.Pin))
	w.putIdempotencyKey(&write.IdempotencyKey)
	w.PutNumbers(uint64(len(write.JoinedIdempotencyKeys)))
	for index := range write.JoinedIdempotencyKeys {
		w.putIdempotencyKey(&write.JoinedIdempotencyKeys[index])
	}
	w.PutFixed(write.Key[:])
	w.PutBytes(write.Data)
	w.PutNumbers(uint64(len(write.Items)), uint64(len(write.ReadKeys)))
	for index := range write.Items {
		w.PutFixed(write.Items[index].Key[:])
		w.PutBytes(write.Items[index].Value)
	}
	for index := range write.ReadKeys {
		w.PutFixed(write.ReadKeys[index][:])
	}
	if scope := write.Scope; scope != nil {
		w.PutNumbers(uint64(scope.Since), uint64(len(scope.Zones)))
		for _, zone := range scope.Zones {
			w.PutNumbers(uint64(zone))
		}
	}
}

func (w *compactWriter) putIdempotencyKey(idempotencyKey *kv.IdempotencyKey) {
	w.PutFlags(idempotencyKey.IsCheck, idempotencyKey.ArrivalID != 0)
	w.PutNumbers(idempotencyKey.Fingerprint, uint64(idempotencyKey.Expiry), uint64(idempotencyKey.ReceivedAt), uint64(idempotencyKey.Code))
	if idempotencyKey.ArrivalID != 0 {
		w.PutNumbers(idempotencyKey.ArrivalID)
	}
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
	r, request := compactReader{wire.MakeReader(encoded[1:])}, &decoded.Request
	var hasWrite, hasClass, hasLeaderDeadline bool
	r.ReadFixed(request.ID[:])
	request.Shard, request.Since, request.Fence = kv.ShardID(r.ReadNumber()), kv.Index(r.ReadNumber()), kv.Index(r.ReadNumber())
	request.Deadline = int64(r.ReadNumber())
	r.ReadFlags(&request.NeedsRelay, &hasWrite, &hasClass, &decoded.write.SkipsArbiter, &hasLeaderDeadline)
	if hasWrite != hasClass {
		r.Invalidate()
	}
	if hasWrite {
		request.Write = &decoded.write
		r.readWrite(request.Write)
		decoded.write.Class = kv.WriteClass(r.ReadNumber())
	}
	if hasLeaderDeadline {
		request.LeaderDeadline = LeaderDeadline{Leader: kv.ServerID(r.ReadNumber()), Deadline: int64(r.ReadNumber())}
		if request.LeaderDeadline.Leader == 0 {
			r.Invalidate()
		}
	}
	return request, r.finish("request")
}

// PeekWriteKind returns the kind of the write in the wire form of a Request, or 0 for a probe. It checks nothing after that field.
func PeekWriteKind(encoded []byte) kv.WriteKind {
	if !isCompact(encoded) {
		return 0
	}
	// The ID is followed by four numbers, and by a byte of flags each for the request and the write.
	const numberCount, flagsSize, hasWriteFlag = 4, 2, 1 << 1
	r := wire.MakeReader(encoded[1:])
	r.ReadSlice(uint64(len(kv.RequestID{})))
	for range numberCount {
		r.ReadNumber()
	}
	if flags := r.ReadSlice(flagsSize); len(flags) == 0 || flags[0]&hasWriteFlag == 0 {
		return 0
	}
	return kv.WriteKind(r.ReadNumber())
}

func (r *compactReader) readWrite(write *kv.Write) {
	hasScope := false
	r.ReadFlags(&write.IsAtomic, &hasScope)
	write.Kind, write.Shard, write.CatalogVersion = kv.WriteKind(r.ReadNumber()), kv.ShardID(r.ReadNumber()), kv.CatalogVersion(r.ReadNumber())
	write.ExpectedVersion, write.Pin = kv.Index(r.ReadNumber()), kv.PinID(r.ReadNumber())
	r.readIdempotencyKey(&write.IdempotencyKey)
	write.JoinedIdempotencyKeys = makeSlice[kv.IdempotencyKey](r.ReadCount(minIdempotencyKeySize))
	for index := range write.JoinedIdempotencyKeys {
		r.readIdempotencyKey(&write.JoinedIdempotencyKeys[index])
	}
	r.ReadFixed(write.Key[:])
	write.Data = r.ReadBytes()
	write.Items, write.ReadKeys = makeSlice[kv.Item](r.ReadCount(kv.KeySize)), makeSlice[kv.Key](r.ReadCount(kv.KeySize))
	for index := range write.Items {
		r.ReadFixed(write.Items[index].Key[:])
		write.Items[index].Value = r.ReadBytes()
	}
	for index := range write.ReadKeys {
		r.ReadFixed(write.ReadKeys[index][:])
	}
	if hasScope {
		write.Scope = &kv.CatalogScope{Since: kv.CatalogVersion(r.ReadNumber()), Zones: makeSlice[kv.ZoneID](r.ReadCount(1))}
		for index := range write.Scope.Zones {
			write.Scope.Zones[index] = kv.ZoneID(r.ReadNumber())
		}
	}
}

// minIdempotencyKeySize is the flags and the four numbers that putIdempotencyKey writes.
const minIdempotencyKeySize = 5

func (r *compactReader) readIdempotencyKey(idempotencyKey *kv.IdempotencyKey) {
	var hasArrivalID bool
	r.ReadFlags(&idempotencyKey.IsCheck, &hasArrivalID)
	idempotencyKey.Fingerprint, idempotencyKey.Expiry, idempotencyKey.ReceivedAt, idempotencyKey.Code = r.ReadNumber(), int64(r.ReadNumber()), int64(r.ReadNumber()), uint8(r.ReadNumber())
	if hasArrivalID {
		idempotencyKey.ArrivalID = r.ReadNumber()
	}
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
	w.PutFixed(response.ID[:])
	w.PutNumbers(uint64(response.Shard), uint64(response.Kind), uint64(response.Leader), uint64(response.Epoch), uint64(response.Applied))
	if w.putResult(&response.Result); response.LeaderTime != 0 {
		w.PutNumbers(uint64(response.LeaderTime))
	}
	return w.Writer
}

// DecodeResponse parses the wire form of a Response. The result does not alias encoded.
func DecodeResponse(encoded []byte) (*Response, error) {
	if !isCompact(encoded) {
		return nil, fmt.Errorf("%w: the response does not start with version %d", ErrFormat, compactVersion)
	}
	r, response := compactReader{wire.MakeReader(encoded[1:])}, &Response{}
	r.ReadFixed(response.ID[:])
	response.Shard, response.Kind, response.Leader = kv.ShardID(r.ReadNumber()), ResponseKind(r.ReadNumber()), kv.ServerID(r.ReadNumber())
	response.Epoch, response.Applied, response.Result = kv.Epoch(r.ReadNumber()), kv.Index(r.ReadNumber()), r.readResult()
	if response.Result.Output = bytes.Clone(response.Result.Output); r.HasMore() {
		response.LeaderTime = int64(r.ReadNumber())
	}
	return response, r.finish("response")
}
