# N218: a move of the follower cancels the probe of a slow primary (open)

**Found by** an independent check of secondary zones, after the fixes of N183 and N210.

**How it shows.** A zone's first primary hangs, its second is outdated, and its third announces a newer serial and needs 1.2 s for a response. Meanwhile, the failing
refreshes of another zone move the follower between servers. In 2 of 2 runs, the new serial was not served after 115 s. With a fast third primary, it is served after one timeout.

**Cause.** The serial query to the third primary exceeds `serialQueryTimeout`, so `probePrimary` repeats it in the background. That runs outside `zoneWork`, so the pending move
cancels it about 0.6 s after its start. Each new server first waits 35 s for the hung primary again. The code suggests that this ends once a server gets the zone a second time; no run has shown that.

**Why it is open.** No fix has been attempted yet, because it was found too late to test one. A fix could keep the zone on its server during the probe and the refresh that the probe starts.

**Test.** `TestKnownBugN218MoveCancelsAProbe` is expected to fail. It shows the cancellation, not the repeated moves.
