package quorum

import "github.com/stripedns/stripedns/internal/store"

// Serve is the member's side of the protocol: it fills response from tables. Data is copied into
// the capacity of response.Data, so a reused response does not allocate.
func Serve(tables *store.Tables, request *Request, response *Response) {
	buffer := response.Data[:0]
	*response = Response{ID: request.ID, SentAt: request.SentAt}
	response.Data = buffer
	if request.Operation == OperationProbe {
		return
	}
	ok := false
	switch table := tables.Get(request.Shard); {
	case table == nil:
	case request.Operation == OperationWriteBack:
		response.View, ok = table.WriteBack(request.Key, request.WriteBack)
	default:
		response.Reply, ok = table.Read(request.Key, buffer)
	}
	if !ok {
		response.Status = StatusUnavailable
	}
}
