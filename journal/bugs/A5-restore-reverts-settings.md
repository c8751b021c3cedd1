# A5: `restore --replace` reverted a zone's settings, and could drop its keys

**Found by** the review of format 2.

**How it showed.** A restore reopened unsigned AXFR. A backup from before `zone promote` turned a signed primary into a secondary without keys.

**Cause.** The import took the settings from the archive.

**Fix.** The work on format 3 keeps the latest settings and keys unless `--with-settings` or `--with-keys` is given, and never turns a primary
into a secondary. It costs nothing. N103, N110 and N118 were gaps in that fix.

**Test.** `TestRestoreKeepsLaterSettings` has the original case on real processes.
