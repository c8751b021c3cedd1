# N70: a key file without key material made `zone sign` panic

**Found by** the review of the libraries.

**How it showed.** `zone sign --key` with an Ed25519 `.private` file without `PrivateKey:` ended in "index out of range".

**Cause.** `miekg/dns` returns an empty key and no error for such a file.

**Fix.** The work on format 3 had replaced the library's parser by `bindFields.parseKey`, which checks the length. The original case now
gets an error for all three kinds of key. It costs nothing.

**Test.** `TestKeyFileWithoutKeyMaterialIsRefused` was added.
