# N95: replacing the signers one at a time lost every private key

**Found by** the independent check of keys, commands and recovery.

**How it showed.** `node replace` and `node remove` for each dedicated signer all succeeded, and no replacement held a key file. With a wrong
`signing_secret` at the replacements, waiting did not help.

**Cause.** `node remove` counted registered signers. A signer registers before it copies any key.

**Fix.** `node remove` itself copies each key to the other signers, and goes on only when three have synced it (`CopyAllKeys`). A signer with
another secret or a failing disk refuses the copy, and so does not count. The keys of recently deleted zones, with which a restore
continues, were copied to no new signer; now they are.

**Rejected.** Registering a signer only once it has every key: after the loss of all keys there would be no signer to restore a backup to.

**Cost.** The removal of a signer rewrites each key file on each other signer. It is refused while a key of a served zone is lost, until that
zone is restored or unsigned.

**Test.** `TestSignerIsRemovedOnlyAfterThreeOthersHoldTheKeys`.
