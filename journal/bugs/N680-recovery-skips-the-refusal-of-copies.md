# N680: after an interrupted or partial `shard recover`, a reimported zone applied the copies of earlier updates

**Found by** a tester of the operator's tools. The command was killed after it had restarted the shards, or ran for some shards while another group was down.
A zone that had been deleted was imported again, and copies of its earlier messages overwrote half or more of the later acknowledged updates.

**Cause.** The recovered shards lose their receipts. The refusal of older signatures was a last step of the command, needed every shard, and nothing stored that it was due.

**Fix.** The restart of a shard carries a receipt floor, which each member stores together with its new Raft state. The shard therefore cannot serve without it, and a member that
rebuilds later gets it with its pages. The floor is the median of the five members' clocks at the freeze, plus the greatest lifetime of a message, 600 s. It also closes
[N309](N309-replay-after-import.md). The [decision](../receipt-floor.md) has the options.

**Cost.** A recovered shard answers SERVFAIL to DNS updates for 5 minutes, also if it only held the name in the zone's former import. A member of f74660f3 ignores the floor,
so the command [refuses such a member](N734-recovery-with-mixed-builds.md).

**Tests.** `TestRecoveredShardsRefuseCopiesFromAClockThatIsAhead` and `TestReceiptFloorIgnoresTwoWrongClocks`. The tests that update a zone directly after a recovery
now pass `--max-clock-lead=0s`, which refuses what the former step did. So do the adapted copies of the tester's two scripts, which expect an update within 20 s.
The scripts of N58, J7 and N593 need the same flag, and pass with it.
