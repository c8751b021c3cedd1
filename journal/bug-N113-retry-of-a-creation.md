# N113: a retry with `if_version` 0.0 applies twice (open)

**Found by** the independent check of the clients. A `PATCH` created a name on the condition of version `0.0`. Another client deleted it, and the
retry created it again.

**Cause.** A deleted stripe leaves nothing, so its version is `0.0` again. The retry is then the same request as a new creation.

| Option, all judged by reading | Why it was not built |
| --- | --- |
| Keep a tombstone for each deleted stripe | Storage would grow without bound, and the documented condition `0.0` would fail for every name that once existed. |
| Give an absent stripe the shard's index as its version | The leader knows only that no key of the shard was deleted since some index. Transactions delete keys constantly, so creations would fail in a busy cluster. |
| Store a receipt for the request's bytes | It would swallow a real second creation, as in [J3](bug-J3-equal-conditional-updates.md). |

A fix needs an identifier that the client chooses for each request, which is a new feature of the API. RFC 2136 updates have one in their signature.

**Test.** `TestKnownBugN113RetryOfACreationAppliesTwice` shows the fault.
