# A cell's credentials can only read

**Problem.** Cells are the public servers, often in other people's racks, and each had the certificate of a server of the core. One of them could rewrite every zone, read
every TSIG secret and send Raft messages. [docs/security.md](../docs/security.md#cells) has the result. No figure here is measured.

## Datagrams

| Option | Cost |
| --- | --- |
| A filter tag for each cell | The socket filter and the search of the keyring grow with the cells, on the path of every datagram. |
| A cell number in the header | A new wire format. |
| **The sender's ID, which the header already authenticates, selects the key.** | One map lookup. Chosen. |

A realm's secret is derived from the core's, so a rotation needs no further state. A cell that names another sender selects a key that it lacks.

## The catalog

Encrypting the secrets inside the catalog would have let cells read the log as before. It needs a key that a withdrawn server of the core does not know, and a
migration of the stored log. The core instead redacts each snapshot and command that it passes to a cell, and a cell never reads shard 0. A refresh is then one call.
A test finds the secret fields of all commands by reflection, so a new one cannot be forgotten.

Omitting the attachments that hold a secret would have been simpler than redacting them. Each new TSIG key would then have stalled all lookups of a far cell for a round trip,
at the next publication. The steps of a rotation of the datagram secret still do, because their commands differ for each realm.

A seed address has no server ID. After a large cluster has shrunk, a seed can be the address of a cell server, so such a connection accepts only the role of the core.

## Write-backs

A read of the core must write a new value back to three members, and a member cannot tell a forged value from a real one. It therefore acknowledges only what it has applied.
That alone would fail the lookups of a key whose leader has died between two members' commits, until the election. The member copies the value from its group instead.
The simulator calls the trusted path, so only unit and process tests cover this one.

## Fills

A fill from another cell would trust that cell for as long as the values stay. It is therefore [checked against a digest](fill-digests.md) from the core.

## The HTTP API

A cell coordinated API requests itself. It now passes each to one server of the core in one call, after a ping has shown that the server runs. That limits a body to 8 MiB.
A tunnel would stream, but the transport's sockets never block a writer, which `net/http` relies on.
