# N1: overlapping commands on one zone undid each other

**Found by** five independent checks: of the request history, the operator's tools, the clients, the transfers and the code.

**How it showed.** `zone rebuild` or `zone sign` beside an import or a deletion served the old records again. A slow `zone import --replace`
dropped the keys of a `zone sign` that ran meanwhile, or repeated the serial of another import. Every command exited with 0.

**Cause.** An import reads the served zone at its start, for its serial, keys and records. Its proposal did not say which zone that was.

**Fix.** Storage format 3 already put the ID into the proposal. An audit of every command showed what that had left:

| Case | Effect | Change |
| --- | --- | --- |
| The zone is deleted during a replacement. | It returned with the deleted zone's keys and serial, and without its address lists. | The ID must match exactly. |
| The zone becomes a secondary before the import has staged. | A secondary served a local file. | The role is checked again after staging. |
| An import with `--follow` | It carried no ID. | Every import does. |
| Format 2 | The process checked once, and then waited for any pending change and proposed over its result. | It checks before each proposal, and again while the proposal excludes other changes. |
| `zone protect` during a pending deletion | Both succeeded. | The protection is refused. |
| A restore of a secondary beside `zone promote` | The zone became a secondary again. | The restore requires that it is still that secondary. No test shows this case. |
| `key rotate` beside a revocation and a new key of that name | The old scope returned. | The rotation carries the version that it has read. |

One gap stays at format 2, where old processes apply the log: another process commits a proposal whose author is paused for over a second
between the proposal and its second check.

**Cost.** At format 2, one more read of the catalog for each change of a zone. An import that overlaps a deletion now fails.

**Tests.** `TestOverlappingZoneCommandsAreSerializable` pauses random pairs of 23 commands at random accesses, and compares the zone with
the sequential runs of those that succeeded. `TestZoneCommandIsSerializableAtEachAccess` tries every access for the pairs above.
`TestRotationDoesNotRestoreAnOutdatedScope` covers the rotation.
