# N61: a reinstalled server never rejoined once its founding peers were gone

**Found by** the independent checks of the storage core and of the operator's procedures.

**How it showed.** Four of five servers were replaced, and the fifth was reinstalled from its first directory. It answered SERVFAIL without end.

**Cause.** Its genesis file and its seeds named only servers that were gone. The leaders connected to it, but it knew no address at which to
answer them or to fetch the catalog.

**Fix.** A server that opens a message connection to one with a lower ID also sends its own peer address. If the receiver's catalog does not know
the sender yet, it fetches the catalog from there. The address that a connection comes from would not do, because it lacks the peer port.

A server without shards needed [one more change](N152-reinstalled-drained-server.md).

**What remains.** Nobody connects to a gateway. One that was stopped while every server that it knows was replaced needs new `seeds`.
It has no peer port at which a server could introduce itself, and no file with a present address. `TestKnownBugN61GatewayKnowsNoPresentServer` shows that.

**Rejected for the gateway.** The servers could send a missing gateway a signed address. The [firewall rules](../../docs/operations.md) do not open its HTTP port to them, and its DNS address
can be shared with other machines. A request on the public DNS port would also let anyone make it verify signatures. Neither way was implemented.

**Cost.** One call, with a TLS handshake, for each message connection that a server opens to a lower ID.

**Test.** `TestReinstalledServerRejoinsAfterItsPeersWereReplaced`.
