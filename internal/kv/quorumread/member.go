package quorumread

import (
	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// PrefetchBatchSize is the number of requests whose cache misses a processor can overlap.
const PrefetchBatchSize = 32

// Prefetch makes the following calls of Serve for up to PrefetchBatchSize requests faster.
func Prefetch(tables *ramtable.Tables, requests []Request) {
	if len(requests) < 2 {
		return
	}
	var batch prefetch.Batch
	for i := range requests {
		if table := tables.Get(requests[i].Shard); table != nil {
			table.PrefetchIndex(requests[i].Key, &batch)
		}
	}
	batch.Flush()
	for i := range requests {
		if table := tables.Get(requests[i].Shard); table != nil {
			table.PrefetchEntry(requests[i].Key, &batch)
		}
	}
	batch.Flush()
}

// Serve is the member's side of the protocol: it fills response from tables. Data is copied into
// the capacity of response.Data, so a reused response does not allocate.
func Serve(tables *ramtable.Tables, request *Request, response *Response) {
	buffer := response.Data[:0]
	*response = Response{ID: request.ID, SentAt: request.SentAt}
	response.Data = buffer
	if request.Operation == OperationProbe {
		return
	}
	ok := false
	switch table := tables.Get(request.Shard); {
	case table == nil || request.Operation.IsRelayed():
	case request.Operation == OperationWriteBack:
		response.View, ok = table.WriteBack(request.Key, request.WriteBack)
	case request.Generation != 0:
		response.Reply, ok = table.ReadInCell(request.Key, request.Generation, buffer)
		if response.Version == request.CachedVersion || response.IsPending && len(erasure.GetHint(&response.Record)) == 0 {
			// The requester has the value, or decodes no result from this reply.
			response.Data = response.Data[:0]
		}
	default:
		response.Reply, ok = table.Read(request.Key, buffer)
	}
	if !ok {
		response.Status = StatusUnavailable
	}
}
