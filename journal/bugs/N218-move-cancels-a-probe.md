# N218: a move of the follower cancels the probe of a slow primary (partly fixed)

**Found by** an independent check of secondary zones, after the fixes of N183 and N210.

**How it showed.** A zone's first primary hung, its second was outdated, and its third announced a newer serial and needed 1.2 s for a response. Meanwhile, the failing
refreshes of another zone moved the follower between servers. In 2 of 2 runs, the new serial was not served after 115 s.

**Cause.** The serial query to the third primary exceeded `serialQueryTimeout`, so `probePrimary` repeated it in the background. That runs outside `zoneWork`, so the pending move
canceled it about 0.6 s after its start. Each new server first waited 35 s for the hung primary again.

**Partial fix.** If the service has already moved, the refresh repeats the query itself, and so still has the zone for the transfer. The timeout is the time that the refresh took to get its
first answer, because the next server would spend that again. A refresh that has brought a new serial, or whose first answer took less than 1 s, repeats nothing.

**Rejected.** Running every probe inside `BeginWork`. A probe of a dead fallback would keep the zone for 30 s on a server that the service has left, and each refresh there could start the next.

**Cost.** In a refresh that was slow anyway, and only during a move, each further primary that does not answer can keep the zone on the old server for one more timeout.

**Still open.** A move still cancels a running probe. With a fast, outdated first primary and a fallback that needs 8 s, the new serial was served after 47 s,
against 25 s without moves. The partial fix deleted the expected-failure test although it still failed, so it has been restored.

**Not changed.** A zone has one probe for each primary. If a slow primary recovers while that probe hangs, its NOTIFY is followed only after the probe's 30 s and the next repetition (N167).
Replacing the probe on each NOTIFY would starve a primary that sends them more often than it answers.

**Tests.** `TestRefreshReachesASlowFallbackAfterAMove`, and `TestSlowFallbackDoesNotKeepAZoneAfterAShortRefresh` for the limit.
`TestKnownBugN218MoveCancelsAProbe` is expected to fail.
