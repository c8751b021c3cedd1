# N140: one failed read of the apex put an old list of name servers back in use

**Found by** the independent check of the fix of N106.

**Symptom.** Three servers paused for 1.2 s. A registrar's token then changed a name server of the zone that had been added long before.

**Cause.** After a failed read, the cached list counted as fresh, whatever its age.

**Fix.** The list outlasts an outage only while the reads follow each other within 2 s. A partition defeats that rule, which is N154.

**Cost.** During an outage of the apex's group, a front end that is idle for longer gives SERVFAIL to the credentials that are limited to delegations, as one without a list always did.

**Test.** `TestFrontEndThatCannotReadTheApexUsesNoOutdatedNameServers`, since the fix of [N154](N154-cut-off-front-end-keeps-name-servers.md) has replaced this one.
