package readserver

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A cell may neither read the catalog's shard, which holds secrets, nor plant a value by a write-back. A member acknowledges a cell's
// write-back once it serves that version or a later one. It mostly does so already. Otherwise it copies the value from another member.

const (
	// maxConcurrentCopies bounds the work that the write-backs of cells cause. At capacity one is ignored, and the cell repeats it.
	maxConcurrentCopies = 16
	// copyDelay lets the commit arrive, which it does unless the leader has failed.
	copyDelay = 5 * time.Millisecond
)

// AcceptCellWriteBacks lets the member copy values from the other members of a shard, which listMembers returns. It must precede NewWorker.
func (r *Responder) AcceptCellWriteBacks(peer *transport.Peer, listMembers func(kv.ShardID) []transport.Target) {
	r.peer, r.listMembers, r.copySlots = peer, listMembers, make(chan struct{}, maxConcurrentCopies)
}

func isRestrictedForCells(request *quorumread.Request) bool {
	return isCatalogRequest(request) || request.Operation == quorumread.OperationWriteBack
}

// serveCell answers a request that isRestrictedForCells. It returns false if the response has to wait for a copy.
func (r *Responder) serveCell(request *quorumread.Request, response *quorumread.Response) (isAnswered bool) {
	version := request.WriteBack.Version
	if isCatalogRequest(request) || r.listMembers == nil || version == 0 {
		*response = quorumread.Response{ID: request.ID, SentAt: request.SentAt, Status: quorumread.StatusUnavailable, Reply: kv.Reply{Record: kv.Record{Data: response.Data[:0]}}}
		return true
	}
	read := quorumread.Request{ID: request.ID, SentAt: request.SentAt, Operation: quorumread.OperationRead, Shard: request.Shard, Key: request.Key}
	quorumread.Serve(r.tables, &read, response)
	if response.Record = (kv.Record{Data: response.Data[:0]}); response.Status != quorumread.StatusOK || response.AsOf >= version {
		return true
	}
	select {
	case r.copySlots <- struct{}{}:
		go func() {
			defer func() { <-r.copySlots }()
			r.copyValue(read, version)
		}()
	default:
	}
	return false
}

// serveCellStream is serveCell that waits for the copy.
func (r *Responder) serveCellStream(ctx context.Context, request *quorumread.Request, response *quorumread.Response) {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	for !r.serveCell(request, response) {
		if timeutil.Sleep(ctx, 2*copyDelay) != nil {
			*response = quorumread.Response{ID: request.ID, SentAt: request.SentAt, Status: quorumread.StatusUnavailable}
			return
		}
	}
}

// copyValue writes back the first intact reply of another member that has reached version.
func (r *Responder) copyValue(read quorumread.Request, version kv.Index) {
	time.Sleep(copyDelay)
	var own quorumread.Response
	if quorumread.Serve(r.tables, &read, &own); own.Status != quorumread.StatusOK || own.AsOf >= version {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), applyTimeout)
	defer cancel()
	var requests readwire.Encoder
	requests.AppendRequest(&read)
	members := r.listMembers(read.Shard)
	payloads := make(chan []byte, len(members))
	for _, member := range members {
		go func() {
			payload, _ := transport.Call(ctx, r.peer, member, readwire.StreamMethod, requests.GetPayload()) // An empty payload holds no response.
			payloads <- payload
		}()
	}
	for range members {
		var copied quorumread.Response
		items := readwire.MakeDecoder(<-payloads)
		if !items.ReadResponse(&copied) || copied.Status != quorumread.StatusOK || copied.AsOf < version {
			continue
		}
		if _, err := erasure.Open(read.Key, copied.Version, copied.Data); copied.Kind == kv.Tombstone || copied.Kind == kv.Full && err == nil {
			read.Operation, read.WriteBack = quorumread.OperationWriteBack, copied.Reply
			quorumread.Serve(r.tables, &read, &own)
			return
		}
	}
}
