# N74: one accepted update stops every Knot secondary (open)

**Found by** the independent check of transfers, and reproduced again on format 3. After an update adds a DNAME record above an existing name, or a
KEY record beside a CNAME record, Knot DNS rejects every transfer until the record is deleted. BIND and NSD follow.

**Cause.** The RFCs allow both (RFC 5936, section 3.5; RFC 4035, section 2.5), and Knot's semantic checks do not.

**Why it is open.** No change was attempted. Refusing such updates would break the documented storing of names below a DNAME record, and would need a
check across stripes: each new name would have to lock the anchors above it, and the apex has no count of its children. Leaving the
records out of transfers would break RFC 5936, and give the secondaries other data under the same serial.
