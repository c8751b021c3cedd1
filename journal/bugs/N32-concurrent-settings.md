# N32: concurrent changes of a zone's settings lost one

**Found by** the independent check of the clients, and the review of the code.

**How it showed.** `zone access --unsigned-transfer-from ""` beside `zone access --update-from` exited with 0, and an AXFR without a key
still succeeded. Two `PUT` requests for different labels both got 204, and one label kept its old value.

**Cause.** Each command read all lists or labels, changed one, and stored all. `zone import --follow` did so with every setting, over the whole
duration of its transfer.

**Fix.** The catalog command carries only the fields that it sets, and the log merges them. For an import, that happens at the commit.
The processes of format 2 cannot apply such a command, so the race remains until `cluster upgrade`. There, `zone import --follow` now reads
the settings just before its proposal.

**Cost.** None.

**Test.** `TestZoneCommandIsSerializableAtEachAccess`.
