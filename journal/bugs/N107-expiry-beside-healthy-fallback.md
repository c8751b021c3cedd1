# N107: a secondary zone expired although its fallback primary was healthy

**Found by** the independent check of clients and connectors.

**Symptom.** The first primary was a secondary that had lost its source. The zone expired with it, between two successful refreshes.

**Cause.** Only the first primary's EXPIRE option counted, unless a fallback had a newer serial. The next refresh was due after REFRESH, whatever time remained.

**Fix.** While the time to expiry is reduced, fallbacks with an equal serial are asked too, and the longest time counts. A refresh that would come after the expiry is due
after half of the remaining time.

**Cost.** One more request to each fallback in each refresh from a primary that is itself a secondary.

**Tests.** `TestFallbackWithAnEqualSerialExtendsTheTimeToExpiry` and `TestFirstRefreshTakesThePrimarysTimeToExpiry`.
