# N171: on a slow cluster, a full transfer began after its client had given up

**Found by** CI, where `TestUpgradeDuringFaults` completed 2 full transfers in 2 minutes. The servers' logs showed that nearly all others ended
with a closed connection after 5 to 11 s. The test's client waits 5 s for a message, as Knot DNS does.

**Cause.** A full transfer waits for the rest of the sequencer's round and for the next one, and then pins the shards. Most of the delay came from
[N170](N170-one-slow-serial-delays-every-zone.md), [N179](N179-leadership-returns-fail-on-slow-disks.md) and
[N180](N180-full-write-buffer-causes-elections.md). Beside those, two writes in series were needless:

- A round without a pause stored its cursor before it raised the serials, also in a busy zone.
- The transfer read the apex after the pins, and then needed another write to be sure that the journal showed what it had read.

**Fix.** A round that follows a new serial stores the cursor and raises the serials at once. The transfer reads the apex before the pins, which serve as that write.

**Cost.** If two sequencers compete, a zone may get one more serial without changes.

**What remains.** The first message still follows about five writes in series, so a client that waits 5 s needs writes of under a second.

**Tests.** `TestSerialOfABusyZoneTakesTwoWritesInSeries` and `TestViewNeedsNoWriteBesideThePin`.
