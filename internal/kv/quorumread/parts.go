package quorumread

import (
	"github.com/stripedns/stripedns/internal/base/bufferpool"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxSplitValueSize bounds the burst that one relayed response causes. A larger value needs the flow control of a stream.
const maxSplitValueSize = 16 << 10

// SplitResponse passes response to send in parts of at most maxDataSize bytes, and modifies it. It is for
// the argument of Output.Respond. A response that needs a stream is passed whole.
//
// Without it, every front end would read a popular value that exceeds a datagram from the members themselves.
func SplitResponse(response *Response, maxDataSize int, send func(*Response)) {
	value := response.Data
	for len(value) > maxDataSize && len(value) <= maxSplitValueSize {
		response.Status, response.Data, value = StatusPart, value[:maxDataSize], value[maxDataSize:]
		send(response)
		response.Status, response.Data = StatusOK, value
		response.AsOf += kv.Index(maxDataSize)
	}
	send(response)
}

// addPart appends the data of a relayed response, whose AsOf is its offset in the value, to r.parts. It returns
// false if an earlier part is missing. One version has one value, so the parts may be of different responses.
func (r *read) addPart(response *Response, buffers *bufferpool.Pool) bool {
	if response.AsOf == 0 {
		r.parts, r.partsVersion = r.parts[:0], response.Version
	}
	if response.Version != r.partsVersion || response.AsOf != kv.Index(len(r.parts)) {
		return false
	}
	r.parts = buffers.Append(r.parts, response.Data)
	return true
}
