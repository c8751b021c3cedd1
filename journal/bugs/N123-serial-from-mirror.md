# N123: an SOA query for an alias of the apex got an outdated serial

**Found by** the independent check of the core.

**Symptom.** While the apex's group had no quorum, the answer showed serial 2 after serial 7 had been served.

**Cause.** The sequencer raises the serial only in the primary copy. The rule that keeps such answers from a mirror looked only at the question's name.

**Fix.** The rule also applies once the answer has led to the apex. A lookup that has already read a mirror starts again without any.

**Cost.** That query gets SERVFAIL during the outage, as the one for the apex itself does.

**Test.** `TestSerialIsNotReadFromAMirrorThroughAnAlias`.
