package lookup

import (
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/quorum"
)

// RestrictMetadata sets the test of whether a metadata record of version may be sent in a datagram.
// Any other needs the stream, and so a certificate that is not revoked. allowsDatagram must not
// block. Without this call, every metadata record needs the stream. It must precede NewReadHandler.
func (r *Responder) RestrictMetadata(allowsDatagram func(version model.Index) bool) {
	r.allowsMetadataDatagram = allowsDatagram
}

func isMetadataRequest(request *quorum.Request) bool {
	if request.Operation == quorum.OperationLookup {
		// A delegated lookup is routed by its key.
		return request.Key.Zone() == model.MetaZone
	}
	return request.Shard == model.MetaShard && request.Operation != quorum.OperationProbe
}

// serveMetadataDatagram answers with StatusTooLarge what the holder of a withdrawn datagram secret
// must not do: read the next secret, or plant a value by a write-back.
func (r *Responder) serveMetadataDatagram(request *quorum.Request, response *quorum.Response) {
	if request.Operation == quorum.OperationRead {
		quorum.Serve(r.tables, request, response)
		if len(response.Data) == 0 || r.allowsMetadataDatagram != nil && r.allowsMetadataDatagram(response.Version) {
			return
		}
	}
	buffer := response.Data[:0]
	*response = quorum.Response{ID: request.ID, SentAt: request.SentAt, Status: quorum.StatusTooLarge}
	response.Data = buffer
}
