# N422: blocking a flood made the failed share 37% to 86%, although every ordinary query was answered

**Cause.** The matches of a rule count as failures if it blocks over a tenth of the sample of ordinary queries. A flood that overloads nothing enters that sample of
half an hour. The sample then stops learning, so the wrong share and its alert lasted as long as the flood. In the model of `querystats`, after 30 minutes of history:

| Flood before the rule | Twice the ordinary rate | Ten times |
| --- | --- | --- |
| 5 minutes | 0% | 0% |
| 10 minutes | 37% | 65% |
| 30 minutes | 53% | 86% |

**Fix.** The rule must also block a tenth of a second sample, which covers a day. The confirmation of `rule add` still uses the recent one, which is the careful choice there.
A slower rise of the usual rate was rejected without a trial: it would freeze the sample of a server whose traffic begins after its start.

**What remains.** A flood that has lasted over a tenth of the process's last day, or of its uptime, still counts as ordinary. A rule against a zone that is younger than that causes no alert.

**Test.** `TestBlockingAnAbsorbedFloodIsNoFailure`.
