package shard

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/evaluation"
)

const (
	// maxBucketReceipts bounds the messages of one shard that expire in the same second. Further
	// ones are refused. It keeps a bucket under 1 MiB, so that it fits a page of a catch-up.
	maxBucketReceipts = 1 << 16
	// maxReceipts bounds a member's receipts to about 26 MiB. That covers 300 s of 7,000 updates a
	// second in one shard. Beyond it the oldest are dropped early, which refuses old signatures.
	maxReceipts = 1 << 21
	// receiptSlack keeps a receipt past its expiry, for a copy that was accepted just before.
	receiptSlack = 10 * time.Second

	// A packed bucket is its expiry and last index, followed by its receipts.
	bucketHeaderSize  = 8 + 8
	packedReceiptSize = 8 + 2 + 1
)

// receipt is an evaluation.Receipt with its fingerprint, in 12 bytes.
type receipt struct {
	high, low uint32
	evaluation.Receipt
}

func makeReceipt(fingerprint uint64, content evaluation.Receipt) receipt {
	return receipt{uint32(fingerprint >> 32), uint32(fingerprint), content}
}

func (r receipt) getFingerprint() uint64 { return uint64(r.high)<<32 | uint64(r.low) }

// receiptBucket holds the receipts of the messages that expire in one second.
type receiptBucket struct {
	expiry int64
	// lastIndex is the last log entry that added a receipt.
	lastIndex kv.Index
	// keepUntil is the expiry on the host's monotonic clock.
	keepUntil time.Duration
	// sorted is ordered by fingerprint. unsaved lists those that only the log holds on disk.
	sorted, unsaved []receipt
}

func (b *receiptBucket) search(fingerprint uint64) (position int, found bool) {
	return slices.BinarySearchFunc(b.sorted, fingerprint, func(r receipt, target uint64) int { return cmp.Compare(r.getFingerprint(), target) })
}

// receiptSet remembers the signed messages that a shard has applied, until no front end accepts
// them any more (kv.IdempotencyKey). A receipt reaches a member in the log entry of its write, or with a
// catch-up. It is written to the disk by itself when the log drops that entry.
//
// Safety depends on no clock. Each member drops receipts by its own clocks, and as a leader refuses
// every message that expires no later than one that it has dropped.
type receiptSet struct {
	// buckets is sorted by expiry.
	buckets []*receiptBucket
	count   int
	// floor is the highest expiry of a dropped bucket, and savedFloor its value on disk.
	floor, savedFloor int64
}

func (s *receiptSet) search(expiry int64) (position int, found bool) {
	return slices.BinarySearchFunc(s.buckets, expiry, func(b *receiptBucket, expiry int64) int { return cmp.Compare(b.expiry, expiry) })
}

func (s *receiptSet) find(idempotencyKey *kv.IdempotencyKey) (content evaluation.Receipt, found bool) {
	if position, found := s.search(idempotencyKey.Expiry); found {
		bucket := s.buckets[position]
		if position, found := bucket.search(idempotencyKey.Fingerprint); found {
			return bucket.sorted[position].Receipt, true
		}
	}
	return content, false
}

// canStore reports whether the set would have a receipt of an earlier copy of each message of write, and has room for one.
func (s *receiptSet) canStore(write *kv.Write) bool {
	for idempotencyKey := range write.AllIdempotencyKeys {
		if position, found := s.search(idempotencyKey.Expiry); idempotencyKey.Expiry <= s.floor || found && len(s.buckets[position].sorted) >= maxBucketReceipts {
			return false
		}
	}
	return true
}

func appendPackedBucket(buffer []byte, expiry int64, lastIndex kv.Index, receipts ...receipt) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(expiry)), uint64(lastIndex))
	for _, r := range receipts {
		buffer = append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, r.getFingerprint()), r.ReceivedAt), r.Code)
	}
	return buffer
}

// merge adds the receipts of a packed bucket that the set lacks.
func (s *receiptSet) merge(packed []byte, now time.Duration, isSaved bool) error {
	if len(packed) <= bucketHeaderSize || (len(packed)-bucketHeaderSize)%packedReceiptSize != 0 {
		return fmt.Errorf("%w: a bucket of receipts has %d bytes", ErrFormat, len(packed))
	}
	expiry := int64(binary.BigEndian.Uint64(packed))
	if expiry <= s.floor {
		return nil
	}
	position, found := s.search(expiry)
	if !found {
		lifetime := time.Duration(int16(uint16(expiry)-binary.BigEndian.Uint16(packed[bucketHeaderSize+8:]))) * time.Second
		s.buckets = slices.Insert(s.buckets, position, &receiptBucket{expiry: expiry, keepUntil: now + lifetime + receiptSlack})
		if position >= 2 {
			// That bucket's second has passed, so it will hardly grow.
			s.buckets[position-2].sorted = slices.Clone(s.buckets[position-2].sorted)
		}
	}
	bucket := s.buckets[position]
	bucket.lastIndex = max(bucket.lastIndex, kv.Index(binary.BigEndian.Uint64(packed[8:])))
	for fields := packed[bucketHeaderSize:]; len(fields) > 0; fields = fields[packedReceiptSize:] {
		added := makeReceipt(binary.BigEndian.Uint64(fields), evaluation.Receipt{ReceivedAt: binary.BigEndian.Uint16(fields[8:]), Code: fields[10]})
		if position, found := bucket.search(added.getFingerprint()); !found {
			bucket.sorted = slices.Insert(bucket.sorted, position, added)
			if s.count++; !isSaved {
				bucket.unsaved = append(bucket.unsaved, added)
			}
		}
	}
	return nil
}

// expire drops the buckets that have expired on both clocks, and the oldest ones beyond maxReceipts.
func (s *receiptSet) expire(now time.Duration, unixSeconds int64) {
	for len(s.buckets) > 0 {
		oldest := s.buckets[0]
		if s.count <= maxReceipts && (now < oldest.keepUntil || unixSeconds <= oldest.expiry) {
			return
		}
		s.raiseFloor(oldest.expiry)
	}
}

func (s *receiptSet) raiseFloor(floor int64) {
	for s.floor = max(s.floor, floor); len(s.buckets) > 0 && s.buckets[0].expiry <= floor; s.buckets = s.buckets[1:] {
		s.count -= len(s.buckets[0].sorted)
		s.buckets[0] = nil
	}
}

// makeReceiptKey returns the disk key of a part of a bucket. The key with expiry 0 holds the floor.
func makeReceiptKey(shard kv.ShardID, expiry int64, lastIndex kv.Index) []byte {
	return appendPackedBucket(makeShardKey(prefixReceipt, shard), expiry, lastIndex)
}

// save adds the unsaved receipts to the disk's batch, and deletes the dropped ones. It must precede
// every truncation of the log.
func (s *receiptSet) save(disk Disk, shard kv.ShardID) {
	if s.floor > s.savedFloor {
		disk.DeleteRange(makeReceiptKey(shard, s.savedFloor+1, 0), makeReceiptKey(shard, s.floor+1, 0))
		disk.Set(makeReceiptKey(shard, 0, 0), binary.BigEndian.AppendUint64(nil, uint64(s.floor)))
		s.savedFloor = s.floor
	}
	for _, bucket := range s.buckets {
		if len(bucket.unsaved) > 0 {
			disk.Set(makeReceiptKey(shard, bucket.expiry, bucket.lastIndex), appendPackedBucket(nil, bucket.expiry, bucket.lastIndex, bucket.unsaved...))
			bucket.unsaved = nil
		}
	}
}

func (s *receiptSet) load(disk Reader, shard kv.ShardID, now time.Duration) error {
	return scanEntries(disk, makeReceiptKey(shard, 0, 0), makeReceiptKey(shard, math.MaxInt64, 0), func(_, value []byte) (bool, error) {
		if len(value) == 8 {
			s.floor = int64(binary.BigEndian.Uint64(value))
			s.savedFloor = s.floor
			return true, nil
		}
		return true, s.merge(value, now, true)
	})
}

// clear deletes every receipt from RAM and from the disk.
func (s *receiptSet) clear(disk Disk, shard kv.ShardID) {
	*s = receiptSet{}
	disk.DeleteRange(makeReceiptKey(shard, 0, 0), makeReceiptKey(shard, math.MaxInt64, 0))
}

// receiptPage is the part of a catch-up page that carries receipts.
type receiptPage struct {
	// Buckets holds whole packed buckets, and every one whose last index is in the page's range.
	Buckets [][]byte `cbor:"1,keyasint,omitempty"`
	// Last ends that range, and is where the next request continues.
	Last  kv.Index `cbor:"2,keyasint,omitzero"`
	Floor int64    `cbor:"3,keyasint,omitzero"`
}

// String keeps the page's address out of a trace.
func (p *receiptPage) String() string {
	return fmt.Sprintf("{%d buckets, Last:%d Floor:%d}", len(p.Buckets), p.Last, p.Floor)
}

// readPage returns about maxSize bytes of the buckets that changed after the index after, or nil if
// there is nothing to send. A page does not end above applied, where the log may still add receipts.
// Nor does it end between buckets with the same lastIndex, because the next request skips that index.
func (s *receiptSet) readPage(after, applied kv.Index, maxSize int) (page *receiptPage, isLast bool) {
	changed := slices.DeleteFunc(slices.Clone(s.buckets), func(b *receiptBucket) bool { return b.lastIndex <= after })
	if len(changed) == 0 && s.floor == 0 {
		return nil, true
	}
	slices.SortStableFunc(changed, func(a, b *receiptBucket) int { return cmp.Compare(a.lastIndex, b.lastIndex) })
	page = &receiptPage{Last: after, Floor: s.floor}
	for size := 0; len(changed) > 0 && (size < maxSize || changed[0].lastIndex == page.Last || page.Last >= applied); changed = changed[1:] {
		packed := appendPackedBucket(nil, changed[0].expiry, changed[0].lastIndex, changed[0].sorted...)
		page.Buckets, page.Last = append(page.Buckets, packed), min(changed[0].lastIndex, applied)
		size += len(packed)
	}
	return page, len(changed) == 0
}

func (s *receiptSet) mergePage(page *receiptPage, now time.Duration) error {
	s.raiseFloor(page.Floor)
	for _, packed := range page.Buckets {
		if err := s.merge(packed, now, false); err != nil {
			return err
		}
	}
	return nil
}
