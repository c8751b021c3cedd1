# N219: an incremental transfer of a dead zone omitted changes

**Found by** the simulator, with the seeds 38089 and 65882. It has not been shown on real processes.

**How it showed.** Just after a zone was deleted or replaced, one of its serials had two contents.

**Cause.** The zone's history had been purged. A sequencer with an old catalog then repeated its last round, and wrote a head with only that round's
changes under the same serial. A front end with an old catalog read that head. Full transfers already check afterwards that the zone is still served.

**Fix.** The read of the head shows the catalog version of its shard, which rises before any purge. The reader fetches that version if it lacks it,
and finds no history if the zone is dead.

**Cost.** None while the front end's catalog is current. An incremental transfer that overlaps a replacement fails, and the secondary repeats it.

**Test.** `TestHistoryOfADeletedZoneIsNotRead`.
