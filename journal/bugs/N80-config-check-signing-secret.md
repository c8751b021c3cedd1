# N80: `config check` ignored the signing secret

**Found by** the independent check of the operator's tools.

**How it showed.** With the file of `signing_secret` removed, `config check` exited with 0, and the server did not start.

**Cause.** `checkFiles` read every other file that the configuration names.

**Fix.** It also reads the secret, and the rotated secret beside the keys, as a starting signer does. That costs two file reads.

**Test.** `TestSigningSecretMustBeReadable`.
