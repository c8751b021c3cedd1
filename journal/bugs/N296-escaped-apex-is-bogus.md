# N296: every signature was bogus in a zone whose name needs an escape

**Found by** the independent check of the fix of [N276](N276-valid-signature-rejected.md).

**Symptom.** A validly signed zone with an apostrophe, a space or a dollar sign in its name needed `--force`, and `zone sign --key` refused its keys. The signature of the root's wildcard fails too.

**Cause.** The DNS library compares the signer's name with the owners as text, and the project escapes other characters than the library does.

**Fix.** `dnssec.Verify` lets the library format every name.

**Second fix.** For the root's wildcard the library builds the owner `*..`, which it cannot encode, and no argument avoids that. `Verify` now builds the signed data in wire format, with the
function that signing uses, and calls Go's `crypto` packages. That also replaces both workarounds for the library's text form.

**Cost.** The project has about 100 more lines of its own.

**Tests.** `TestVerifyAcceptsAnyByteInTheApex` fails without the fix, and the finder's script passes. `TestVerifyAcceptsTheWildcardOfTheRoot` shows the second fix.
`TestVerifyAgreesWithTheLibrary` verifies the library's signatures of all seven algorithms, and changes each byte of the signature and the key.
