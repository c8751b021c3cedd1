package zoneio

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// maxHeldBytes bounds the memory of the records that an export holds back, and maxHeldExports how many can hold so much.
	maxHeldBytes   = 1 << 20
	maxHeldExports = 32
	// maxHoldDuration keeps a slow scan well within the 5 s for which Knot DNS waits for a message.
	maxHoldDuration = time.Second
	// recordOverheadBytes is the size of a zone.Record without its name and data.
	recordOverheadBytes = 56
)

// heldMemory bounds the records that all exports of this process hold back. They stay in memory until a slow client has read them.
var heldMemory = semaphore.NewWeighted(maxHeldExports * maxHeldBytes)

// heldOutput delays the first records of an export, so that a failed attempt leaves no output. It is
// safe for concurrent use.
type heldOutput struct {
	visit func([]zone.Record) error

	mutex      sync.Mutex
	batches    [][]zone.Record
	byteCount  int
	startedAt  time.Time
	isReleased bool
	err        error
}

func (h *heldOutput) add(records []zone.Record) error {
	if h.hold(records) {
		return nil
	}
	if err := h.release(); err != nil {
		return err
	}
	return h.visit(records)
}

// hold keeps a copy of records, unless a limit is reached.
func (h *heldOutput) hold(records []zone.Record) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	size := 0
	for index := range records {
		size += recordOverheadBytes + len(records[index].Name) + len(records[index].Data)
	}
	if len(h.batches) == 0 {
		h.startedAt = time.Now()
	}
	if h.isReleased || h.byteCount >= maxHeldBytes || time.Since(h.startedAt) >= maxHoldDuration || !heldMemory.TryAcquire(int64(size)) {
		return false
	}
	h.byteCount += size
	batch := slices.Clone(records)
	for index, record := range batch {
		batch[index].Name, batch[index].Data = bytes.Clone(record.Name), bytes.Clone(record.Data)
	}
	h.batches = append(h.batches, batch)
	return true
}

// release passes the held records on, and returns the first error of that.
func (h *heldOutput) release() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, batch := range h.batches {
		if h.err == nil {
			h.err = h.visit(batch)
		}
	}
	h.isReleased = true
	h.discard()
	return h.err
}

// discard frees the held records. It must not run concurrently with another method.
func (h *heldOutput) discard() {
	heldMemory.Release(int64(h.byteCount))
	h.batches, h.byteCount = nil, 0
}
