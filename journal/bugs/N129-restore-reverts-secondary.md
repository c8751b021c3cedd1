# N129: a restore reverted an intact secondary zone

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** `restore --replace` took the zone back to the saved serial and records until its primary answered.

**Cause.** The restore did not compare the serials.

**Fix.** A served secondary zone that is not damaged stays as it is if it has a later serial than the archive, and the command says so. At an equal
serial a complete archive replaces it, since it may lack names, and it keeps the time of its last refresh. The
comparison follows the freeze, so no refresh comes between it and the commit.

**Rejected.** A refusal, as in N111: nearly every secondary zone is ahead of its backup, so no whole archive would restore. A note alone,
tried first, left the wrong answers.

**Cost.** `--with-settings` does not apply to a secondary zone that is ahead.

**Tests.** `TestRestoreDoesNotRevertASecondaryZone` and `TestRestoreCompletesASecondaryZoneOfTheSameSerial`.
