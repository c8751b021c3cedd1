# Refusing the copies of updates whose receipts are lost

A receipt is lost with three disks, and storage format 1 has none. A message that was applied with a clock 100 s ahead has the same bytes as a new one that is signed 100 s later.
Three bugs came from accepting such messages: [N87](bugs/N87-replay-after-restore.md), [N309](bugs/N309-replay-after-import.md) and [N680](bugs/N680-recovery-skips-the-refusal-of-copies.md).

| Option | Result |
| --- | --- |
| Refuse the signatures up to the present, through the catalog | This was the former design. It costs 3 s, misses a clock that is ahead, and needs every shard, so it could be skipped. |
| Take the highest expiry from the members that are left | They can lag behind the lost ones by any time, or all five disks are lost. Not safe; judged by reading. |
| Record the greatest lead in the catalog before such an update | In a core of five the metadata group is lost with the shard, and its recovery can lose the last commands. Not safe; judged by reading. |
| Refuse a signing time in the future | RFC 8945 allows it, so working clients would fail every day. |
| Let the restarted shard refuse every expiry up to 600 s after its freeze | Chosen. On five processes, a signed zone refused all 20 copies from a clock 280 s ahead, of which f74660f3 applied all. Its updates resumed after 298 s. |

The shard already had a floor for the receipts that it drops, which its disk, its catch-up pages and its answers to publications carry. No format changes. Through those answers, the floor also
makes a zone's successor ask the recovered shard for as long as it matters.

An upgrade from format 1 and the restore of its archive concern every shard, so they raise `MinSigningTime` in the catalog by 300 s.

`--max-clock-lead` lets an operator who knows the clients' clocks shorten the wait. Counting the 5 minutes from the loss instead of the freeze would often remove it,
but no member knows when an absent quorum stopped. That was not built.

The floor assumes that the front end which accepted a message and the client were together at most 300 s ahead of the median member.
