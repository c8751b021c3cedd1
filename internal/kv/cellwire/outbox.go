package cellwire

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxRetainedSize is the largest payload whose memory an Outbox reuses.
const maxRetainedSize = 16 << 10

// Outbox joins the messages of all shards into one payload for each server. The zero value is ready.
type Outbox struct {
	payloads map[kv.ServerID][]byte
	// receivers lists the servers whose payload is not empty.
	receivers []kv.ServerID
}

// Add encodes message for the next Flush.
func (o *Outbox) Add(to kv.ServerID, message Message) {
	if o.payloads == nil {
		o.payloads = map[kv.ServerID][]byte{}
	}
	payload := o.payloads[to]
	if len(payload) == 0 {
		o.receivers = append(o.receivers, to)
	}
	o.payloads[to] = Append(payload, message)
}

// Flush passes each payload to send, which must not retain it, and returns their number and their total size.
func (o *Outbox) Flush(send func(to kv.ServerID, payload []byte)) (payloadCount, byteCount int) {
	slices.Sort(o.receivers)
	for _, to := range o.receivers {
		payload := o.payloads[to]
		send(to, payload)
		if byteCount += len(payload); cap(payload) > maxRetainedSize {
			payload = nil
		}
		o.payloads[to] = payload[:0]
	}
	payloadCount, o.receivers = len(o.receivers), o.receivers[:0]
	return payloadCount, byteCount
}
