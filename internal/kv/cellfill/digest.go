package cellfill

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dchest/siphash"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// A scan of a foreign cell is verified against the home member in the same slot, which has the same fragments. Both sum a keyed hash of each
// record at or below the base. The source never learns the key, so it can match a sum only by chance. The home member keeps no state: each
// of its replies covers some bins at its applied index, and the receiver adds back what the stream has overwritten since then.

const (
	// digestPageFactor is the multiple of a page that one reply to a digest request covers.
	digestPageFactor = 4
	// A verification has one request in flight for each laneSpacing of the round trip to the core, up to maxLaneCount.
	laneSpacing  = 20 * time.Millisecond
	maxLaneCount = 8
	// maxPlaceholderCount bounds the placeholders of a foreign source.
	maxPlaceholderCount = 1024
	// A foreign source may send sizeFactor times the home member's table, because it repeats keys while it resizes its index.
	sizeFactor = 4
	// minBytesPerTimeout is the lowest rate, relative to the size of that table, at which it must end its scan.
	minBytesPerTimeout = 32 << 10
)

// ErrDigestMismatch means that a foreign source has sent other records than the core holds. An honest one can, if a zone is purged meanwhile.
var ErrDigestMismatch = errors.New("the records differ from the digest of the core")

var (
	errSourceFailed   = errors.New("the source has refused a page, or is silent or too slow")
	errVerifierFailed = errors.New("the core has returned no digest")
)

// recordHasher computes the keyed hashes.
type recordHasher struct {
	secret [2]uint64
	input  []byte
}

func (h *recordHasher) hashRecord(key kv.Key, record kv.Record) uint64 {
	h.input = append(binary.LittleEndian.AppendUint64(append(h.input[:0], key[:]...), uint64(record.Version)), record.Data...)
	return siphash.Hash(h.secret[0], h.secret[1], h.input)
}

// removal is a filled record that the entry at index has overwritten.
type removal struct {
	index kv.Index
	bin   int
	hash  uint64
}

// lane requests the digests of the bins from first to below end, in order.
type lane struct {
	first, end int
	nonce      uint64
	dueAt      time.Duration
}

// digest is the sum of the bins from first to below end at the index applied.
type digest struct {
	first, end int
	applied    kv.Index
	sum        uint64
}

// verification follows a table that a foreign source fills.
type verification struct {
	recordHasher
	source, verifier kv.ServerID
	// sums covers the table's records at or below the base, except those that the verifier has sent.
	sums [ramtable.BinCount]uint64
	// placeholders holds the keys for which the source has sent a placeholder. The core has no placeholders, so it sends their records.
	placeholders map[kv.Key]bool
	// freeBytes is what the source may still send. deadline ends the scan, and afterwards the wait for the next digest.
	freeBytes int64
	deadline  time.Duration
	// sizeIndex is the verifier's index when it had the size that bounds freeBytes. The source must have reached it, because it could
	// otherwise hold records that the verifier had deleted.
	sizeIndex kv.Index

	// minApplied is the highest index of the source, or of a streamed record until the end of the scan. The sums lack the
	// records that those have overwritten.
	minApplied kv.Index
	// lanes is empty and isScanned false until the scan has ended.
	isScanned bool
	lanes     []lane
	// removals lists those after the scan, and digests the replies.
	removals []removal
	digests  []digest
}

func (f *Fill) startVerification(now time.Duration, source kv.ServerID, verifier *candidate) {
	f.verification = &verification{
		recordHasher: recordHasher{secret: [2]uint64{f.env.Random.Uint64(), f.env.Random.Uint64()}},
		source:       source, verifier: verifier.server, placeholders: map[kv.Key]bool{}, minApplied: f.End,
		freeBytes: sizeFactor * int64(verifier.tableBytes), sizeIndex: verifier.applied,
		deadline: now + f.env.Timeout*time.Duration(maxTimeoutFactor+verifier.tableBytes/minBytesPerTimeout),
	}
}

// takePage returns the records of a foreign page without its placeholders.
func (v *verification) takePage(reply *cellwire.FillReply, records []kv.KeyedRecord) ([]kv.KeyedRecord, error) {
	records = slices.DeleteFunc(records, func(record kv.KeyedRecord) bool {
		if record.IsPlaceholder() {
			v.placeholders[record.Key] = true
		}
		return record.IsPlaceholder()
	})
	v.minApplied = max(v.minApplied, reply.Applied)
	if v.freeBytes -= int64(len(reply.Records)); v.freeBytes < 0 || len(v.placeholders) > maxPlaceholderCount {
		return nil, fmt.Errorf("%w: the source has sent %d placeholders, or over %d times the size of the core's table", ErrDigestMismatch, len(v.placeholders), sizeFactor)
	}
	return records, nil
}

// RecordStored must follow each record of HandleReply that the member has stored.
func (f *Fill) RecordStored(record *kv.KeyedRecord) {
	if v := f.verification; v != nil && len(v.digests) == 0 {
		v.sums[ramtable.GetBin(record.Key)] += v.hashRecord(record.Key, record.Record)
	}
}

// RecordStreamed must precede each change of table by a record of the stream.
func (f *Fill) RecordStreamed(table *ramtable.Table, record *kv.KeyedRecord) {
	f.End = max(f.End, record.Version)
	v := f.verification
	if v == nil {
		return
	}
	if !v.isScanned {
		v.minApplied = max(v.minApplied, record.Version)
	}
	if old := table.Get(record.Key); old.HasValue() && old.Version <= f.base && !v.placeholders[record.Key] {
		removed := removal{record.Version, ramtable.GetBin(record.Key), v.hashRecord(record.Key, old)}
		if v.sums[removed.bin] -= removed.hash; v.isScanned {
			v.removals = append(v.removals, removed)
		}
	}
}

func (f *Fill) startDigests(now time.Duration) {
	v := f.verification
	count := min(1+int(f.env.roundTrips[v.verifier]/laneSpacing), maxLaneCount)
	for index := range count {
		v.lanes = append(v.lanes, lane{first: index * ramtable.BinCount / count, end: (index + 1) * ramtable.BinCount / count, dueAt: now})
	}
	v.isScanned, v.deadline, f.DueAt = true, now+maxTimeoutFactor*f.env.Timeout, now
}

func (f *Fill) requestDigests(now time.Duration) {
	v := f.verification
	f.DueAt = v.deadline
	for index := range v.lanes {
		l := &v.lanes[index]
		if now >= l.dueAt {
			if l.dueAt = now + f.getTimeout(); l.nonce == 0 {
				l.nonce = f.env.Random.Uint64() | 1
			}
			request := &cellwire.FillRequest{Log: f.log, Nonce: l.nonce, Base: f.base}
			request.Digest = cellwire.DigestRequest{Secret: v.secret, FirstBin: l.first, EndBin: l.end, MinApplied: v.minApplied}
			for key := range v.placeholders {
				if bin := ramtable.GetBin(key); bin >= l.first && bin < l.end {
					request.Keys = append(request.Keys, key)
				}
			}
			slices.SortFunc(request.Keys, kv.Key.Compare)
			f.env.Outbox.Add(v.verifier, request)
		}
		f.DueAt = min(f.DueAt, l.dueAt)
	}
}

// handleDigest returns the records of the placeholders that the reply covers.
func (f *Fill) handleDigest(now time.Duration, from kv.ServerID, reply *cellwire.FillReply) ([]kv.KeyedRecord, error) {
	v := f.verification
	index := slices.IndexFunc(v.lanes, func(l lane) bool { return l.nonce == reply.Nonce && l.nonce != 0 })
	if index < 0 || from != v.verifier {
		return nil, nil
	}
	l := &v.lanes[index]
	switch {
	case reply.Status == cellwire.FillBehind:
		l.dueAt = now + f.env.Timeout/behindDivisor
		f.DueAt = min(f.DueAt, l.dueAt)
		return nil, nil
	case reply.Status != cellwire.FillServed || reply.EndBin <= l.first || reply.EndBin > l.end:
		f.Err = errVerifierFailed
		return nil, nil
	}
	records, err := reply.Records.AppendUnpacked(nil)
	if err != nil {
		return nil, err
	}
	v.digests, f.End = append(v.digests, digest{l.first, reply.EndBin, reply.Applied, reply.Sum}), max(f.End, reply.Applied)
	l.first, l.nonce, l.dueAt = reply.EndBin, 0, now+min(reply.Pause, f.env.Timeout)
	if f.DueAt, v.deadline = min(f.DueAt, l.dueAt), now+maxTimeoutFactor*f.env.Timeout; l.first == l.end {
		v.lanes = slices.Delete(v.lanes, index, index+1)
	}
	f.IsDone = len(v.lanes) == 0
	return records, nil
}

// Verify sets Err unless the table has the records of the core. The fill is done, and the stream has reached End.
func (f *Fill) Verify() {
	v := f.verification
	if v == nil {
		return
	}
	for _, expected := range v.digests {
		var actual uint64
		for _, sum := range v.sums[expected.first:expected.end] {
			actual += sum
		}
		for _, removed := range v.removals {
			if removed.index > expected.applied && removed.bin >= expected.first && removed.bin < expected.end {
				actual += removed.hash
			}
		}
		if actual != expected.sum {
			f.Err = ErrDigestMismatch
			return
		}
	}
}

// GetForeignSource returns the server of a foreign cell that the fill copies, or 0.
func (f *Fill) GetForeignSource() kv.ServerID {
	if f.verification == nil {
		return 0
	}
	return f.verification.source
}
