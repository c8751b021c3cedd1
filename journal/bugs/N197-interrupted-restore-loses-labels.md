# N197: an interrupted restore lost the labels of a zone

**Found by** the second independent check of the operator's tools, as a lead. A unit test reproduced it.

**How it showed.** A restore was interrupted just after a new zone was served. The repeated command left the zone without its kind and account.

**Cause.** The labels were set by a second command, and a restore keeps those of a served zone.

**Fix.** From storage format 3 on, the command that creates the zone carries its labels.

**Cost.** None.

**Test.** `TestInterruptedRestoreKeepsTheLabels`.
