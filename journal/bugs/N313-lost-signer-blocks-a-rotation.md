# N313: the loss of a signer during a rotation blocked both the rotation and `node remove`

**Found by** the independent check of the fix of [N293](N293-interrupted-secret-rotation.md).

**Symptom.** The rotation needs every listed signer. The lost one could not be removed, because the others could not open the keys that its replacement sealed with the new secret.

**Cause.** The command stopped at the first signer that failed, so those after it never staged the secret.

**Fix.** Once the first signer has accepted the secret, which decides between competing rotations, a failure no longer skips the rest. Draining signers come last, so a lost first signer stops nothing after `node replace`.

**Limit.** If the first signer is the lost one, the replacement's keys cannot be stored until the rotation is repeated.

**Cost.** None.

**Test.** `TestFailedSignerDoesNotKeepTheSecretFromOthers` fails without the fix. The finder's script passes, also with signer 1 lost. The test of N293 now makes three signers fail, so that still only two have the secret.
