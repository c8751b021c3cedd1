# B7: the cookie secret never changed

**Found by** the independent review of the release, by reading.

**How it showed.** It was not reproduced. RFC 7873, section 7.1, allows one secret for at most 36 days.

**Cause.** The secret was derived once from that of the cluster.

**Fix.** Each day has its own derived secret, which the timestamp of a cookie selects. All front ends therefore agree, and a cookie stays valid across
midnight. Configured secrets are still rotated by the operator.

**Cost.** One HMAC a day.

**Tests.** `TestDerivedCookieSecretChangesEachDay`, which fails with a constant secret.
