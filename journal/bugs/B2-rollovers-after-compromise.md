# B2: rolling both keys did not end a compromise

**Found by** the review of format 2.

**How it showed.** The next rollover published the pending ZSK, which the compromised signer had too. The KSK waited for the whole ZSK rollover, and one
record with a high TTL raised that wait to 14 days for good.

**Cause.** A zone had one rollover at a time, with one highest TTL that never fell.

**Fix.** The work on format 3 takes a new key for a requested rollover, gives each key its own wait, and lets a retiring ZSK take the highest TTL with it.
It costs one further key. [N109](N109-compromised-standby-key.md) was a gap in that fix.

**Test.** `TestRolloverTiming` has the original case on real processes.
