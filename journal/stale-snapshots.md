# Stale answers come from a snapshot of the cell

A stale answer may be old, but must be of one instant ([N617](bugs/N617-stale-answer-shows-half-an-update.md)), and must outlast the cell's learning of its own revocation
([N620](bugs/N620-ready-without-stale-answers.md)). The tables of a cell can have different ages: one group is revoked an hour before the site is cut off, a return is interrupted after some shards,
or one leader keeps sending values after another has ended the generation. The catalog can be newer than all of them, and list a zone whose records never arrived.

## The design

Every 50 ms, a server with `max_stale_age` records the log index of each table that has a lease, under an ID. The ID is a checksum of the cell's serving groups that its catalog does not list as revoked.
It records nothing while a witness has announced a catalog that it lacks. A table keeps four such snapshots, and no copy of any record.

A stale read carries an ID in place of its generation. A member answers it if the key is not pending, has not changed above the recorded index, and belongs to a zone of the recorded catalog.
A front end asks for the newest snapshot among those with the most of its own shards.

A revocation is in the catalog for a whole lease before it ends. So each value of a snapshot committed before any of its groups ended. Until a group ends, each commit invalidates three of its members.
Three members that agree therefore hold the value of the instant at which the first group ended. A planned deactivation has no such delay, so its invalidation drops the snapshots of that generation.

## Options

None but the last was built, so there are no measurements of the others.

| Option | Why not |
| --- | --- |
| Only obey invalidations | It is enough while every group is active, but not after a revocation. |
| Serve from any complete table | It mixes ages, and denies every name of a zone that was replaced. |
| Replies carry the age of the lease and of the last change | Their margin is about 2 s, which a drift of 20 ppm between two machines uses up in a day. It also changes the wire format. |
| The front end polls the members for such ages | It has the same drift, and a table can change after the poll. |
| An ID in the request | Chosen. It needs no clock across machines and no new field. |

## Limits

- A witness of format 4's release can refuse a generation without announcing the revocation ([N705](bugs/N705-grant-hides-a-revocation.md)).
- A full fill clears the table, and with it the snapshot ([N701](bugs/N701-interrupted-return-empties-only-cell.md)).
- A process of format 4's release asks for its generation, which is no ID. While a cell with both builds is cut off, each build gives stale answers only from three members of its own.
- The simulator has no stale mode.
