// Package keyfilter gives a front end an approximate set of the keys that exist in the cluster.
//
// A flood of random names is cheap to send and costly to answer, because only a quorum read can
// show that a name does not exist. The set lets a front end start with the reads that will probably
// find something. It only orders work: no answer comes from it, so it may be stale or absent, and
// it needs no quorum, no disk and no format version.
//
// There is one Bloom filter per shard. A member builds it from its table when a front end asks
// ([Publisher]), and afterwards sends only the keys that were added. A [Poller] polls one member
// of each shard, slowly as a rule and quickly during a flood, and leaves a member that lags behind
// the others (probe.go). Deleted keys stay in a filter until the poller fetches a new one, which
// it does when the shard's size has changed enough.
package keyfilter

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv"
)

// A filter is an array of blocks, each one cache line. A key sets one bit in each word of one block.
// These constants and HashKey are part of the wire format, and the kernel filter repeats them.
const (
	WordsPerBlock = 8
	BlockSize     = 8 * WordsPerBlock
	// BitMultiplier spreads a hash. Each 6 bits of the product, from the highest, select one bit.
	BitMultiplier = 0x9e3779b97f4a7c15
)

const (
	// All filters together should fit memoryBudget, which is 12 bits for each of 40 million keys. That
	// passes 0.4% of the absent keys, and maxBitsPerKey passes under 0.01%.
	memoryBudget                 = 57 << 20
	minBitsPerKey, maxBitsPerKey = 10, 24
	// minBlockCount fills a page of memory, less one block for the Allocator.
	minBlockCount = 63
	// maxBlockCount bounds what a poller allocates for one shard to 1 GiB.
	maxBlockCount = 1 << 24
)

// HashKey returns the bits of a key's hash that do not select its shard.
func HashKey(key kv.Key) uint64 { return binary.BigEndian.Uint64(key[8:]) }

// Filter is a split block Bloom filter. It is safe for concurrent use.
type Filter struct {
	// memory is outside the Go heap, where it would double the garbage collector's target.
	memory []byte
	// owner keeps memory mapped.
	owner Memory
}

// Memory is zeroed, aligned memory that stays valid while the value is reachable.
type Memory interface {
	GetBytes() []byte
}

// Allocator returns the memory for the next filter of a shard.
type Allocator interface {
	Allocate(blockCount int) (Memory, error)
	// Install announces that memory now holds the filter of shard.
	Install(shard kv.ShardID, memory Memory) error
}

// privateAllocator maps anonymous memory.
type privateAllocator struct{}

type privateMemory struct{ bytes []byte }

func (m *privateMemory) GetBytes() []byte { return m.bytes }

func (privateAllocator) Allocate(blockCount int) (Memory, error) {
	bytes, err := unix.Mmap(-1, 0, blockCount*BlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map a filter of %d blocks: %w", blockCount, err)
	}
	memory := &privateMemory{bytes}
	runtime.AddCleanup(memory, func(bytes []byte) { _ = unix.Munmap(bytes) }, bytes)
	return memory, nil
}

func (privateAllocator) Install(kv.ShardID, Memory) error { return nil }

func newFilter(allocator Allocator, blockCount int) (*Filter, error) {
	if blockCount < 1 || blockCount > maxBlockCount {
		return nil, fmt.Errorf("filter has %d blocks, expected 1 to %d", blockCount, maxBlockCount)
	}
	memory, err := allocator.Allocate(blockCount)
	if err != nil {
		return nil, err
	}
	return &Filter{memory: memory.GetBytes(), owner: memory}, nil
}

// getBlockCount sizes the filter of one of shardCount shards.
func getBlockCount(keyCount, shardCount int) int {
	bitsPerKey := min(max(8*memoryBudget/float64(max(keyCount*shardCount, 1)), minBitsPerKey), maxBitsPerKey)
	return max(int(bitsPerKey*float64(keyCount))/(8*BlockSize), minBlockCount)
}

func (f *Filter) getBlock(hash uint64) *[WordsPerBlock]atomic.Uint64 {
	index := hash >> 32 * uint64(len(f.memory)/BlockSize) >> 32
	return (*[WordsPerBlock]atomic.Uint64)(unsafe.Pointer(&f.memory[index*BlockSize]))
}

func (f *Filter) add(hash uint64) {
	block, positions := f.getBlock(hash), hash*BitMultiplier
	for index := range block {
		block[index].Or(1 << (positions >> 58))
		positions <<= 6
	}
	runtime.KeepAlive(f)
}

func (f *Filter) contains(hash uint64) bool {
	block, positions, found := f.getBlock(hash), hash*BitMultiplier, uint64(1)
	for index := range block {
		found &= block[index].Load() >> (positions >> 58)
		positions <<= 6
	}
	runtime.KeepAlive(f)
	return found != 0
}

// Set holds the filters of all shards. It is safe for concurrent use.
type Set struct {
	// filters is indexed by shard. An element is nil until the shard's filter has been fetched.
	filters []atomic.Pointer[Filter]
}

// NewSet returns a set that knows no key yet.
func NewSet(shardCount int) *Set { return &Set{filters: make([]atomic.Pointer[Filter], shardCount+1)} }

func (s *Set) getFilter(key kv.Key) *Filter { return s.filters[key.Shard(len(s.filters)-1)].Load() }

// Excludes reports whether key did not exist at the last refresh. It is false while the key's shard has no filter.
func (s *Set) Excludes(key kv.Key) bool {
	filter := s.getFilter(key)
	return filter != nil && !filter.contains(HashKey(key))
}

// Add records a key that a read has found.
func (s *Set) Add(key kv.Key) {
	if filter := s.getFilter(key); filter != nil {
		filter.add(HashKey(key))
	}
}

// CountMissingShards returns the number of data shards that have no filter yet.
func (s *Set) CountMissingShards() (count int) {
	for shard := 1; shard < len(s.filters); shard++ {
		if s.filters[shard].Load() == nil {
			count++
		}
	}
	return count
}
