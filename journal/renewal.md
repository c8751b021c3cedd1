# Renewing signatures beside updates

**Its pass on one server is superseded by [whole-zone](whole-zone.md).**

**Problem.** On a machine whose transactions took 200 to 1,000 ms, signatures of 20 s and 40 s expired. One cluster on one core, with syncs of 80 ms,
reproduced both failures at the first attempt.

**Cause.** A renewal swapped whole stripes and pages. A read shows the applied value, and the leader compares with the proposed one, so a swap never
succeeds on a value that changes more often than once in a round of writes. The structure of a pass then spread that failure:

- A batch of 64 names was retried for 30 s, and its failure dropped the rest of its range.
- Once the zone was close to its expiry, each pass began with the mirrored values, and ended at their first failure. One busy page then kept every
  later pass from its scan, on each server that the service moved to.

**Wrong guess.** The log said `overloaded: write not sent`, which suggested shedding. A renewal passes no admission. That text is what a write gets
after its context has expired.

| Option | Result |
| --- | --- |
| Priority alone | It does not help against a writer that takes no lock, or that has committed. Not built. |
| Lock first, then read and sign | The locks of 64 names would stop updates and serials for three rounds. Not built. |
| Change both values inside a lock | It would abort no update, but changes the rules of versions and journals. Not built. |
| The leader replaces the signatures of each unchanged RRset | Chosen. A batch is one round without locks. The locked values follow in a transaction that has priority and no condition. |

With that change alone, a batch took 170 ms if it met no lock, and most passes took under 3 s. `TestSignedZoneStaysValid` passed 4 of 4 runs, three of
which shared one core, and `TestSignaturesAreRenewedWithTwoServersDown` passed 2 of 2.

A pass now also continues after a failed batch, and runs 16 batches at once instead of 4. Their gains were not measured separately.

## The status

`TestOverdueSignaturesAreReported` failed 4 of 4 runs that shared one core. Its signatures had expired before the signers' restarts ended, and the status
then dropped its count of overdue zones, although the metric kept it. The status now has both counts.

## Commands on a starved machine

With 32 clusters on 3 cores, four `zone sign` commands failed, because their first calls to the signers took longer than 1 or 2 s.
A caller without a deadline now waits up to 15 s. That load was not repeated afterwards.
