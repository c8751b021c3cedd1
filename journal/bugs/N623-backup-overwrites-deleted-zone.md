# N623: `backup --replace` overwrote the only archive of a deleted zone

A tester who followed the manual as an operator found it. A nightly job with the documented command replaced the good archive by one of 0 zones. `init` also advised removing the signing secret, which is the key of all backups.

**Cause.** The command never looked at the file that it replaced.

**Fix.** It keeps the earlier archive under a name with its time, unless it can show that the new one has each of its zones. That also covers the first backup of a new cluster after the old one was lost.
`init` says to rename the directory, and why.

| Option | Why not, or why |
| --- | --- |
| Refuse the backup | The other zones would have no new backup until somebody notices. |
| Always keep one generation | The second night loses the zone. |
| A list of the zones in a second file | It breaks scripts that take the newest file of the directory. |
| Read the earlier archive | Chosen. One that is encrypted to public keys cannot be read, so its age header has a stanza with a fingerprint of each zone. age allows no further stanza beside a passphrase. |

**Cost.** Each night after a deletion leaves one more archive, which the operator removes. The header shows the number of zones. It is written first, and so lacks a zone that is created in the moment before the snapshot.
An unsigned zone without settings that is deleted and created again between two backups counts as replaced, because the catalog does not remember that deletion.

**Tests.** `TestBackupKeepsTheOnlyArchiveOfADeletedZone`, and the second `init` in `test/cli/deployment_test.go`.
