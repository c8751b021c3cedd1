# N23: a valid new, rotated or reimported credential was rejected

**Found by** the independent checks of the recorded history and of the clients.

**How it showed.** After `key rotate`, an idle gateway gave NOTAUTH to 872 of 1,000 pipelined updates. At a round trip of 250 ms every new
token got 401 and every new key NOTAUTH. A key that was revoked and imported again got REFUSED once. Clients do not retry any of those.

**Cause.** A front end refreshes its catalog when it meets an unknown credential. If that refresh failed, timed out or found no free slot, the
cached catalog decided. And an update kept the credential with which it was verified, although a newer one had the same secret.

**Fix.** An unknown credential is rejected only after a refresh that began after the request. Otherwise the response is an unsigned SERVFAIL,
or 503. That refresh may take 2 s. An update whose key turns out to be revoked is repeated under the current key of that name, if it has
the same algorithm and secret.

**Cost.** Without the metadata group, a wrong key or token gets SERVFAIL or 503 after up to 2 s, and no longer NOTAUTH or 401. So does a wrong key
while 128 requests wait for a refresh.

**Tests.** `TestKeyIsNotRejectedFromAnUnconfirmedCatalog`, `TestKeyThatIsImportedAgainHasItsNewScope` and `TestTokenIsNotRejectedFromAnUnconfirmedCatalog`.
