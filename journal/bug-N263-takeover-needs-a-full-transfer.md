# N263: an IXFR after `zone sign --key` gets the whole zone (open)

**Found by** the comparison of the documents with the promises. After a takeover, an IXFR from the old primary's serial got the whole zone. The content is right, and the previous release behaves in the same way.

**The cause is not traced, no fix has been attempted yet,** and there is no test.
