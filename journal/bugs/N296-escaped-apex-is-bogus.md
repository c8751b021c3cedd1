# N296: every signature was bogus in a zone whose name needs an escape

**Found by** the independent check of the fix of [N276](N276-valid-signature-rejected.md).

**Symptom.** A validly signed zone with an apostrophe, a space or a dollar sign in its name needed `--force`, and `zone sign --key` refused its keys. The signature of the root's wildcard fails too.

**Cause.** The DNS library compares the signer's name with the owners as text, and the project escapes other characters than the library does.

**Fix.** `dnssec.Verify` lets the library format every name.

**Open.** For the root's wildcard the library builds the owner `*..`, which it cannot encode. No argument avoids that, so a fix needs a change of the library or a verifier of the project's own.

**Cost.** None.

**Tests.** `TestVerifyAcceptsAnyByteInTheApex` fails without the fix, and the finder's script passes. `TestKnownBugN296WildcardOfTheRootIsBogus` shows the remainder.
