// Package transport carries the traffic between the processes of a cluster: sealed datagrams for
// fragment reads and small writes, and mutual TLS for Raft messages, large writes and RPC.
// No send blocks on a slow or unreachable peer.
//
// # Datagrams
//
// Datagrams carry reads (package readwire), and the writes that fit one, except those of the metadata group. A payload of writes is any
// number of messages, each after a 2-byte length. Integers are big-endian.
//
//	offset  bytes  field
//	0       1      format version, 1
//	1       1      kind: 1 reads, 2 writes, 3 reply, 4 stale secret, 5 exchange, 6 probe, 7 echo of a probe
//	2       2      largest payload that a reply may have
//	4       4      server ID of the sender; 0 for a gateway or a command
//	8       8      filter tag of the secret's generation
//	16      16     session ID
//	32      12     nonce
//	44      n      payload, encrypted with AES-128-GCM
//	44+n    16     GCM tag; the header is the associated data
//
// There is no handshake. Each requesting socket draws a session ID, and both ends derive its key. Expand is HKDF-Expand with SHA-256.
//
//	filter tag    Expand(secret, "stripedns datagram filter 1", 8)
//	key           Expand(secret, "stripedns datagram key 1" || session ID, 16)
//	realm secret  Expand(secret, "stripedns realm secret 1" || realm, 32) || filter tag || preamble
//	source tag    Expand(secret, "stripedns datagram source 1" || last 8 bytes of the session ID || IPv6 or IPv4-mapped address, 6)
//	preamble      Expand(secret of generation 0, "stripedns stream preamble 1", 8)
//
// The server of a cell has the core's filter tag and preamble, but only the secret of its realm. The core selects that by the sender's ID.
//
// A reply uses the session of its request, so no other socket accepts it. The nonce is 96 bits of a SipHash of the header, a counter and
// the payload, under a random key that only the sender knows. A socket starts a new session after maxSessionDatagrams requests, and when
// the secret changes. A request under a retired secret gets an empty datagram of kind 4, after which the sender fetches the catalog from
// that server. A reply under a retired secret is dropped.
//
// The first two bytes of the session ID, modulo the number of sockets of the peer port, select the socket. A server chooses its IDs so that
// replies reach the read loop that asked. Bytes 2 to 7 are the source tag (source.go). A request from another address is still served,
// because the requester may be behind NAT. But until a process of the cluster has completed a TLS handshake from that address, a read with
// a large response is told to use RPC, which is such a handshake.
//
// The payload limit is the MTU of the path less 108 bytes. It starts at that of an MTU of 1,280, and rises while the server echoes larger
// probes (path.go). The pings between sites are probes of 8 bytes.
//
// # TCP
//
// The client sends the preamble, and then starts a mutual TLS 1.3 handshake. Every connection keeps its segments within an MTU of 1,280.
// ALPN names the protocol and its version:
//
//	stripedns-stream/1  Raft and the messages of cells; servers only
//	stripedns-write/1   writes that fit no datagram, and those of the metadata group
//	stripedns-lease/1   leases; servers only
//	stripedns-rpc/1     status, scans, the catalog, routes and large reads
//
// Two servers send their Raft messages over the connection that the one with the lower ID dialed, while there is one, so that replies carry
// the TCP acknowledgements. Frames follow in both directions:
//
//	offset  bytes  field
//	0       4      body length, at most MaxMessageSize
//	4       4      call ID; 0 in a message
//	8       1      kind
//	9       n      body
//
//	kind       body
//	1 message  a message of the connection's protocol
//	2 call     length of the method name (1 byte), the name, the request in CBOR
//	3 cancel   empty
//	4 result   the response in CBOR
//	5 error    a CBOR map with Message, and Causes, the texts of the wrapped errors
//
// # Limits
//
// Every queue is bounded, and stripedns_peer_drops_total counts the drops by reason.
//
//   - A full UDP socket buffer, which net.core.rmem_max caps, makes the kernel drop datagrams.
//   - A full cache of session keys evicts a random key, which is derived again when needed.
//   - A full queue of write datagrams, or the full send queue of a connection, drops a message. A call waits instead.
//   - A call beyond maxConcurrentCalls fails as overloaded.
//   - Beyond maxUnidentifiedCount connections without a preamble, the oldest is closed. Beyond maxInboundCount in all, the new one is.
//
// A connection is replaced when its data stays unacknowledged for a timeout that grows with its round trip, and closed when it is unused.
package transport
