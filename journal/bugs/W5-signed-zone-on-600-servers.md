# W5: 600 servers failed most lookups of a signed registry zone

**Found by** a run on 300 virtual machines, which has not been repeated.

**Symptom.** Commit a6faf98 failed 59% of the lookups while every server was healthy, and a later build 65% to 69%. No answer was wrong.

**Suspected cause.** About 4.5 datagrams a lookup exceed the network's packet rate, and timeouts add more. The [grid](../grid.md) lowers that demand.

**In the model,** an overload still feeds itself once the links pass much less than the demand. Its counters show three causes:

- Only completed quorums shrink the congestion window. Once no read completes, it keeps thousands in flight.
- A relay sheds the reads of other front ends like its own, after their requests have used the links. Each is then retried.
- Retries reach half of the first attempts, and share no datagram with them.

**The attempt** had a rule for each. A timeout shrinks the window if the last quorum was congested. Relayed reads may use twice the window. For a second after the
window was full, a retry waits until its round is 700 ms old; with 400 ms most of the gain was lost. The table has the correct answers in the fourth second, in percent of the load.

| Servers; links in percent of the demand | Present code | The first rule | All three |
| --- | --- | --- | --- |
| 50; 50 | 64 | 66 | 66 |
| 50; 35 | 33 | 32 | 69 |
| 50; 25 | 8 | 9 | 37 |
| 50; 15 | 0 | 6 | 10 |
| 120; 35 | 9 | | 54 |
| 120; 25 | 0 | | 24 |

**Real processes did not confirm it.** `NODES=30 NAMES=50000 RATES=1500 DURATION_SECONDS=10 benchmarks/one-domain.sh` ran both builds alternately on 4 cores.
The table has the unanswered lookups in percent, with one figure for each run. No answer was wrong.

| `PACKET_RATE` | Present code | All three rules |
| --- | --- | --- |
| 300 | 89 | 91 |
| 600 | 58 / 73 | 58 / 63 |
| 900 | 19 / 36 | 44 / 36 |

The rules were therefore not kept. They would also delay the detection of a failed relay by 700 ms in an overload. That fleet is small, and only one of its
domains is limited, so a larger one may gain from them.

**A second attempt, undone.** The window halved for each 100 ms in which all responses that no later request had overtaken took over 600 ms. A real gateway behind a queue of 2 s then answered
6,041, 5,978 and 6,502 of 24,000 lookups, instead of 3,337, 3,070 and 3,274. The model with links of 15% rose only from 0% to 4%. The rule caused
[N264](N264-late-group-sheds-other-groups.md), which breaks a promise at light load.

**Fix.** Reads that wait in a queue now shrink the window, each group has one, and the tick follows the queueing delay ([admission of lookups](../admission-of-lookups.md)).
The run on 600 servers without cells has not been repeated.

**Test.** `TestOverloadedLinksKeepAnsweringAndRecover`, which has the load and the limit of the former known-bug test.
