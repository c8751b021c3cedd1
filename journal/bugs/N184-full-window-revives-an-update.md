# N184: a full receive window revived an update that had timed out

**Found by** the independent check of the clients. A `PATCH` of 240 KB timed out at a paused gateway, and another update was acknowledged elsewhere. When the gateway
resumed, it applied the old one over the new one. Updates that were pipelined behind 128 KB on a DNS connection did the same.

**Cause.** The deadline counts from the arrival of a request's last bytes ([J4](J4-later-bytes-revive-an-update.md)). The gateway's own full window had kept those in the client's kernel.

**Fix.** An HTTP request subtracts each time of a second or more for which its earlier bytes waited in the socket. Counting from the header was rejected, because
a client has 30 s to send a body. On a DNS connection nothing shows where the delayed requests end. Once 8 KiB have waited there for 5 s, the next update therefore
gets SERVFAIL, and the connection is closed.

A shorter pause still delays the requests behind a full DNS window, as the network could. Their 5 s count from their own arrival.

**Cost.** A DNS connection that stays open after such a wait loses its next update, even a new one.

**Tests.** `TestFullReceiveWindowDoesNotReviveAnExpiredUpdate` on real processes, and `TestArrivalExcludesStallsAndIncludesTheTimeOfASlowClient`.
