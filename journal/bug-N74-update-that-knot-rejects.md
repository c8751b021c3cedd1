# N74: one accepted update stopped every Knot secondary

**Found by** the independent check of transfers. After an update added a DNAME record above an existing name, or a
KEY record beside a CNAME record, Knot DNS rejected every transfer until the record was deleted. BIND and NSD followed.

**Cause.** The RFCs allow both (RFC 5936, section 3.5; RFC 4035, section 2.5), and Knot's mandatory semantic checks do not. Any credential for one subtree could thus expire the zone there.

**Fix.** A client's update gets REFUSED if it would give a stripe either, in whichever order the records are added. At a split point, the mark for an
empty split point shows whether it has children, and the transaction that adds the first child changes that mark, so the check needs no further lock or read.
Imports, the changes of a primary, `zone undo` and the catch-up of a rebuild are not checked, and a stripe that already has such records can still be changed.
Leaving the records out of transfers was rejected: it would give the secondaries other data under the same serial.

**What remains.** A DNAME record at the apex. The apex has no count of its children. A count would add a shared key to the creation of
every name, and refusing each DNAME record at the apex would stop its main use, which is the alias of a whole domain. Only a credential that may change the apex can add the record.

**Cost.** Such updates were accepted before. Each evaluation makes one more pass over the records of its stripe.

**Tests.** `TestClientCannotCreateWhatKnotRejects` and `TestClientCannotHideTheChildrenOfASplitPoint`. `test/knownbugs/knot_rejects_update.py` shows what remains.
