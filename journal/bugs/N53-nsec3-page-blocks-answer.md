# N53: with NSEC3, the failure of one group failed positive answers of another

**Found by** the independent check of suspected faults.

**How it showed.** With one of two groups down, 42% to 67% of the existing names of the other got SERVFAIL if the query had the DO bit.

**Cause.** The page of the NSEC3 chain was read ahead as a required value, although a positive answer needs no proof.

**Fix.** A prefetched read decides nothing. Its failure ends the lookup only once the answer awaits it as required (`resolution.deliver`).

**Cost.** A negative answer reads the page again if its prefetch has failed.

**Tests.** `TestPositiveAnswerNeedsNoPageOfTheNSEC3Chain`, which fails if a page counts as required.
