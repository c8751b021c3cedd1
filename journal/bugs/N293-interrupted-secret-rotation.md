# N293: an interrupted rotation of the signing secret kept the signers from storing keys

**Found by** the independent check of the operator's tools.

**How it showed.** `cluster rotate-signing-secret` was killed after two of five signers had the new secret. Then 9 of 12 `zone sign` commands failed with
"2 of 5 signers stored", and `status` named no problem. Only a repeated rotation ended that.

**Cause.** A signer sealed keys with the new secret as soon as it had received it, and the others could not open those keys.

**Fix.** The rotation has two phases. Every signer first stores the secret as `staged-secret`, and only opens keys with it. The second phase makes
each seal with it. The signers do not pass a secret to each other, because a compromised server with an old secret could then obtain the new one.

**Limit.** A signer that is configured with the file of an unfinished rotation seals with its first secret at once. The documentation therefore
says to repeat the command before the file is copied.

**Cost.** A rotation takes four round trips and two file writes for each signer, twice as many as before.

**Tests.** `TestSignersStoreKeysAfterAnInterruptedRotation` fails without the fix. `TestStagedSecretSealsOnlyAfterTheRotation` covers the restart in each phase.
