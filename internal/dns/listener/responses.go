package listener

import (
	"net/netip"
	"slices"

	"github.com/stripedns/stripedns/internal/base/udp"
)

// maxQueuedResponses bounds the memory of a responseQueue, and fits the index in a sort key.
const maxQueuedResponses = 512

// minBatchedTasks is the number of running tasks from which several usually end together.
const minBatchedTasks = 16

// responseQueue orders a batch of UDP responses by client and by descending size. The writer then
// passes each run of equal sizes, and one shorter response, through the network stack as one packet.
// That saves CPU time for clients that keep their source port, such as load balancers and the Go
// client (journal/dns-response-segmentation.md).
type responseQueue struct {
	writer    *udp.Writer
	data      []byte
	responses []queuedResponse
	// sortKeys holds 16 bits each of port, address, inverted size and index in responses.
	sortKeys []uint64
}

type queuedResponse struct {
	client     netip.AddrPort
	local      netip.Addr
	start, end int32
}

func (q *responseQueue) add(message []byte, client netip.AddrPort, local netip.Addr) {
	if len(q.responses) == maxQueuedResponses {
		q.flush()
	}
	address := client.Addr().As16()
	q.sortKeys = append(q.sortKeys, uint64(client.Port())<<48|uint64(address[14])<<40|uint64(address[15])<<32|
		uint64(^uint16(len(message)))<<16|uint64(len(q.responses)))
	q.responses = append(q.responses, queuedResponse{client, local, int32(len(q.data)), int32(len(q.data) + len(message))})
	q.data = append(q.data, message...)
}

func (q *responseQueue) flush() {
	slices.Sort(q.sortKeys)
	for _, key := range q.sortKeys {
		response := &q.responses[uint16(key)]
		q.writer.Add(q.data[response.start:response.end], response.client, response.local)
	}
	q.writer.Flush()
	q.data, q.responses, q.sortKeys = q.data[:0], q.responses[:0], q.sortKeys[:0]
}
