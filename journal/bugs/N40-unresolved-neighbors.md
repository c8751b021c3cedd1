# N40: a small flood from unused addresses of the server's subnet displaced all responses

**Found by** the independent stress check.

**How it showed.** 3,000 queries a second from 20 unused on-link addresses made 60% to 72% of the ordinary queries go unanswered.

**Cause.** A response to an address that does not answer ARP waits 3 s in the neighbor queue, and is charged to the socket's send buffer.
Ten such queues fill it, and the kernel then refuses the responses to every client.

**Fix.** A socket checks its send queue after each 64 responses. If that has grown, a goroutine reads the neighbor table. In the subnets with an unresolved
address, all destinations without a valid entry share 20 responses a second (`neighborGuard`). A list of the unresolved addresses would not
suffice, because a flood can use each address of a large subnet once.

A second socket for on-link clients was not built: it needs the same port, so it would also receive queries, and the flood would
still displace the real hosts of the subnet.

**What remains.** During such a flood, a real host of the subnet that has no neighbor entry shares the limit until it gets one.
An on-link default route is not covered.

**Cost.** An atomic increment and load for each UDP response, and one system call for each 64.

**Test.** `TestUnresolvedNeighborsDoNotFillTheSendBuffer`, for IPv4 and IPv6.
