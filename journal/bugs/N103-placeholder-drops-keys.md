# N103: deleting a placeholder dropped the keys of the deleted zone

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** A signed zone was deleted, and an unsigned one of its name was created and deleted. The restore then used a retired KSK, and
reopened unsigned transfers.

**Cause.** Every deletion replaced the catalog's entry for that name. A restore over a served placeholder also took its settings.

**Fix.** The deletion of an unsigned zone replaces only the settings, and only if it has any. A served zone without settings takes those of the
entry. A permanent successor must not inherit them, so a backup records the entry that precedes its zone, and a restore ignores that one.

**Cost.** None.

**Tests.** `TestRestoreKeepsWhatADeletedZoneHad` and `TestRestoreIgnoresAZoneThatWasDeletedBeforeTheSavedOne`.
