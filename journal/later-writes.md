# How a diff or an undo learns of every later update

Both commands promise to keep what an update has written after some serial. They looked for *changes*, in the sealed history and in versions. That missed three things:
an update without an effect ([N581](bugs/N581-diff-reverts-an-update-without-an-effect.md)), updates that cancel out on an absent stripe, which has no version, and anything
that followed the diff's snapshot ([N580](bugs/N580-diff-undoes-a-deletion.md)).

## Evidence of an update without an effect

| Option | Result |
| --- | --- |
| Store the stripe again, so that its version rises | Not built. An absent stripe has no version, each repeated update would invalidate the name in every cell, and a version cannot be compared with a serial. |
| A key beside each stripe with the time of its last write | Not built. It depends on clocks, and deletions of absent names would add keys for ever. |
| Give each such update a serial | Not built. A client that repeats its records would cause a NOTIFY and a transfer each time, and fail other clients' SOA prerequisites. |
| A *note* in the journal | Chosen. |

A note lists the RRsets that an update has named and left as they were. It is an ordinary change whose old and new value are equal, so earlier releases store and skip it,
and a leader can write it outside a transaction at any storage format. The front end, which evaluates signed updates, needs a new mutation and so format 5.

Notes belong to the next delta. Without any change that delta would grow until a trim cut it, so they stay in the head up to 6 KiB and then get a serial.
The first rule counted the whole tail. It gave a split with one note a serial, which `TestSOAPrerequisiteHoldsBesideASplit` showed.

At first a leader wrote the note when it evaluated the stripe, so an aborted transaction left one, and a retransmission could disable an undo ([N711](bugs/N711-aborted-update-disables-an-undo.md)).
Now the lock holds the note until the commit, which needs format 5. The deletion of a whole name always gets a note ([N710](bugs/N710-undo-reverts-a-deletion-of-a-name.md)).

## The time between the read of the history and the write

| Option | Result |
| --- | --- |
| Wait for a serial after each read, and then compare versions | This was undo's way. It waits at least 200 ms for each batch, and a version shows neither a note nor an absent stripe that came and went. |
| Find the lost update afterwards, and restore it | Not built. The wrong records are served meanwhile, and stay after a crash. |
| Let the leader check its journal | Chosen. |

The command reads the history and the unpublished events, and so knows a position in each journal. Its update carries that position, and the leader refuses it if the key has an event
from there on. It also refuses if those records are trimmed, and the command then reads again. Only these commands pay for the check.

## Cost

These are times of the diff in `benchmarks/reconcile.sh`, with five servers, the load and the command all on three cores. No run refused a name.

| Case | f74660f3 | With the check |
| --- | --- | --- |
| 20,000 changes beside 1,000 updates a second, which ended before the command | 25.0 s, 25.7 s | 29.4 s, 27.2 s |
| 5,000 changes beside 4,000 updates a second, three runs on one cluster | 23.2 s, 25.7 s, 27.5 s | 28.2 s, 30.2 s, 30.6 s |

A journal is trimmed about every 32 KiB. A command that is far from a cluster with few and very busy shards can therefore fail the check ten times in a row, and then refuses the name. That was not measured.
