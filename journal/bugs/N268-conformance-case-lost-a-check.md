# N268: no test checked that a DNAME record at the apex hides an existing name

**Found by** the independent check of the fix of N74.

**How it showed.** A mutant of `Answerer.resolveName` that serves the hidden name passed the conformance tests and the unit tests of `internal/dns`.

**Cause.** Since the fix of N74, an update cannot add the record above other names, so the case `late-wildcard` lost its name `ns`. An import, a primary, `zone undo` and format 2 still allow such a zone.

**Fix and test.** The conformance case `apex-dname-hides-names` imports such a zone and queries the hidden name. The server is unchanged.
