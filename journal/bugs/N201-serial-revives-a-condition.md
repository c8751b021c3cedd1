# N201: at format 2, a new serial made an outdated condition on the apex hold again

**Found by** the independent check of the fix of [N182](N182-retry-with-an-unchanged-name.md). Before `cluster upgrade`, about 12% of immediate retries applied twice if their
`if_version` was on an apex that they left unchanged.

**Cause.** A new serial records the version at which the sequencer has read the apex, so that conditions on it keep holding. At format 2 it is written by a swap of
values, which does not notice that an update has outdated that version in between. That is also the rest of [N6](N6-outdated-apex-version.md).

**Fix.** The swap also requires that version. By itself this would let any lock of the apex starve the serial. After a conflict, the sequencer therefore swaps in
a value that matches no earlier version. In the original case, none of 684 retries applied.

**Cost.** At format 2, one more write for a serial that follows a change of the apex and meets a lock. A condition on the apex can then get 412.

**Tests.** `TestLocksOfTheApexNeitherReviveAVersionNorStarveTheSerial`, and `TestNewSerialDoesNotReviveAnOutdatedVersionOfTheApex` at format 2.
