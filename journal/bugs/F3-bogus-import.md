# F3: an import with expired or wrong signatures replaced a valid zone

**Found by** the comparison with other servers.

**How it showed.** `zone import --replace` of a file with expired signatures exited with 0, and `zone check` gave no warning.

**Cause.** An import verified no signature.

**Fix.** The work on format 3 had fixed it: every import verifies the signatures of its input. In the recorded case, the replacement now needs `--force`, and `zone check` warns.

**Cost.** One verification for each signature of the input.

**Test.** `TestBogusInputDoesNotReplaceAValidZone`.
