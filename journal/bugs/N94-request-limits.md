# N94: a `PATCH` of 17 MiB got no 413, and two UDP rules failed behind a PROXY header

**Found by** the independent check of the protocols.

**Symptoms and causes.** A body above 16 MiB was not read, so a client that was still sending got a reset. The read buffer had no space for a PROXY header beside a
request of 4,096 bytes. Only the proxy's port was compared with those of the echo services.

**Fix.** The body of a request with a valid token is discarded until the read timeout. A process with proxies has 1 KiB more in each buffer, and checks the client's port too.

**Cost.** Such a client can occupy its connection for the 30 s that any upload may take.

**Tests.** `TestBodyAboveEveryLimitGetsItsError`, `TestLargestRequestFitsBehindAProxyHeader` and `TestProxiedQueryFromAnEchoPortIsDropped`.
