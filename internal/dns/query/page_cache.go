package query

import (
	"encoding/binary"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// The log of a pageCache doubles from minPageLogSize, in bytes. From mappedPageLogSize on it is outside the Go heap,
	// where the collector's headroom would double its cost.
	minPageLogSize    = 64 << 10
	mappedPageLogSize = 2 << 20
	// totalPageLogSize is shared by the drivers of a process.
	totalPageLogSize = 32 << 20
	// logBytesPerSet gives the index about two slots for each typical page.
	logBytesPerSet = 1 << 10
	// typicalPageSize covers the first four entries of a record.
	typicalPageSize = 576
)

// getMaxPageLogSize returns a power of two.
func getMaxPageLogSize(driverCount int) int {
	return max(totalPageLogSize>>bits.Len(uint(max(driverCount, 1)-1)), mappedPageLogSize)
}

// pageCache holds the interior pages that were read last. It appends them to a circular log, which has no pointer for the
// garbage collector to follow.
type pageCache struct {
	maxLogSize int
	log        []byte
	isMapped   bool
	// end is the number of bytes that were ever appended.
	end  uint64
	sets [][4]pageSlot
}

type pageSlot struct {
	// tag is the last 8 bytes of the key.
	tag uint64
	// start is the value of pageCache.end before the record was appended; 0 in an unused slot.
	start uint64
}

// cachedPage is a record of the log: key read_at:i64 value_size:u32 value.
type cachedPage []byte

const (
	readAtOffset    = kv.KeySize
	valueSizeOffset = readAtOffset + 8
	valueOffset     = valueSizeOffset + 4
)

func (p cachedPage) getReadTime() timestamp {
	return timestamp(binary.LittleEndian.Uint64(p[readAtOffset:]))
}

func (p cachedPage) setReadTime(now timestamp) {
	binary.LittleEndian.PutUint64(p[readAtOffset:], uint64(now))
}

func (p cachedPage) getValue() []byte {
	return p[valueOffset:][:binary.LittleEndian.Uint32(p[valueSizeOffset:])]
}

func getTag(key kv.Key) uint64 { return binary.LittleEndian.Uint64(key[8:]) }

func (c *pageCache) getSet(tag uint64) *[4]pageSlot { return &c.sets[tag&uint64(len(c.sets)-1)] }

// getRecord returns nil if the log has overwritten the record.
func (c *pageCache) getRecord(slot pageSlot) cachedPage {
	if slot.start == 0 || c.end-slot.start > uint64(len(c.log)) {
		return nil
	}
	return c.log[slot.start&uint64(len(c.log)-1):]
}

// prefetchSet, and later prefetchPage, make findPage faster.
func (c *pageCache) prefetchSet(key kv.Key) {
	if c.log != nil {
		prefetch.Value(c.getSet(getTag(key)))
	}
}

func (c *pageCache) prefetchPage(key kv.Key) {
	if page := c.findRecord(getTag(key)); page != nil {
		prefetch.Bytes(page[:min(len(page), typicalPageSize)])
	}
}

// findRecord returns the record whose key ends in tag, or nil. A set has at most one.
func (c *pageCache) findRecord(tag uint64) cachedPage {
	if c.log == nil {
		return nil
	}
	for _, slot := range c.getSet(tag) {
		if slot.tag == tag {
			return c.getRecord(slot)
		}
	}
	return nil
}

// findPage returns nil if the page is not cached. The result is valid until the next call of storePage.
func (c *pageCache) findPage(key kv.Key) cachedPage {
	if page := c.findRecord(getTag(key)); page != nil && kv.Key(page) == key {
		return page
	}
	return nil
}

func (c *pageCache) storePage(key kv.Key, value []byte, readAt timestamp) {
	size := uint64(valueOffset + len(value))
	if size > minPageLogSize/2 {
		return
	}
	page := c.findPage(key)
	if page == nil || len(page.getValue()) != len(value) {
		page = c.appendRecord(getTag(key), size)
	}
	copy(page, key[:])
	page.setReadTime(readAt)
	binary.LittleEndian.PutUint32(page[valueSizeOffset:], uint32(len(value)))
	copy(page[valueOffset:], value)
}

// appendRecord returns an uninitialized record, which replaces that of tag or else the oldest of its set.
func (c *pageCache) appendRecord(tag, size uint64) cachedPage {
	if len(c.log) < c.maxLogSize && c.end+size > uint64(len(c.log)) {
		c.growLog()
	}
	if remaining := uint64(len(c.log)) - c.end&uint64(len(c.log)-1); remaining < size {
		c.end += remaining
	}
	set := c.getSet(tag)
	replaced := &set[0]
	for index := range set {
		if slot := &set[index]; slot.tag == tag || replaced.tag != tag && slot.start < replaced.start {
			replaced = slot
		}
	}
	*replaced = pageSlot{tag, c.end}
	c.end += size
	return c.getRecord(*replaced)
}

// growLog moves the records to a log of at least twice their size. Replaced records therefore do not enlarge it.
func (c *pageCache) growLog() {
	pages := make([]cachedPage, 0, 2*len(c.sets))
	usedSize, logSize := 0, minPageLogSize
	for index := range c.sets {
		for _, slot := range c.sets[index] {
			if page := c.getRecord(slot); page != nil {
				pages, usedSize = append(pages, page), usedSize+valueOffset+len(page.getValue())
			}
		}
	}
	for logSize < min(2*usedSize, c.maxLogSize) {
		logSize *= 2
	}
	previous := *c
	defer previous.free()
	*c = pageCache{maxLogSize: c.maxLogSize, end: 1}
	c.allocateLog(logSize)
	for _, page := range pages {
		c.storePage(kv.Key(page), page.getValue(), page.getReadTime())
	}
}

// allocateLog allocates the sets too. It uses the heap if the kernel refuses a mapping.
func (c *pageCache) allocateLog(size int) {
	setCount := size / logBytesPerSet
	if size >= mappedPageLogSize {
		if log, err := unix.Mmap(-1, 0, size+setCount*int(unsafe.Sizeof(c.sets[0])), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err == nil {
			_ = unix.Madvise(log, unix.MADV_HUGEPAGE) // Without huge pages, each search only costs a TLB miss.
			c.log, c.sets, c.isMapped = log[:size], unsafe.Slice((*[4]pageSlot)(unsafe.Pointer(&log[size])), setCount), true
			return
		}
	}
	c.log, c.sets = make([]byte, size), make([][4]pageSlot, setCount)
}

// free empties the cache, and invalidates every page of it.
func (c *pageCache) free() {
	if c.isMapped {
		_ = unix.Munmap(c.log[:cap(c.log)]) // It fails only for an invalid range.
	}
	*c = pageCache{maxLogSize: c.maxLogSize}
}
