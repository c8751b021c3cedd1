# W5: 600 servers failed most lookups of a signed registry zone (partly fixed)

**Found by** a run on 300 virtual machines, which has not been repeated.

**Symptom.** Commit a6faf98 failed 59% of the lookups while every server was healthy, and a later build 65% to 69%. No answer was wrong.

**Suspected cause.** About 4.5 datagrams a lookup exceed the network's packet rate, and timeouts add more. The [grid](grid.md) lowers that demand.

**In the model,** an overload still feeds itself once the links pass much less than the demand. Its counters show three causes:

- Only completed quorums shrink the congestion window. Once no read completes, it keeps thousands in flight.
- A relay sheds the reads of other front ends like its own, after their requests have used the links. Each is then retried.
- Retries reach half of the first attempts, and share no datagram with them.

**The first attempt** had a rule for each. A timeout shrinks the window if the last quorum was congested. Relayed reads may use twice the window. For a second after the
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

**The second attempt** removes the first cause with another signal. A response shows the delay that all servers share if no later request has been answered, even if its read
has timed out. A failed group sends none, and the responses of a slow one are overtaken. The window now halves for each 100 ms in which all such responses take over 600 ms. It was kept.

| Case | Before | After |
| --- | --- | --- |
| One link with an unbounded queue in virtual time, at 6 times its capacity of 1,500 lookups a second: answers in the fifth second | 0 | 1,200 |
| The same at 3 times, after a stall of 200 ms | 0 | 1,215 |
| A real gateway whose link passes 1,500 datagrams a second and queues 2 s: answers to 24,000 lookups in 12 s | 3,337 / 3,070 / 3,274 | 6,041 / 5,978 / 6,502 |
| The model of 50 servers with links of 15%: correct answers in the fourth second | 0% | 4% |
| The same with 25%, 35% and 50% | 8%, 33%, 64% | The same |

The two builds of the real gateway ran side by side on 3 busy cores. The goodput of both oscillates, with whole seconds of almost no answer. A threshold of 300 ms
gave no clear gain in the model, and would act while lookups still succeed.

**Cost.** A comparison for each response.

**What remains.** The other two causes, so a fleet whose links pass a small part of its demand still answers far less than they could carry.

**Tests.** `TestQueueBeyondTheTimeoutDrainsDuringTheOverload` fails without the second attempt. `TestKnownBugW5OverloadedFleetAnswersAlmostNothing` fails, with the build tag `knownbugs`.
