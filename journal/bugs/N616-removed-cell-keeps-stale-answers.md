# N616: a cell that was removed while cut off kept giving stale answers, and stayed ready

**Found by** testers of the operator's commands and of the status reports.

**How it showed.** 50 s after the partition had ended, all five servers returned an old address, and `/readyz` succeeded.

**Cause.** The core rejects the certificates of removed servers, so they never got the catalog with their removal, and took the missing replies for a partition.

**Fix.** A server drops its [snapshots](../stale-snapshots.md) once three servers of the core have rejected its certificate within a minute. The TLS alert arrives after the handshake has authenticated the sender.
One rejection is not enough, because a server with a wrong clock sends the same alert. Only a new lease records a snapshot again, so a later partition does not bring the answers back.

**Cost.** A revoked or expired certificate ends the stale answers too. A removed cell that never reaches the core again still answers for `max_stale_age`.

**Test.** `TestRemovalEndsStaleAnswers`.
