# N712: `--diff --since` gave a domain that was registered again its former owner's glue

**Found by** a tester of the diff and the undo.

**How it showed.** The zone had missed a glue record. After `--since` the domain was deleted, and registered again with the same NS records. The diff added the glue, and listed nothing as kept.

**Cause.** A write between `--since` and the snapshot marked only its own name, and the mark was dropped if that name equaled the file. Only later writes marked the group.

**Fix.** The tracker of [N580](N580-diff-undoes-a-deletion.md) gets every write from `--since` on.

**Cost.** The command holds up to two hashes in memory for each name that was written since `--since`. The limit on deletions still counts the records of a group that is kept only for this reason.

**Test.** The case "registration without glue" of `TestUpdatesThatLeaveNoDifferenceAreKept`.
