# N581: `--diff --since` reverted an update that wrote the present records

**Found by** a tester who checked the reports of users.

**How it showed.** The zone had missed the deletion of a domain. After the dump it was registered again with the same name server, and the diff deleted it. For the same reason `zone undo` gave such a
registration the former owner's DS record, which was the rest of N194.

**Cause.** An update without an effect left no trace.

**Fix.** The journal gets a note of each RRset that an update writes and does not change; see [the design](../later-writes.md). The receipt of a repeated message ignores the journal when it decides whether the copy would differ.
An unchanged export now also supplies its serial as `--since`.

**Cost.** About 50 bytes in the journal and the history for each stripe with such an RRset, and a serial for each 6 KiB of notes in a row. Before storage format 5, an update that the front end evaluates gets no note.

**Changed tests.** The model of `TestUndoMatchesAModelOfUpdatesAndSplits` now counts every write as a later one. `TestOnlyUpdatesCancelARecord` was removed together with the field that it tested.

**Tests.** `TestUpdatesThatLeaveNoDifferenceAreKept`, `TestRegistrationWithTheSameNameServersGetsNoOldDS` and `TestUpdatesWithoutAnEffectAreNotListedAndSeldomGetASerial`.
