# N714: a distant undo or diff failed with "the changelog advanced while it was read"

**Found by** a tester of [the check for later writes](../later-writes.md). The release f74660f3 has it too.

**How it showed.** Beside 20 updates a second, 4 of 4 undos from 300 ms away exited with 1. From 100 to 200 ms it happened occasionally, also in the middle of applying.

**Cause.** A reader fetches the sequencer's cursor, and one round trip later the zone's head. It refused a head that was newer than the cursor, and tried ten times. If the round trip exceeds a round, a busy zone's head is always newer.

**Fix.** Such a state is accepted. It lacks no event, but those of the rounds between the two reads are both in the history and among the unpublished ones. That does not matter to a list of written RRsets, to a wait for a serial,
or to a view, which uses only the first change of each record. Two cases still read again. The sum of a frozen zone's last changes counts events, and a view must not see the change that led to its own serial, which `sealAhead` has put before the cursor.
Neither case persists, because a frozen zone gets no updates and the next round publishes that change.

Reading both keys at once was rejected: the head could then be older than the cursor, and lack events.

**Cost.** None. The tester's script now passes with 4 of 4 undos in 11 to 13 s, and 4 of 4 diffs in about 19 s.

**Tests.** `TestOvertakenReaderVisitsExactlyTheLaterWrites` and `TestOvertakenReaderOpensAViewOfItsSerial` publish a round before each read of the head.
