# N627: a new cluster enforced the rules of the lost one

**Found by** a tester of the operator's tools.

**How it showed.** After `init` and a restore on the same machines, the servers with a reused `state_dir` dropped a name, and the others answered.

**Cause.** A process trusted its file of rules without any check, because the certificates in it may have been revoked since.

**Fix.** At its start a process ignores the entries whose certificate its own authority has not issued, and logs their number. A cluster ID in the file was rejected, because the files of the
previous release have none. Without this check, the fix of [N626](N626-rules-of-a-revoked-certificate.md) would have signed the foreign rules and spread them.

**Cost.** A start verifies each author's certificate once.

**Test.** `TestRulesOfAnotherClusterAreIgnored`.
