# N178: an early copy of a conditional update gets SERVFAIL (open)

**Found by** the comparison of the documented promises with those of the release. A copy of a signed message must get the first result, unless it arrives within 3 s
and the data has changed again. It now also gets SERVFAIL in those 3 s if the first copy has made its own prerequisite false.

**Cause.** That is the fix of [J3](J3-equal-conditional-updates.md), whose entry shows that the cluster cannot tell such a copy from another client's equal message.

**Why the fix of J3 stays.** Without it, two clients get NOERROR for one change, and an acknowledged update is lost. SERVFAIL says that the outcome is unknown, which
is true for both, and a copy after 3 s gets the result.

| Way to recognize a true copy | Why it is not safe |
| --- | --- |
| The same source address | The two clients of the original case run on one host. |
| The same address and port | Clients behind a load balancer share its sockets, and a copy to another front end or over TCP has a new port. |
| An EDNS cookie in the signed bytes | A client cookie of RFC 7873 is constant within a process, so two of its threads share it. |
| Delay the response until the 3 s are over | The second client would get NOERROR too. |

**Test.** `TestKnownBugN178EarlyCopyGetsNoResult` has the inputs of `TestEqualConditionalUpdatesAreNotBothAcknowledged`, and expects the opposite.
