# Finding new leaders after an attack

**Problem.** On 600 servers with two domains paused, 24% of the updates took over 200 ms for the whole attack. A front end writes to each
shard rarely there, and by inference found each new leader by a timeout.

| Option | Verdict |
| --- | --- |
| Probe other members whenever the hint is old | Rejected by reasoning. In a large fleet every hint is old, so healthy updates would pay four packets. |
| Remember silent servers | Rejected by reasoning. Each front end would still pay one timeout for each of about 48 lost leaders. |
| After one replaced leader, check each shard once | Built. |

In a unit test, writes to 100 shards need one timeout in all. The first write to a shard with a new leader still takes a further round trip.
