package cellwire

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// payloadVersion is the first byte of a payload. It needs kv.Format4, and differs from that of every payload of package shard,
// with which it shares the connections. Any number of messages follow, each as its kind, its Log and its other fields.
const payloadVersion = 0x40

type kind uint8

// The values are part of the wire format.
const (
	kindInvalidate kind = iota + 1
	kindValues
	kindHeld
	kindFillRequest
	kindFillReply
	// kindPartialFillRequest is a FillRequest that is followed by its Since and its ListsDeletions.
	kindPartialFillRequest
)

const digestSize = 8

// ErrMalformed means that a payload cannot be decoded.
var ErrMalformed = errors.New("malformed cell payload, or an unknown format version")

// IsPayload reports whether payload is for Decode.
func IsPayload(payload []byte) bool { return len(payload) > 0 && payload[0] == payloadVersion }

// IsFillPayload reports whether payload is well formed, and has only the messages of fills. A cell accepts no others from a foreign cell.
func IsFillPayload(payload []byte) bool {
	messages, err := Decode(payload)
	return err == nil && !slices.ContainsFunc(messages, func(m Message) bool {
		return !slices.Contains([]kind{kindFillRequest, kindPartialFillRequest, kindFillReply}, m.getKind())
	})
}

// Append adds message to payload, which may be empty.
func Append(payload []byte, message Message) []byte {
	w, log := wire.Writer(payload), message.GetLog()
	if len(w) == 0 {
		w = append(w, payloadVersion)
	}
	w.PutNumbers(uint64(message.getKind()), uint64(log.Shard), uint64(log.DamagedAt))
	message.encode(&w)
	return w
}

// Decode returns the messages of payload, which they alias.
func Decode(payload []byte) (messages []Message, err error) {
	if !IsPayload(payload) {
		return nil, ErrMalformed
	}
	r := wire.MakeReader(payload[1:])
	for r.HasMore() {
		messageKind := r.ReadNumber()
		log := Log{Shard: kv.ShardID(r.ReadNumber()), DamagedAt: kv.CatalogVersion(r.ReadNumber())}
		var message Message
		switch messageKind {
		case uint64(kindInvalidate):
			message = &Invalidate{Log: log}
		case uint64(kindValues):
			message = &Values{Log: log}
		case uint64(kindHeld):
			message = &Held{Log: log}
		case uint64(kindFillRequest), uint64(kindPartialFillRequest):
			message = &FillRequest{Log: log}
		case uint64(kindFillReply):
			message = &FillReply{Log: log}
		default:
			return nil, ErrMalformed
		}
		if message.decode(&r); messageKind == uint64(kindPartialFillRequest) {
			message.(*FillRequest).decodeSince(&r)
		}
		messages = append(messages, message)
	}
	if !r.IsComplete() {
		return nil, ErrMalformed
	}
	return messages, nil
}

func (*Invalidate) getKind() kind { return kindInvalidate }
func (*Values) getKind() kind     { return kindValues }
func (*Held) getKind() kind       { return kindHeld }
func (*FillReply) getKind() kind  { return kindFillReply }

func (m *FillRequest) getKind() kind {
	if m.Since != 0 {
		return kindPartialFillRequest
	}
	return kindFillRequest
}

func putRange(w *wire.Writer, entries Range) {
	w.PutNumbers(entries.Term, uint64(entries.After), uint64(entries.Last-entries.After))
}

func readRange(r *wire.Reader) Range {
	entries := Range{Term: r.ReadNumber(), After: kv.Index(r.ReadNumber())}
	if entries.Last = entries.After + kv.Index(r.ReadNumber()); entries.Last < entries.After {
		r.Invalidate()
	}
	return entries
}

func putCursor(w *wire.Writer, cursor Cursor) {
	w.PutNumbers(cursor.Table, uint64(cursor.ResizeCount), uint64(cursor.BucketIndex))
}

func readCursor(r *wire.Reader) (cursor Cursor) {
	cursor.Table = r.ReadNumber()
	cursor.ResizeCount, cursor.BucketIndex = int(min(r.ReadNumber(), math.MaxInt32)), int(min(r.ReadNumber(), math.MaxInt32))
	return cursor
}

func (m *Invalidate) encode(w *wire.Writer) {
	putRange(w, m.Range)
	w.PutNumbers(uint64(m.SentAt))
	w.PutBytes(m.Entries)
}

func (m *Invalidate) decode(r *wire.Reader) {
	m.Range, m.SentAt, m.Entries = readRange(r), time.Duration(r.ReadNumber()), r.ReadBytes()
}

// IsEmpty reports whether the entry may commit without any member of a cell.
func (i *Invalidation) IsEmpty() bool { return len(i.Keys)+len(i.Ending) == 0 && i.CatalogVersion == 0 }

// Encode returns the invalidation's part of Invalidate.Entries. A leader encodes it once for all members.
func (i *Invalidation) Encode() []byte {
	w := make(wire.Writer, 0, 16+digestSize*len(i.Keys)+len(i.Attachment))
	w.PutNumbers(uint64(i.Index), uint64(i.CatalogVersion), uint64(len(i.Keys)))
	for _, digest := range i.Keys {
		w = binary.BigEndian.AppendUint64(w, uint64(digest))
	}
	wire.PutNumberList(&w, i.Ending)
	w.PutBytes(i.Attachment)
	return w
}

// DecodeEntries parses Entries, which the attachments alias.
func (m *Invalidate) DecodeEntries() (entries []Invalidation, err error) {
	r := wire.MakeReader(m.Entries)
	for r.HasMore() {
		entry := Invalidation{Index: kv.Index(r.ReadNumber()), CatalogVersion: kv.CatalogVersion(r.ReadNumber())}
		entry.Keys = wire.ReadList(&r, digestSize, func(digest *kv.KeyDigest) {
			var encoded [digestSize]byte
			r.ReadFixed(encoded[:])
			*digest = kv.KeyDigest(binary.BigEndian.Uint64(encoded[:]))
		})
		entry.Ending, entry.Attachment = wire.ReadNumberList[kv.Generation](&r), r.ReadBytes()
		entries = append(entries, entry)
	}
	if !r.IsComplete() {
		return nil, ErrMalformed
	}
	return entries, nil
}

func (m *Values) encode(w *wire.Writer) {
	putRange(w, Range{Term: m.Last.Term, After: m.After, Last: m.Last.Index})
	w.PutNumbers(uint64(m.SentAt), uint64(m.Floor), m.Fence, uint64(m.CatalogVersion))
	wire.PutNumberList(w, m.Active)
	w.PutBytes(m.Records)
}

func (m *Values) decode(r *wire.Reader) {
	entries := readRange(r)
	m.After, m.Last = entries.After, kv.Position{Term: entries.Term, Index: entries.Last}
	m.SentAt, m.Floor, m.Fence = time.Duration(r.ReadNumber()), kv.Index(r.ReadNumber()), r.ReadNumber()
	m.CatalogVersion, m.Active, m.Records = kv.CatalogVersion(r.ReadNumber()), wire.ReadNumberList[kv.Generation](r), r.ReadBytes()
}

func (m *Held) encode(w *wire.Writer) {
	putRange(w, m.Range)
	w.PutNumbers(m.Nonce, uint64(m.AsOf), uint64(m.Echo), uint64(m.Pressure))
	w.PutFlags(m.NeedsFence, m.IsFilling)
}

func (m *Held) decode(r *wire.Reader) {
	m.Range, m.Nonce, m.AsOf, m.Echo = readRange(r), r.ReadNumber(), kv.Index(r.ReadNumber()), time.Duration(r.ReadNumber())
	m.Pressure = MemoryPressure(min(r.ReadNumber(), uint64(RefusesGrowth)))
	r.ReadFlags(&m.NeedsFence, &m.IsFilling)
}

func (m *FillRequest) encode(w *wire.Writer) {
	w.PutNumbers(m.Nonce, uint64(m.Base), uint64(m.Delay), uint64(len(m.Keys)))
	for index := range m.Keys {
		w.PutFixed(m.Keys[index][:])
	}
	putCursor(w, m.Cursor)
	w.PutNumbers(uint64(m.Digest.FirstBin), uint64(m.Digest.EndBin), m.Digest.Secret[0], m.Digest.Secret[1], uint64(m.Digest.MinApplied))
	if m.Since != 0 {
		w.PutNumbers(uint64(m.Since))
		w.PutFlags(m.ListsDeletions)
	}
}

func (m *FillRequest) decode(r *wire.Reader) {
	m.Nonce, m.Base, m.Delay = r.ReadNumber(), kv.Index(r.ReadNumber()), time.Duration(r.ReadNumber())
	m.Keys, m.Cursor = wire.ReadList(r, kv.KeySize, func(key *kv.Key) { r.ReadFixed(key[:]) }), readCursor(r)
	m.Digest = DigestRequest{FirstBin: readBin(r), EndBin: readBin(r), Secret: [2]uint64{r.ReadNumber(), r.ReadNumber()}, MinApplied: kv.Index(r.ReadNumber())}
}

func (m *FillRequest) decodeSince(r *wire.Reader) {
	if m.Since = kv.Index(r.ReadNumber()); m.Since == 0 {
		r.Invalidate()
	}
	r.ReadFlags(&m.ListsDeletions)
}

func readBin(r *wire.Reader) int { return int(min(r.ReadNumber(), ramtable.BinCount)) }

func (m *FillReply) encode(w *wire.Writer) {
	w.PutNumbers(m.Nonce, uint64(m.Status), uint64(m.Applied), uint64(m.CatalogFloor), uint64(m.Pause), m.KeyCount)
	w.PutBytes(m.Records)
	putCursor(w, m.Next)
	w.PutNumbers(m.TableBytes, m.Sum, uint64(m.EndBin))
	w.PutFlags(m.IsLast, m.IsLoaded)
}

func (m *FillReply) decode(r *wire.Reader) {
	m.Nonce, m.Status = r.ReadNumber(), FillStatus(min(r.ReadNumber(), uint64(FillLacksDeletions)))
	m.Applied, m.CatalogFloor, m.Pause = kv.Index(r.ReadNumber()), kv.CatalogVersion(r.ReadNumber()), time.Duration(r.ReadNumber())
	m.KeyCount, m.Records, m.Next = r.ReadNumber(), r.ReadBytes(), readCursor(r)
	m.TableBytes, m.Sum, m.EndBin = r.ReadNumber(), r.ReadNumber(), readBin(r)
	r.ReadFlags(&m.IsLast, &m.IsLoaded)
}
