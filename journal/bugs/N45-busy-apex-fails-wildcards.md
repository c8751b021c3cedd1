# N45: updates of the apex made every wildcard answer SERVFAIL

**Found by** the independent check of the DNS layer. At 50 updates a second of the apex and a round trip of 20 ms, 140 of 140 lookups failed.

**Cause.** An absent stripe had no version, so a wildcard answer needed two reads of the apex with one version, before and after the read of the name.

**Fix.** From format 3 on a read also says since when its result has held, also for an absent key, so one round shows that both held at one
instant. That was already built. The original reproduction passes, and a test was added, which fails if the lookup ignores that information.

**Cost.** None beyond the two fields in a member's reply.

**Test.** `TestWildcardAnswersWhileTheApexKeepsChanging`.
