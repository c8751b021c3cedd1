# N102: overlapping rotations lost the signing secret

**Found by** the independent check of the operator's tools at format 3.

**How it showed.** After two `cluster rotate-signing-secret` commands at once, every backup succeeded and none restored in a new cluster.
No further rotation worked.

**Cause.** Both commands read the file and saved a successor. The signers took the first, and the second overwrote it in the file. Two
commands with separate copies of the file could also leave the signers divided between two secrets.

**Fix.** The command locks the file's directory. It sends the secret to one signer at a time in the order of their IDs, so the first signer
decides between two copies. A signer refuses a predecessor of its secret, so an outdated file is found before it is changed.
`backup` exits with 1 if the secret with which it has encrypted the archive does not open the keys in it.

**Cost.** A rotation takes two round trips and a sync for each signer in turn.

**Test.** `TestOverlappingRotationsKeepTheSigningSecret`. Without the fix its race showed in the first run, and its last step always fails.
