# N18: a true `if_version` or SOA prerequisite failed

**Found by** the independent checks of the DNS layer and of the recorded history, and by the review of the code.

**How it showed.** In two ways. In a signed zone or at a split point, a conditional update got NXRRSET or 412 at every attempt. And beside a
client whose updates all failed, 88 of 100 true SOA prerequisites got NXRRSET in a zone that never changed.

**Cause.** The release of any lock stores the value again, and so raises its version. An update that the leaders handed back to the front end
thus outdated its own conditions. And each SOA prerequisite was turned into hidden conditions on versions, whose failure went to the client.

**Fix.** The work on format 3 had fixed the first way: the next attempt takes over the locks of the last, with their versions. The second
way still gave 34 false failures of 100. An SOA prerequisite now compares the records of its stripes, and no versions. The front end
evaluates the update, and commits it on the condition of the values that it has read. If a split or a replacement has moved the stripes, it
prepares the prerequisite again.

A change that is made and undone between the preparation and the commit now goes unnoticed. It is harmless: the client has read nothing in
between, and the update applies to the very records of its serial. Repeating the preparation after each failed version was considered
instead. Beside a steady stream of failing updates, it would only have turned NXRRSET into SERVFAIL.

**What remains.** The version of a name still rises with another update's lock on its stripe, as `docs/api.md` says, so `if_version`
can get 412 without a change of the records.

**Failed attempt at the rest.** A version is the index of the entry that stored the value, and a release must store it again. In a prototype, the release
of an unchanged stripe left a lock without owners, which holds the old version. `TestKnownBugN18FailedUpdateOutdatesAVersion` passed, but two things were worse:

- The retry of an update whose condition is on a name that it leaves unchanged always applied twice, which loses data ([N182](N182-retry-with-an-unchanged-name.md)).
- The lock stayed until the next change of its stripe, so that nine tests which require that no lock remains failed, and one that compares an apex with its mirrors.

Keeping the version only after an abort avoids the first. The second stays, and breaks the promise that the locks of a crashed front end are removed. The
old version could instead be stored in the stripe, but the conditions of signed updates and of mirrors compare its bytes.

**Cost.** An update with an SOA prerequisite takes one more round of reads, and one wait for the sequencer less.

**Tests.** `TestSOAPrerequisiteHoldsBesideAnUpdateThatFails` and `TestSOAPrerequisiteHoldsBesideASplit`.
