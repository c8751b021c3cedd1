# N705: a snapshot could span a revocation that no grant had announced

**Found by** reading, with the design of the [snapshots](../stale-snapshots.md). A unit test shows the missing announcement; no run has produced the mixed answer.

**How it showed.** A server hears only witnesses that refuse another group's generation because of a probe, and lack that catalog. It keeps recording its snapshot after that group has ended, so a stale answer can mix two instants.

**Cause.** A grant showed only the version of the witness's own catalog.

**Fix.** A grant shows the highest version of any probe too, in the existing field. The majority that refuses a generation shares a witness with each majority that renews a lease, so no lease outlasts the revocation without announcing it.

**Cost.** None. A witness of format 4's release does not pass the version on, so the gap remains until the witnesses are upgraded.

**Test.** `TestGrantAnnouncesTheRevocationOfAProbe`.
