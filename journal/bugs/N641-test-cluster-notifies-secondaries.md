# N641: a restore into a test cluster notifies the production secondaries

**Found by** a tester who followed the manual.

**Cause.** A restore brings back each zone's NOTIFY list, which a recovery from the loss of everything needs. The cluster cannot tell that case from a test.

**Result.** The behavior stays. By RFC 1996, section 3.10, a secondary ignores NOTIFY from a host that is not one of its primaries, and otherwise asks its primaries for the serial. The manual now says
that the lists are restored, and how to keep a test cluster from using them. An option for that would be a feature.

**Test.** `TestKnownBugN641RestoreIntoAnotherClusterNotifiesTheSecondaries` in `test/cli` is expected to fail.
