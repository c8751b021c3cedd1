# B-10: `backup -` wrote a file, and `--replace` replaced a symbolic link

**Cause.** `-` was an ordinary path. A rename replaces a link and not its target, which also affected `cluster.json`, the credentials and the signing secret.

**Fix.** `backup -` writes to standard output unless that is a terminal, and `restore` reads standard input or any other pipe through an unlinked temporary file.
`secretfile` resolves a link before it locks or replaces a file. It refuses a dangling link, whose volume may be unmounted, and one that the kernel would not follow.

**Tests.** `TestBackupThroughPipesAndLinks` and `TestWriteReplacesTheTargetOfALink`.
