# N81: ordinary `pzstd` files and private key files were refused

**Found by** the independent check of the libraries, and the comparison with other servers.

**How it showed.** `zone check` read the output of `pzstd` as text. `zone sign --key` refused key files with trailing spaces, and keys in the SEC 1 format.

**Cause.** `pzstd` starts with a skippable frame, whose magic number the import did not know. The key files went to a library's strict parser.

**Fix.** The import recognizes the skippable frame. The work on format 3 had replaced the key parser: of the six recorded cases, four now sign, and
the two unsupported keys get a message that names the algorithm or the exponent.

**Cost.** None.

**Tests.** `TestEveryTruncationOfACompressedFileFails` and `TestTakeoverKeepsTheChainOfTrustOrRefuses`.
