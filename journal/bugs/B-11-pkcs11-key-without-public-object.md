# B-11: a PKCS #11 key without a public object was generated again

**Cause.** `FindKeyPairs` of the library skips a private object without a public one, so `--generate` created a second key under its label.

**Fix.** The program searches the private objects. That of an RSA key has the modulus and the public exponent. That of an ECDSA key has no public point, so the program
names the missing object, and generates nothing.

**Tests.** `find_key_test.go` in `cmd/stripedns-pkcs11`.
