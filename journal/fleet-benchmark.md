# Popular updates and the limit in a fleet benchmark

## Popular updates

**Problem.** Each name has one writer, the generator whose index is the name's index modulo the generator count. A generator drew a popular
name and then moved the draw to the nearest name of its own. With 300 generators the top 300 names therefore shared their updates equally,
and the most popular name changed about once a second (calculated). That hides the cost which matters most to cells: lookups that meet a pending key.

| Option | Result |
| --- | --- |
| Any generator writes any popular name, with its index in the stamp | Rejected by reasoning. No process would know all writes of the name, and a value that it has not seen yet could be arbitrarily old, so a stale answer would pass. Merging the histories afterwards needs synchronized clocks. |
| One extra process sends all popular updates | Rejected by reasoning. It needs lookups of its own to verify them, and is one more role in every script. |
| Each generator computes its share of the Zipf mass, and scales its rate | Right, but needs a sum over 40 M ranks or an approximation, and a second sampler. Not built. |
| **All generators compute the whole run's sequence from one seed, and each sends the updates of its own names** | Chosen. Existing names get the same updates at the same times with 1, 2 or 162 generators, which a test compares one by one. The verifier is unchanged. |

The seed is the common start time. The sequence also spreads the updates evenly in time: before, all generators sent their n-th update at the same instant.

**A second error was in the single generator.** In the registry mix, two fifths of the popular draws searched for a name whose DS record changes, so only 600 of
20,000 updates a second followed the lookups, and the top name got 33 (calculated). The documents say 1,000 and 55. The popular share is now drawn first, and a test counts the top name's rate.
Figures from before this change had less contention on the top name.

**What is still not checked.** Only a name's owner knows when an update was acknowledged, and it asks the servers of its own machine. In a fleet, other cells are checked for values that were never
written or that go backwards. A single `bench run --cluster` asks all cells in turn, and so checks staleness across them.

The owners are numbered among the machines that send in a step, so that an attack does not stop two fifths of the popular names. A name can therefore have another owner in the next step.
The saved history then misses an update that was lost between the steps, if the lookup returns a value of another generator.

## The limit

**Problem.** The floor was one unbatched round trip to a random machine. On 300 machines it had a p99 of 84 ms at a quarter of the target's rate, and lost 0.6% to 1.8% at the full rate.
A prototype that batched had 34 to 64 ms, so the old figure was no floor. The limit is now one batched round trip to the first two of four servers of the own site.

| Question | Choice and reason |
| --- | --- |
| Inside the servers, or a program of its own | Its own, so that no cost of the product counts towards the limit. The servers idle beside it. |
| Which four | The machines at the same position in the other four domains. They belong to the same cell, and in `limit-paused` two of them stop answering. |
| Batching | One request to each partner every 2 ms stands for all lookups that have arrived. The prototype had the same tick, but also held each reply until a tick. Here a reply leaves at once, which makes the limit lower and the ratio stricter. |
| Loss | No retransmission: the next request covers the same lookups. |
| One process for each server | One for each machine. Two servers of a machine would share its delays, and only double the packets. |

In network namespaces on 3 cores, five machines with two of them paused had a p50 of 1.2 ms and a p99 of 2.8 ms in one run, of which the tick is 1 and 2 ms.

## The accounting

Each machine reads `/proc` and its servers' counters twice in a step, at the onset of the attack and at the end. An earlier script sampled every second, and searched all processes each time.
A generator that failed to start used to vanish from the merged result, as one of 300 did in most steps of the first full-size run. The report now marks such a step, and fails.
A generator also fetches the zone's keys as soon as it is launched, and retries until the start, where it had one attempt in the last second.
On 45 machines, one whose host withheld half of its CPU time still missed a start by 332 ms. A late generator now takes part, with latencies from the schedule, and the final check ends before the next step.

The first report counted only requests scheduled after the onset. It showed 100% of the updates acknowledged in a step in which the pause had stopped four that were in flight.
The shares are now the worse of that period and the whole step.

The machines learn the start of a run from the serial of a small zone, which the importer creates last. The first step therefore follows the import without an operator's round trip.
