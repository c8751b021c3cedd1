# N670: the Go client returned stale answers beside current servers

**Found by** a tester of the clients.

**How it showed.** A client listed the core and a cut-off cell with `max_stale_age`. After an acknowledged update, about half of 300 lookups returned the replaced address without an error.

**Cause.** The client ignored Extended DNS Errors 3 and 19, so a stale answer ended the lookup and improved the rank of its server.

**Fix.** A stale response, REFUSED included, is a failure: the client asks another server at once, and avoids this one until a probe gets a current answer. If no server is current, the error wraps a `*StaleError` with the response.
A flag in `Result` was the other option, but `Lookup` would then still break its promise for every program that does not know the flag.

**Cost.** A program that lists only one cut-off cell gets an error where it got an old answer, unless it reads the `*StaleError`.

**Test.** `TestStaleAnswerIsNoResult`.
