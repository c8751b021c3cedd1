# N167: a NOTIFY whose transfer failed waited for REFRESH

**Found by** a developer, from an untried lead of the independent checks.

**How it showed.** One of two BIND primaries got a serial and sent NOTIFY, while its TCP port was unusable for 3 s. The cluster kept the old serial, with
a REFRESH of an hour and a RETRY of 2 s, and `zone status` showed no failure. The order of the two primaries made no difference.

**Cause.** The other primary confirmed the old serial, so the refresh counted as a success. With a single primary, a failure after a NOTIFY also inherited the long delay of earlier failures.

**Fix.** A refresh in which a primary has failed or was skipped is repeated, after a delay that doubles up to RETRY. It starts at 1 s after a NOTIFY, and otherwise at 30 s.
The repetition needs no NOTIFY, because a new follower does not know of those that its predecessor has received.

**Cost.** While one primary is down, the others are asked at the RETRY interval instead of REFRESH, and about ten further times after a NOTIFY.

**Tests.** `TestNotifyOfAFailingPrimaryIsRetried` and `TestNotifyResetsTheRetryDelay`.
