# A9: a new ZSK signed before the secondaries could have it

**Found by** the review of format 2.

**How it showed.** With a REFRESH of 24 h and no NOTIFY, a new ZSK was active after 2 h.

**Cause.** The propagation delay was 1 h, whatever the SOA timers.

**Fix.** The work on format 3 made the delay at least REFRESH plus RETRY (`GetPropagationTime`), and keeps the old timers until they have run
out once. A `--propagation-delay` below 1 h states that NOTIFY reaches every secondary, and is used as it is.

**Cost.** Each step of a rollover waits that much longer. The timers are stored only from format 3 on.

**Test.** `TestRolloverTiming` has the original case.
