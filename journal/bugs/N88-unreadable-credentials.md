# N88: a credentials file that was once unreadable was never adopted

**Found by** the independent check of the protocols.

**Symptom.** Root put rotated files in place, a handshake came, and root then changed their owner. The servers kept their old certificates, and the documented
revocations stopped all updates.

**Cause.** A file counted as seen before it was read, and `chown` changes neither its inode, its size nor its modification time. The HTTPS certificate had the same fault.

**Fix.** A file counts as seen only once it is in use. A failure is still logged once.

**Cost.** While the file is unusable, each handshake reads it.

**Tests.** `TestReloadRetriesAFileThatWasUnusable` and `TestCertificateThatWasUnusableIsReadAgain`.
