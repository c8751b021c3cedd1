# N28: the Go client returned a proxy's cached answer after its own update

**Found by** the independent check of clients.

**Symptom.** Behind dnsdist with a packet cache, a lookup over TCP returned an RRset from before an acknowledged update, if the client had been idle for 3 s.

**Cause.** The client remembered for each socket that the server repeats cookies. A new connection therefore accepted an answer with the cookie of an earlier lookup.

**Fix.** That knowledge belongs to the transport, which outlasts its sockets. An answer with another client cookie is never accepted (RFC 7873, section 5.3).

**Cost.** Behind such a cache the lookup times out, where it used to be outdated.

**Tests.** `TestCachedAnswerIsIgnoredOnANewConnection` and `TestFirstAnswerWithAnotherCookieIsIgnored`. They run in virtual time, which a pool of timers
does not allow, so each lookup now allocates its timer.
