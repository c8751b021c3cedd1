# N272: an SOA query with the EXPIRE option waited for the metadata group

**Found by** the independent check of the clock fixes. It is a regression of the fix of [N236](N236-expiry-on-a-wrong-clock.md).

**How it showed.** With three members of the metadata group paused, such a query for a secondary zone took 2 s: once a minute on a running gateway, and repeatedly on a restarted one.

**Cause.** The agreed clock held its mutex while it read the members, and every caller waited for it, whatever its deadline.

**Fix.** Callers share one read, which runs without the mutex, and each stops waiting at its own deadline. A process that has seen an agreement continues from it 50 ms after
the start of a read, unless its wall clock has jumped. That also covers the commit of a rebuild, for which updates wait only 2 s. A lookup in a process that has seen none waits only
for that process's first read. In the same outage, the slowest query then took 53 ms.

A signature still waits for a due read, up to 2 s once a minute during such an outage, because a wrong date would stay in the zone.

**Failed attempt.** Any failed read suppressed the optional reads for 10 s. A service that started together with the metadata group would then have used its local clock.

**Cost.** None was measured.

**Tests.** `TestLookupDoesNotWaitForRepeatedFirstReads`, `TestCallersAbandonTheReadOfAnother`, `TestOptionalReadIgnoresTheFailuresOfOtherCallers` and
`TestCommandRepeatsTheShorterReadOfAnotherCaller`. The last step of `TestAgreedTimeIsOptionalUntilTheFirstAgreement` expected the wait of 2 s, and now expects 50 ms.
