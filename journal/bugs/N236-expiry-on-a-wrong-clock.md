# N236: a server with a wrong clock served an expired secondary zone again

**Found by** the independent check of the core, which gave single processes a wrong wall clock. While the primary is down, the follower moves through the servers. One
that was 1 hour behind ended the expiry for every front end, and one that was ahead by more than EXPIRE expired the zone early.

**Cause.** Each follower compared the stored time of the last refresh with its own wall clock.

**Fix.** The follower, the EXPIRE option and a restore use the time on which three members of the metadata group agree, as signatures do. A follower
converts the expiry to its monotonic clock. It ends an expiry only after a refresh of its own has succeeded, so that rule needs no clock.

A timeout from the first observation, as for [N231](N231-barrier-from-a-wrong-clock.md), would be wrong here: each restart would postpone the expiry.

**Cost.** A process reads the members' clocks at most once a minute, and its caller waits for that: one round trip, or 2 s if no three agree. If the follower moves
between a successful refresh and the end of the expiry, the zone needs another refresh.

**Limits.** Clocks within a minute count as agreeing, so two wrong members can shift an expiry by that much. A process that has never seen an agreement uses its own clock.

**Tests.** `TestExpiryIgnoresTheLocalClock`, `TestOnlyARefreshEndsAnExpiry`, `TestAgreedTimeIsOptionalUntilTheFirstAgreement`.
