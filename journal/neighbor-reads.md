# A spare group in a neighbor

**Problem.** With two domains paused, a cell group has no spare member. At full size, 86% of the lookups that took over 200 ms were in the four cells
that had a machine whose host withheld 58% to 62% of its CPU time. About half of those were lookups of the slow machines themselves.

**Questions for a cluster.** One machine has neither such hosts nor their expensive wake-ups. A core of 60 and six cells are enough to contain some.

1. Do reads in a neighbor take a slow machine out of its cell's lookups, and does that relieve the machine itself?
2. How much of the slow machines' saturation is the generator's, which wakes 6,600 times a second beside the servers?
3. Do the two servers of a machine wait less for its five cores with two threads each?
4. Which part of a write's round is the gate, and which the round trip to a member?
