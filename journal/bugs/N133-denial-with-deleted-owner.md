# N133: NXDOMAIN for a deleted name could hold that name's NSEC3 record

**Found by** the independent check of the core. It is a remainder of A2.

**Symptom.** In an opt-out zone, `www.shop` owned the record that covered the wildcard. For about a second after its deletion, its own NXDOMAIN had that cached record,
which proves that the name exists.

**Cause.** The records of a proof were compared with each other, and with the next closer name. Nothing compared them with the names below that one.

**Fix.** No record may belong to the question's name or to an ancestor below the next closer name. Otherwise the lookup reads every page afresh. A template is
rejected in the same case. A first test deleted many hosts in the order of their hashes, and passed without the fix, because their empty non-terminals lay between them.

**Cost.** A denial with the DO flag hashes one more name for each label below the next closer name.

**Test.** `TestNameErrorHasNoRecordOfADeletedNameBelowItsStripe` fails without either of the two checks.
