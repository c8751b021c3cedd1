# N83: an update that changed nothing raised the serial

**Found by** the independent check of the recorded history. Five updates that required the SOA record and added an existing record took the
serial from 1 to 6.

**Cause.** An update with an SOA prerequisite raises the serial itself, so that only one of two such updates passes. `addNextSOA` did that
for any message with a change, whatever its effect.

**Fix.** The front end now evaluates such an update ([N18](N18-true-condition-fails.md)), and adds the new serial only if a value changes.

**Cost.** An update that does change something is evaluated twice.

**Test.** `TestSOAPrerequisiteRaisesTheSerialOnlyWithAChange`.
