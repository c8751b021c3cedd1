# N713: the zone's own serials made a distant diff refuse the apex

**Found by** a tester of [the check for later writes](../later-writes.md), which had introduced it. No release has it.

**How it showed.** Beside 20 updates a second of another name, a diff from 130 ms away could not change the MX record of the apex. It ended after 40 to 80 s with "other updates keep using its stripe".

**Cause.** The leader counted every event of the key as a write, and the sequencer changes the apex stripe five times a second. The condition on the version had always ignored those changes.

**Fix.** `journal.IsUnwritten` skips an event whose new value has only a new serial, by the mark that the condition on the version reads. Every other change clears that mark, and a note never has it. Undo uses the same condition.

**Cost.** None.

**Test.** `TestUnwrittenConditionOnTheApexIgnoresOnlyNewSerials`.
