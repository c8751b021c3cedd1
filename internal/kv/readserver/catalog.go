package readserver

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// A gateway's write-back to the catalog is checked every applyCheckInterval, for applyTimeout. The gateway then repeats it.
const (
	applyCheckInterval = 2 * time.Millisecond
	applyTimeout       = 500 * time.Millisecond
)

// RestrictCatalog sets the test of whether a catalog record of version may be sent in a datagram.
// Any other needs the stream, and so a certificate that is not revoked. allowsDatagram must not
// block. Without this call, every catalog record needs the stream. It must precede NewWorker.
func (r *Responder) RestrictCatalog(allowsDatagram func(version kv.Index) bool) {
	r.allowsCatalogDatagram = allowsDatagram
}

func isCatalogRequest(request *quorumread.Request) bool {
	if request.Operation.IsRelayed() {
		// A relayed read is routed by its key.
		return request.Key.Zone() == kv.CatalogZone
	}
	return request.Shard == kv.CatalogShard && request.Operation != quorumread.OperationProbe
}

// serveCatalogDatagram answers with StatusTooLarge what a process with a withdrawn datagram secret
// must not do: read the next secret, or plant a value by a write-back.
func (r *Responder) serveCatalogDatagram(request *quorumread.Request, response *quorumread.Response) {
	if request.Operation == quorumread.OperationRead {
		quorumread.Serve(r.tables, request, response)
		if len(response.Data) == 0 || r.allowsCatalogDatagram != nil && r.allowsCatalogDatagram(response.Version) {
			return
		}
	}
	buffer := response.Data[:0]
	*response = quorumread.Response{ID: request.ID, SentAt: request.SentAt, Status: quorumread.StatusTooLarge}
	response.Data = buffer
}

func isCatalogWriteBack(request *quorumread.Request) bool {
	return request.Shard == kv.CatalogShard && request.Operation == quorumread.OperationWriteBack
}

// serveGatewayWriteBack stores nothing, because the value could be any catalog. A real one is committed, so this member
// soon applies it, and then acknowledges the write-back.
func (r *Responder) serveGatewayWriteBack(ctx context.Context, request *quorumread.Request, response *quorumread.Response) {
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	read := quorumread.Request{ID: request.ID, SentAt: request.SentAt, Operation: quorumread.OperationRead, Shard: request.Shard, Key: request.Key}
	for {
		if quorumread.Serve(r.tables, &read, response); response.Status != quorumread.StatusOK || response.AsOf >= request.WriteBack.AsOf {
			response.Reply = kv.Reply{View: response.View}
			return
		}
		if timeutil.Sleep(ctx, applyCheckInterval) != nil {
			*response = quorumread.Response{ID: request.ID, SentAt: request.SentAt, Status: quorumread.StatusUnavailable}
			return
		}
	}
}
