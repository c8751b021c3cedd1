# N210: a slow fallback delayed the changes of a healthy primary

**Found by** the independent check of the fix of [N204](N204-slow-primary-never-recovers.md), which had caused it.

**How it showed.** While a fallback took 20 s for each response, every change of the first primary was served 18 to 19 s after its NOTIFY.

**Cause.** That fix lengthened the timeout of the serial query to suit the primary, and a refresh waits for that query before it handles the next NOTIFY.

**Fix.** The timeout is always 1 s. The query in the background now belongs to one zone, and starts a refresh if it finds a newer serial. The delays were then 0.1 to 0.3 s.

**Cost.** Up to 8 further connections to a primary that does not answer.

**Test.** `TestSlowFallbackDoesNotProlongARefresh`.
