# The backup format

A backup must restore into a cluster of another size, with another hash secret, and be readable without
stripedns. Copies of `data_dir` meet none of these needs, so a backup holds master files and a manifest.

ZIP was chosen over tar: tar needs each file's size before its content, and has no checksum of the
content and no random access. `restore` uses both to verify every zone before it changes anything, and to
import zones in parallel.

The first version exported one zone after another, straight into the archive. A small zone spends nearly
all of its export waiting for the barrier and the pins, and a zone that was replaced during its export
failed the whole backup. Now 16 workers each compress a zone into a temporary archive, whose entry is
copied without recompression, and a replaced zone is exported again.

| 200 small zones, 10 servers on 3 shared cores, alternated | Seconds |
| --- | --- |
| One at a time | 15.3, 13.4, 12.7 |
| 16 at a time | 4.6, 4.2, 3.6 |

The cost still grows with zones × shards, because each export pins every shard. One pin for all zones
would remove that, and make the archive consistent across zones; it needs a barrier on every zone at once,
and is not built.

## Encryption

An archive held every TSIG secret in the clear. It is now an age file, which can be read at any offset, so a restore writes no plaintext to disk.

The passphrase is the signing secret. A new key file was the obvious choice, but the first backup after an upgrade would have created it
unnoticed, and a nightly job would then have written archives that nobody could open after a disaster. Operators were already told to keep
the signing secret, and its rotation keeps the old versions, so older backups open. The cost is that a signer can decrypt a backup.
`--recipient` avoids that.
