# N690: a refused `node remove --stopped` left its servers recorded as stopped witnesses

The tester of the fix of [N593](N593-witness-set-never-ends.md) found it, and no release had it. The command refused to remove the last server of a failure domain, and the operator started that server again.
With three such servers, the core revoked two cut-off cells that kept their leases and returned old values. As the revoker, one such server revoked nothing.

**Cause.** The command recorded the statement before it checked the drain. A stopped witness counted as refusing, but still granted leases, so the two majorities no longer intersected.

**Fix.** The drain is checked first. That does not cover an interrupted command, so a witness that finds itself in the statement also grants nothing, and can still be the revoker.

**Cost.** None.

**Tests.** `TestRefusedRemovalDeclaresNoServerStopped` and `TestWitnessThatWasDeclaredStoppedGrantsNothing`.
