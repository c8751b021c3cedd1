package ramtable

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"github.com/stripedns/stripedns/internal/kv"
)

// location is an entry's offset, shifted left by one, plus the index of its arena. It has 40 bits,
// which limits an arena to 512 GiB.
type location uint64

func makeLocation(arenaIndex, offset int) location { return location(offset<<1 | arenaIndex) }
func (l location) getArenaIndex() int              { return int(l & 1) }
func (l location) getOffset() int                  { return int(l >> 1) }

const (
	bucketCapacity = 10
	bucketSize     = int(unsafe.Sizeof(bucket{}))
)

// bucket fills one cache line.
type bucket struct {
	// tags holds 8 bits of each key's hash; 0 marks a free cell.
	tags          [bucketCapacity]uint8
	locationsHigh [bucketCapacity]uint8
	// overflowCount counts the keys that passed this bucket because it was full. A probe ends at
	// a bucket where it is 0, so deletion needs no tombstone.
	overflowCount uint32
	locationsLow  [bucketCapacity]uint32
}

// matchTag returns a bit for each position that has tag. It has no branch, because the processor could not predict one.
func (b *bucket) matchTag(tag uint8) uint {
	const lowBits, ones, gatherFactor = 0x7f7f7f7f7f7f7f7f, 0x0101010101010101, 0x0102040810204080
	matchWord := func(tags []uint8) uint {
		difference := binary.LittleEndian.Uint64(tags) ^ ones*uint64(tag)
		zeroBytes := ^(difference&lowBits + lowBits | difference | lowBits) >> 7
		return uint(zeroBytes * gatherFactor >> 56)
	}
	return matchWord(b.tags[:]) | matchWord(b.tags[bucketCapacity-8:])<<(bucketCapacity-8)
}

// cell is one position of a bucket.
type cell struct {
	bucket   *bucket
	position int
}

func (c cell) getLocation() location {
	return location(c.bucket.locationsHigh[c.position])<<32 | location(c.bucket.locationsLow[c.position])
}

func (c cell) setLocation(l location) {
	c.bucket.locationsHigh[c.position], c.bucket.locationsLow[c.position] = uint8(l>>32), uint32(l)
}

func (m *recordMap) hashKey(key kv.Key) uint64 { return mixKey(key, m.hashSeed) }

// mixKey hashes a key, whose leading bits are the same throughout a shard.
func mixKey(key kv.Key, seed uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(binary.BigEndian.Uint64(key[:])*multiplier^binary.BigEndian.Uint64(key[8:])^seed, multiplier)
	return high ^ low
}

func getTag(hash uint64) uint8 { return max(uint8(hash), 1) }

// index is a fixed-size hash table from key hashes to locations, with linear probing by bucket.
type index struct {
	region
	buckets []bucket
}

func makeIndex(bucketCount int) index {
	var x index
	x.grow(bucketCount * bucketSize)
	x.buckets = unsafe.Slice((*bucket)(unsafe.Pointer(&x.bytes[0])), bucketCount)
	return x
}

func (x *index) getHomeBucket(hash uint64) int {
	home, _ := bits.Mul64(hash, uint64(len(x.buckets)))
	return int(home)
}

func (x *index) getNextBucket(bucketIndex int) int {
	if bucketIndex+1 == len(x.buckets) {
		return 0
	}
	return bucketIndex + 1
}

// find returns the first cell with the tag of hash whose location satisfies isMatch.
func (x *index) find(hash uint64, isMatch func(location) bool) (cell, bool) {
	tag, bucketIndex := getTag(hash), x.getHomeBucket(hash)
	for range x.buckets {
		b := &x.buckets[bucketIndex]
		for positions := b.matchTag(tag); positions != 0; positions &= positions - 1 {
			if c := (cell{b, bits.TrailingZeros(positions)}); isMatch(c.getLocation()) {
				return c, true
			}
		}
		if b.overflowCount == 0 {
			break
		}
		bucketIndex = x.getNextBucket(bucketIndex)
	}
	return cell{}, false
}

// insert requires a free cell.
func (x *index) insert(hash uint64, l location) {
	for bucketIndex := x.getHomeBucket(hash); ; bucketIndex = x.getNextBucket(bucketIndex) {
		b := &x.buckets[bucketIndex]
		for position, tag := range &b.tags {
			if tag == 0 {
				b.tags[position] = getTag(hash)
				cell{b, position}.setLocation(l)
				return
			}
		}
		b.overflowCount++
	}
}

// remove frees c, a cell of this index that holds a key with hash.
func (x *index) remove(hash uint64, c cell) {
	c.bucket.tags[c.position] = 0
	for bucketIndex := x.getHomeBucket(hash); &x.buckets[bucketIndex] != c.bucket; bucketIndex = x.getNextBucket(bucketIndex) {
		x.buckets[bucketIndex].overflowCount--
	}
}
