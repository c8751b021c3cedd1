# N681: `restore` lowered the serial of a zone that was deleted before or after the loss of three disks

**Found by** a tester of the operator's tools. An update had moved the serial from 1 to 2027011001 after the backup, and the restored zone had about 85.

**Cause.** A restore continues from the record that the deletion stores in a data shard. The deletion of a zone with a lost apex stores none, and a recovery loses an earlier one.

**Fix.** From format 5 on, the commit of a deletion keeps the zone's cached SOA record and `RaisedSerial` in `State.DeletedSerials`. For each of these deletions that
has no record in the shard, the restore estimates the serial as a repair does. The serial of a zone that is signed elsewhere is exact, and refuses an older archive as before.

Adding 2^30 whenever the record may be lost was rejected: it does not reach a serial in the date format. `DeletedEntries` was not used, because unsigned zones would displace the keys in it.

**Cost.** The catalog holds an SOA record for each of the last 1,024 deletions. An earlier deletion, and one before the upgrade to format 5, still has only the record in the shard.

**Tests.** `TestRestoreExceedsTheSerialOfADeletedZoneAfterALoss` and `TestRestoreRefusesALowerFixedSerialAfterALoss`.
