# N59: after `shard accept-loss`, there was no serial until an update arrived

**Found by** the independent checks of the operator's tools and of suspected bugs.

**How it showed.** AXFR and `zone rebuild` failed with "the latest changes of the zone have no serial yet", under a healthy status.

**Cause.** The command started a generation from its own process. The sequencer noticed a changed cursor only when it had an event to write. An import that
replaces a lost cursor has the same effect.

**Fix.** A sequencer that has not written the cursor for a second reads it, and loads it again if its version has changed.

**Cost.** One read a second in an idle cluster.

**Tests.** `TestIdleSequencerNoticesANewGeneration` in `internal/dns/changelog`.
