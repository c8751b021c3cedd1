# One admission for updates

**Its windows for the whole cluster are superseded by those for each group in [update-packets](update-packets.md).**

Two key queues and three kinds of limiter were taken in an order that depended on the commit path. A signed update held a permit while it
waited for a key, and an unsigned one did the reverse, so both stalled for 1 s when the window was full.

Now `admit` takes keys first and a permit second. An update that needs further keys takes them if they are free, and otherwise releases
everything and queues again. After such a wait it reads again instead of sending a transaction that would fail.

The window compared whole durations with the shortest one, so an update of many rounds counted as slow beside one of few. It now compares
the mean round of writes. In virtual time, 150 signed updates a second do not queue at round trips of 100 and 250 ms. The effect
on slow disks was not measured.

At first each round counted as slow only from 400 ms, which had been the bound for a whole update. The window of transactions then grew until
their rounds together used up the deadline. That bound now applies to the sum of the rounds. These are two alternating runs of the `signed-udp`
workload of `test/overload`, on 4 cores of a busy machine:

| 400 ms for | Updates/s | Timeouts with an unknown outcome | Lookup p99, ms | Peak RSS, MiB |
| --- | --- | --- | --- | --- |
| Each round | 539 / 430 | 487 / 523 | 401 / 434 | 609 / 584 |
| All rounds | 553 / 505 | 42 / 92 | 188 / 225 | 351 / 448 |

One transaction for many signed updates was considered and not built. Each message's receipt must lie in the shard of its own first name,
and a decision stores receipts in one shard only.
