# N577: an aborted export through a cell looked complete over HTTP/1.0

**Found by** a tester of the connectors.

**How it showed.** A cell server was stopped while a client read an export. The client saw status 200, a normal end, and 15,590 of 180,000 records.

**Cause.** The core saw the request as HTTP/1.1 and set no length, and the cell added none.

**Fix.** The cell sets `Content-Length` on a response of one part, and writes a longer one through the core's own `stream`, which spools it for an HTTP/1.0 client.

**Cost.** A cell server, too, needs temporary files for such clients, and serves at most 16 of their large responses at once.

**Test.** `TestAnIncompleteResponseNeverLooksCompleteThroughACell`.
