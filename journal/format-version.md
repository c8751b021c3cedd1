# One format version for the whole cluster

**Writing formats 1 and 2 is superseded by [format-conversion](format-conversion.md).**

**Problem.** The first release checked every disk and wire format for exactly version 1, and matched RPC errors by their text.
Any added field, or any reworded error, would have broken a rolling upgrade. Nothing showed which build a process ran.

**Options for the version.**

| Option | Why not, or why |
| --- | --- |
| One version for each structure, negotiated by pairs of servers | A log entry outlives the connection that negotiated it, and a learner that joins later must read it too. |
| Rise by itself once every server reports support | It takes the way back away at the moment the last server restarts, before anyone has watched the new build. Gateways would not be counted. |
| One number in the catalog, raised by `cluster upgrade` | Chosen. Every process already caches the catalog, and the command is the one irreversible step. |

**An old process after the rise.** My first plan relied on the unknown `raiseFormat` command to stop it. That is not enough: a
process that is far behind gets a snapshot, and the old decoder ignores unknown fields, so it would have served with a catalog that it
half understood. Snapshots of format 2 therefore have their own tag. The old build then cannot reach the catalog version that the
shards' replies carry, and answers SERVFAIL.

**Gateways** are not in the catalog and have no peer port. Registering them there would need format 2 in order to reach format 2. They
report once a second to the members of the metadata group, which keep the reports in memory. `cluster upgrade` also requires a report
from every gateway in the cluster file.

**Error codes.** The wire field that held the texts of the wrapped errors now holds codes. For the four errors that the first release
matched, the code is that release's text, so there is one matching rule and no fallback.

**Tests.** `test/upgrade` builds the release from the history and runs it beside this build, with a return to the release halfway.
