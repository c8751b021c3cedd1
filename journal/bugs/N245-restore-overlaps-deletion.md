# N245: a zone that was deleted during a restore returned without its settings

**Found by** the independent check of the operator's tools.

**How it showed.** `restore --replace` exited with 0, and the zone's address lists were open, although both the backup and the deleted zone had them.

**Cause.** The restore chose to keep the served zone's settings before it verified the archive. At the commit no zone was served. It could revert a change of the labels in the same way.

**Fix.** That of [N227](N227-restore-reverts-presigned-zone.md): the import starts again if the frozen zone differs. A replacement no longer writes the labels that it keeps.

**Cost.** That zone's import is staged twice.

**Test.** `TestRestoreKeepsTheSettingsOfAZoneThatIsDeletedMeanwhile` and `TestRestoreKeepsLabelsThatChangeMeanwhile`.
