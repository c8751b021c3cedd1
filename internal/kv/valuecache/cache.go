// Package valuecache keeps the values that were stored last. It appends them to a circular log, which has no pointer for the
// garbage collector to follow. Whether a cached value is still current is the caller's concern.
package valuecache

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// MinSize is the size from which the log doubles, in bytes.
	MinSize = 64 << 10
	// MappedSize is the size from which the log is outside the Go heap, where the collector's headroom would double its cost.
	MappedSize = 2 << 20
	// logBytesPerSet gives the index about one slot for each 128 bytes, which is a small record.
	logBytesPerSet = 512
	// prefetchSize covers the header and the start of the value.
	prefetchSize = 256
)

// Cache is not safe for concurrent use.
type Cache struct {
	// MaxSize bounds the log, in bytes. It is a power of two from MinSize on, or 0 for a cache that stores nothing.
	MaxSize  int
	log      []byte
	isMapped bool
	// end is the number of bytes that were ever appended.
	end  uint64
	sets [][4]slot
}

type slot struct {
	// tag is the last 8 bytes of the key.
	tag uint64
	// start is the value of Cache.end before the record was appended; 0 in an unused slot.
	start uint64
}

// Record is a part of the log: key scope:u64 stamp:u64 value_size:u32 value.
type Record []byte

const (
	scopeOffset     = kv.KeySize
	stampOffset     = scopeOffset + 8
	valueSizeOffset = stampOffset + 8
	valueOffset     = valueSizeOffset + 4
)

func (r Record) getScope() uint64 { return binary.LittleEndian.Uint64(r[scopeOffset:]) }

// GetStamp returns the version or the time that was stored with the value.
func (r Record) GetStamp() uint64 { return binary.LittleEndian.Uint64(r[stampOffset:]) }

// SetStamp replaces the stamp in the log.
func (r Record) SetStamp(stamp uint64) { binary.LittleEndian.PutUint64(r[stampOffset:], stamp) }

// GetValue returns the value, which aliases the log.
func (r Record) GetValue() []byte {
	return r[valueOffset:][:binary.LittleEndian.Uint32(r[valueSizeOffset:])]
}

func getTag(key kv.Key) uint64 { return binary.LittleEndian.Uint64(key[8:]) }

func (c *Cache) getSet(tag uint64) *[4]slot { return &c.sets[tag&uint64(len(c.sets)-1)] }

// getRecord returns nil if the log has overwritten the record.
func (c *Cache) getRecord(s slot) Record {
	if s.start == 0 || c.end-s.start > uint64(len(c.log)) {
		return nil
	}
	return c.log[s.start&uint64(len(c.log)-1):]
}

// PrefetchIndex makes PrefetchRecord and Find faster.
func (c *Cache) PrefetchIndex(key kv.Key) {
	if c.log != nil {
		prefetch.Value(c.getSet(getTag(key)))
	}
}

// PrefetchRecord makes Find faster.
func (c *Cache) PrefetchRecord(key kv.Key) {
	if record := c.findByTag(getTag(key)); record != nil {
		prefetch.Bytes(record[:min(len(record), prefetchSize)])
	}
}

// findByTag returns the record whose key ends in tag, or nil. A set has at most one.
func (c *Cache) findByTag(tag uint64) Record {
	if c.log == nil {
		return nil
	}
	for _, s := range c.getSet(tag) {
		if s.tag == tag {
			return c.getRecord(s)
		}
	}
	return nil
}

// Find returns nil unless key was last stored with scope, and is still cached. The result is valid until the next call of Store.
func (c *Cache) Find(key kv.Key, scope uint64) Record {
	if record := c.findByTag(getTag(key)); record != nil && kv.Key(record) == key && record.getScope() == scope {
		return record
	}
	return nil
}

// Store replaces the record of key. It ignores a record above half of MinSize.
func (c *Cache) Store(key kv.Key, scope, stamp uint64, value []byte) {
	size := uint64(valueOffset + len(value))
	if size > MinSize/2 || c.MaxSize == 0 {
		return
	}
	record := c.Find(key, scope)
	if record == nil || len(record.GetValue()) != len(value) {
		record = c.appendRecord(getTag(key), size)
	}
	copy(record, key[:])
	binary.LittleEndian.PutUint64(record[scopeOffset:], scope)
	record.SetStamp(stamp)
	binary.LittleEndian.PutUint32(record[valueSizeOffset:], uint32(len(value)))
	copy(record[valueOffset:], value)
}

// appendRecord returns an uninitialized record, which replaces that of tag or else the oldest of its set.
func (c *Cache) appendRecord(tag, size uint64) Record {
	if len(c.log) < c.MaxSize && c.end+size > uint64(len(c.log)) {
		c.growLog()
	}
	if remaining := uint64(len(c.log)) - c.end&uint64(len(c.log)-1); remaining < size {
		c.end += remaining
	}
	set := c.getSet(tag)
	replaced := &set[0]
	for index := range set {
		if s := &set[index]; s.tag == tag || replaced.tag != tag && s.start < replaced.start {
			replaced = s
		}
	}
	*replaced = slot{tag, c.end}
	c.end += size
	return c.getRecord(*replaced)
}

// growLog moves the records to a log of at least twice their size. Replaced records therefore do not enlarge it.
func (c *Cache) growLog() {
	records := make([]Record, 0, 2*len(c.sets))
	usedSize, logSize := 0, MinSize
	for index := range c.sets {
		for _, s := range c.sets[index] {
			if record := c.getRecord(s); record != nil {
				records, usedSize = append(records, record), usedSize+valueOffset+len(record.GetValue())
			}
		}
	}
	for logSize < min(2*usedSize, c.MaxSize) {
		logSize *= 2
	}
	previous := *c
	defer previous.Free()
	*c = Cache{MaxSize: c.MaxSize, end: 1}
	c.allocateLog(logSize)
	for _, record := range records {
		c.Store(kv.Key(record), record.getScope(), record.GetStamp(), record.GetValue())
	}
}

// allocateLog allocates the sets too. It uses the heap if the kernel refuses a mapping.
func (c *Cache) allocateLog(size int) {
	setCount := size / logBytesPerSet
	if size >= MappedSize {
		if log, err := unix.Mmap(-1, 0, size+setCount*int(unsafe.Sizeof(c.sets[0])), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err == nil {
			_ = unix.Madvise(log, unix.MADV_HUGEPAGE) // Without huge pages, each search only costs a TLB miss.
			c.log, c.sets, c.isMapped = log[:size], unsafe.Slice((*[4]slot)(unsafe.Pointer(&log[size])), setCount), true
			return
		}
	}
	c.log, c.sets = make([]byte, size), make([][4]slot, setCount)
}

// Free empties the cache, and invalidates every Record of it.
func (c *Cache) Free() {
	if c.isMapped {
		_ = unix.Munmap(c.log[:cap(c.log)]) // It fails only for an invalid range.
	}
	*c = Cache{MaxSize: c.MaxSize}
}
