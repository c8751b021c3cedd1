# N27: an aborted export looked complete over HTTP/1.0

**Found by** the independent check of the libraries.

**How it showed.** A server stopped during an export. The client got status 200, no error, and a quarter of the records.

**Cause.** A failed stream relied on the missing final chunk. HTTP/1.0 has no chunks, and ends every such body by closing the connection.

**Fix.** A stream to an HTTP/1.0 client goes to a temporary file first, and is then sent with `Content-Length`. A failure before that gets an error status.

Refusing HTTP/1.0 would have broken the reverse proxies that use it by default. A TCP reset would not be enough, because TLS sends its own notice of a clean end first.

**Cost.** Such a client waits for the whole export before its first byte. At most 16 responses above 32 KiB are stored at once, and a further one gets 503.

**Test.** `TestStreamOverHTTP10HasALengthOrFails`.
