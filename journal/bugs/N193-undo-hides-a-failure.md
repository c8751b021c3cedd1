# N193: `zone undo` reported a failure as a kept RRset

**Found by** the second independent check of the operator's tools, as a lead. A unit test reproduced it.

**How it showed.** While the signers were unreachable, `zone undo --yes` printed `kept` for its RRsets and exited with 0.

**Cause.** Every response but SERVFAIL counted as the zone's refusal of that RRset, also a lack of signers and a frozen zone. Updates that got SERVFAIL in every round were reported as a busy name, because their own locks raised its version.

**Fix.** In those three cases the command fails, and says to repeat it.

**Cost.** None.

**Test.** `TestTemporaryFailureIsNoReasonToKeepAnRRset`.
