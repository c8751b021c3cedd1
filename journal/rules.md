# Top lists and rules

Nothing named the sources or names of an attack, and nothing could block them.

## Where rules are kept

| Option | Why not |
| --- | --- |
| The catalog | It needs the metadata group. Cells answer while the core is down, and an attacker who has brought it down would be safe from rules. |
| Unsigned pushes from the core | A server that was down can learn a rule only from a process that it trusts, so none could catch up without the core. |
| **Signed entries, pushed to every front end and compared between them** | Chosen. The newest entry of an ID wins, and a removal is kept until the rule would have expired. |

The ID is a hash of the conditions, so two operators who block the same suffix make one rule, and a trial is enforced by repeating the command.
Gateways have no peer port. Polling twice a second would not return their counts, so each keeps a call open at the members of the metadata group.

The first version took 4.3 s to apply a rule beside a paused core, on 22 processes. It waited 1.5 s for the core's catalog, and 1.5 s for silent servers to measure the rule's effect.
Those waits are now 100 ms, and 150 to 450 ms. On 600 servers the last of them still took 2.2 to 4.1 s, because of the gateways, which then compared their rules every 3 s.
They now do so every 400 ms, and it takes 1.5 to 1.7 s. `limits.exempt_networks` was first exempt from rules too, but it lists the large resolvers, through which such floods come.

## The sketch

Apache DataSketches' frequent items take weighted updates and give a lower bound, so the random labels of a flood gain nothing from the sketch's error.
Its six updates for one query take 2.2 µs, so each worker samples 100 queries a second at any rate. With the counts for the [failed share](ordinary-failures.md),
`BenchmarkQuery` takes 128 ns a query at 3,300 a second, and 44 ns at 50,000. In a server, cache misses make that about 300 ns.

Sorted by their counts, the zone always precedes the attacked name, and the operator would block the zone. The list therefore shows hierarchical heavy hitters.
Rules are tested one after another: 100 of them took 6% of the servers' CPU time. An index was not built.
