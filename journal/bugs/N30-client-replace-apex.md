# N30: `Replace` of the apex NS records succeeded and kept the old ones

**Found by** the independent check of clients.

**Symptom.** The zone had four name servers after two were replaced by two others, and `Update` returned nil.

**Cause.** `Replace` deletes the RRset and adds the records. RFC 2136, section 3.4.2.3, makes a server ignore that deletion at the apex.

**Fix.** The client does not know the old records, so it cannot express the replacement. `Update` refuses it, and `DeleteRRset` of the same RRset, and names the
two calls that work. N125 is of the same kind.

**Cost.** None.

**Test.** `TestUpdatesThatWouldBeIgnoredAreRefused`.
