# N561: the backlog of returned members stopped the values of those that serve

A tester of the recovery found it in the [run at full size](../return-at-full-size.md). On links of 8 Mbit/s, the members that were never paused lagged by 10 s and rising.

**Cause.** The members that lacked most took the server's one window first. The reports for messages that had waited in a paused member's socket also counted as round trips, and a slow member's bytes were discounted.
A chunk that was small only because the member's own window was nearly full passed the shared one.

**Fix.** The quorums have their own window, and the others get a share that follows from it ([recovery-of-cells](../recovery-of-cells.md), with the failed options). Only the first report after a silence is a sample,
a spare member gets no discount, and a full window passes only a member that lacks little in all.

**Cost.** The modelled backlog takes 3% longer. A member that is always slow leaves the buffer sooner during an import, and then makes a partial fill.

**Tests.** `TestBacklogOfReturnedMembersDelaysNoQuorum` and `TestFillingOrSilentMemberReplacesNoOther`. On real processes the lag was 0.5 s.
