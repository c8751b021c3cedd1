# N152: a reinstalled server without shards never rejoined

**Found by** the independent check of the fix of [N61](N61-reinstalled-server-knows-no-peer.md).

**How it showed.** A drained server was reinstalled from its first directory after its founding peers had been replaced. It answered SERVFAIL without end.

**Cause.** A server introduced itself only on a message connection, and nobody opens one to a server without shards.

**Fix.** It also does so on a connection for calls. The controller polls every server at least once a minute.

**Cost.** One more call on each such connection to a server with a lower ID.

**Test.** `TestReinstalledServerRejoinsAfterItsPeersWereReplaced`, with a drained server.
