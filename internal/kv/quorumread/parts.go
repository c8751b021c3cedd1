package quorumread

import (
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/bufferpool"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxSplitValueSize bounds the burst that one relayed response causes. A larger value needs the flow control of a stream.
const maxSplitValueSize = 16 << 10

const (
	// maxPartCount is far above the parts of one value.
	maxPartCount = 256
	// maxReorderDelay is the wait for the parts that the last one has overtaken.
	maxReorderDelay = 15 * time.Millisecond
)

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

// partialValue reassembles a relayed value. One version has one value, so the parts may be of different responses.
type partialValue struct {
	version kv.Index
	// size is 0 until the last part has arrived.
	size int
	// spans lists the parts that have arrived.
	spans []span
}

type span struct{ start, end int }

// addPart copies the data of a relayed response, whose AsOf is its offset in the value, to r.parts. It reports whether the value is complete.
// Parts arrive in any order, and those of a newer version replace the others.
func (r *read) addPart(response *Response, buffers *bufferpool.Pool) (isComplete bool) {
	p := &r.partialValue
	if response.Version < p.version || response.AsOf > maxSplitValueSize {
		return false
	}
	if response.Version > p.version {
		*p, r.parts = partialValue{version: response.Version}, r.parts[:0]
	}
	added := span{int(response.AsOf), int(response.AsOf) + len(response.Data)}
	if len(p.spans) < maxPartCount && !slices.Contains(p.spans, added) {
		if missingSize := added.end - len(r.parts); missingSize > 0 {
			r.parts = buffers.Append(r.parts, make([]byte, missingSize))
		}
		copy(r.parts[added.start:], response.Data)
		p.spans = append(p.spans, added)
	}
	if response.Status == StatusOK {
		p.size = added.end
	}
	slices.SortFunc(p.spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	prefixSize := 0
	for _, s := range p.spans {
		if s.start <= prefixSize {
			prefixSize = max(prefixSize, s.end)
		}
	}
	return p.size != 0 && prefixSize == p.size && len(r.parts) == p.size
}
