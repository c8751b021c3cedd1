# N674: one update with 55 types at a name stopped a BIND secondary

**Found by** a tester of the clients.

**How it showed.** A key for one subtree added 55 types to a name of a signed zone. BIND logged "too many records", and got no later change of any name.

**Cause.** BIND's `max-types-per-name` is 100 by default, and counts the signatures of each type as a further type. The check of [N74](N74-update-that-knot-rejects.md) did not count types.

**Fix.** An update gets REFUSED if it raises the types of a name above 45. With the five types that signing can add, and the signatures, that makes 100. The limit holds in an unsigned zone too,
because that can be signed later, and a client's RRSIG record there counts as the type that it covers. A name that already has more types can still be changed.

**Cost.** Such updates were accepted before. A stripe of over 45 records takes two more passes in each evaluation. A leader of an earlier release does not check the limit.

**Test.** `TestClientCannotAddMoreTypesThanBINDAccepts`. `TestSignedNameWithManyTypesStaysUpdatable` now imports its 700 types before its update changes each.
