# N587: after a power loss, `zone changes --cursor-file` omitted changes

**Found by** a tester of the connectors.

**How it showed.** A copy of the auditor's mounted file system had the new cursor, but not the five lines before it.

**Cause.** The command synced the cursor, and only flushed its output to the kernel.

**Fix.** It syncs standard output before it stores the cursor. A pipe cannot be synced, so its reader is responsible for what it has received.

**Cost.** One further sync for each page that moves the cursor.

**Test.** `TestCursorIsStoredOnlyAfterTheOutputIsDurable`.
