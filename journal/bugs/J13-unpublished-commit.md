# J13: an outage of the metadata group just after an import failed the whole zone

**Found by** the check of the suspected faults.

**How it showed.** Three members of the metadata group were killed as soon as `zone import --replace` had returned. In 3 of 9 trials, no name
of the zone resolved during the outage, although their group was healthy.

**Cause.** The command published the pending change, but not its commit. A front end that knows only the pending change has to ask the metadata group.

**Fix.** The command publishes the commit before it returns. A first attempt let every command do so, which took 34 publications for 32
concurrent commands. Now a command waits up to 250 ms while others are pending, and the last one publishes for all.

An outage that begins between the proposal and that publication still blocks the zone's lookups, because only the metadata group knows the outcome.

**Cost.** One more publication for a command, or for a set of concurrent ones.

**Test.** `TestCommitOfAZoneChangeIsPublished`.
