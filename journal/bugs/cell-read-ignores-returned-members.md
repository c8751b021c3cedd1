# A read in a cell ignored the members that an attack had left

**How it showed.** In a cell of 15 with the core paused, two failure domains were paused, and every 2 s another two. In 8 of 10 rounds some front ends answered SERVFAIL,
one of them for 7 s. With a running core, the same lookups go to the core.

**Cause.** A member that returns drops its old requests, so it stays silent until it gets a new one. A read asked a silent member only as often as it is probed,
which is once a second after a long silence. A first timeout could also use up that retry and then choose another member.

**Fix.** While fewer than three members of the group respond, each timeout asks all others, a silent one at most every 10 ms.

**Measured** in virtual time, by `TestCellReadFindsReturnedMembersWhenAnAttackShifts`: the longest lookup fell from 980 ms to 44 ms. The rest is the time until
the new targets count as silent.

**A second cause** left a few lookups at 400 ms. The member that reads a pending key in the core had said so, and was then paused. Its front ends trusted that notice for 400 ms.
They now wait only while that member answers other requests or a probe (`TestFrontEndLeavesAPendingRelayOnlyOnceItIsSilent`).
