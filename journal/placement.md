# Placement: groups per server

**Problem.** Few distinct groups make it unlikely that random failures take 3 members of one. Many spread a failed server's reads and rebuild over more partners.

**Measured** with `go test ./internal/placement -run '^$' -bench Tradeoff`: 600 servers, 1,200 shards, about 24,000 draws of 30 failed servers per row. Partner load is computed from the placement: survivors of a shard read a quarter more.

| Groups per server | Distinct groups | Some group loses its quorum | Shards lost, mean | Worst partner's added load | After 60 evacuations and returns: groups, loss |
| --- | --- | --- | --- | --- | --- |
| 1 | 120 | 12% | 0.106% | 25% | 312, 22% |
| 2 | 240 | 23% | 0.107% | 12.5% | 493, 35% |
| 5 | 600 | 48% | 0.106% | 5% | 847, 57% |
| 10 | 1,200 | 73% | 0.106% | 2.5% | 1,201, 73% |

**Chosen: 2.** The mean loss is the same in every row, so the choice is between frequent small and rare large outages. Capacity is planned for two whole domains out (1.67x), so 12.5% on a partner is free, while the loss probability nearly doubles at each further step. 1 would leave a rebuild only 4 sources; 2 gives it 8. Read load and rebuild time were not compared on a running cluster.

**Overlap.** Swapping members between groups, from a random balanced start, reaches "at most 2 shared servers" for every tested fleet with equal domains, down to 10 servers. Only 5 servers (one group) cannot.

**Balance or intact groups.** A move of a whole group carries 5 of a server's 10 shards, so evacuating a server that way puts 150% load on two others. I chose balance (shard counts within 1), and among equally short plans the move that adds no new group or overlaps least. The price is the last column: groups split over time, and split groups share 4 servers. A server that returns does not get exactly its former shards back; `node replace` keeps groups intact. Unequal domains split groups from the start for the same reason.
