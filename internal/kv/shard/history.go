package shard

import (
	"slices"
	"sort"
	"time"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// appliedRequest is what a member remembers of a write, to answer its resends.
type appliedRequest struct {
	_      struct{} `cbor:",toarray"`
	ID     kv.RequestID
	Index  kv.Index
	Result Result
}

// requestBatch holds writes of one log entry. A busy member remembers over 100,000 writes, which as separate structs would
// be most of the heap that each collection scans.
type requestBatch struct {
	index     kv.Index
	appliedAt time.Duration
	// packed has the ID and the compact Result of each write.
	packed compactWriter
}

func (b *requestBatch) add(id kv.RequestID, result *Result) {
	b.packed.PutFixed(id[:])
	b.packed.putResult(result)
}

func (b *requestBatch) listRequests(yield func(appliedRequest) bool) {
	for r := (compactReader{wire.MakeReader(b.packed.Writer)}); r.HasMore(); {
		request := appliedRequest{Index: b.index}
		r.ReadFixed(request.ID[:])
		if request.Result = r.readResult(); !yield(request) {
			return
		}
	}
}

// requestHistory remembers every write with an index above floor.
type requestHistory struct {
	floor kv.Index
	// queue is in index order.
	queue []requestBatch
	// byID indexes queue. It is nil until find is called, which only a leader does.
	byID map[kv.RequestID]kv.Index
}

func (h *requestHistory) reset(floor kv.Index) { *h = requestHistory{floor: floor} }

func (h *requestHistory) addCommand(c *command, index kv.Index, now time.Duration) {
	const typicalRequestSize = 24
	batch := requestBatch{index, now, compactWriter{make([]byte, 0, typicalRequestSize*(1+len(c.Sharing))+len(c.Result.Output))}}
	batch.add(c.ID, &c.Result)
	for position := range c.Sharing {
		batch.add(c.Sharing[position].ID, &c.Sharing[position].Result)
	}
	if h.queue = append(h.queue, batch); h.byID != nil {
		h.indexBatch(&batch)
	}
	h.floor = max(h.floor, min(c.Fence, index))
}

func (h *requestHistory) indexBatch(batch *requestBatch) {
	for request := range batch.listRequests {
		h.byID[request.ID] = request.Index
	}
}

// find returns nil for an unknown id.
func (h *requestHistory) find(id kv.RequestID) *appliedRequest {
	if h.byID == nil {
		h.byID = make(map[kv.RequestID]kv.Index, len(h.queue))
		for position := range h.queue {
			h.indexBatch(&h.queue[position])
		}
	}
	index, found := h.byID[id]
	if !found {
		return nil
	}
	for position := sort.Search(len(h.queue), func(position int) bool { return h.queue[position].index >= index }); ; position++ {
		for request := range h.queue[position].listRequests {
			if request.ID == id {
				return new(request)
			}
		}
	}
}

// listRequests returns the writes in index order.
func (h *requestHistory) listRequests() (requests []appliedRequest) {
	for position := range h.queue {
		requests = slices.AppendSeq(requests, h.queue[position].listRequests)
	}
	return requests
}

// expire forgets the writes that were applied before deadline, and returns the new floor.
func (h *requestHistory) expire(deadline time.Duration, applied kv.Index) kv.Index {
	for ; len(h.queue) > 0 && h.queue[0].appliedAt < deadline; h.queue[0].packed, h.queue = (compactWriter{}), h.queue[1:] {
		if h.floor = max(h.floor, h.queue[0].index); h.byID != nil {
			for request := range h.queue[0].listRequests {
				delete(h.byID, request.ID)
			}
		}
	}
	if len(h.queue) == 0 {
		// A map keeps its memory when it empties.
		h.reset(min(h.floor, applied))
	}
	return h.floor
}
