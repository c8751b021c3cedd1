# N150: `shard recover` can lose the last command (open)

**Found by** the independent check of the operator's tools, as a lead, and then reproduced on real processes.

**How it showed.** A zone was replaced and a key created. Every process was then killed, and three disks of the metadata group were erased. After
`shard recover` the key was missing in all four runs with a kill within 50 ms of the command. In one of them the replacement was lost too, so the
intact group served the earlier zone. Nothing was lost in three runs with a kill after 120 to 700 ms.

**Cause.** The recovery restarts the catalog from what is left of its log, and from the newest copy in any `state_dir`. A server learns of a change
after the command has returned, and writes that file at most once a second. The two remaining members may not have stored that they applied the last
entries, and the recovery discards their Raft logs.

**No fix was implemented.** The lost data belongs to the group that lost three disks, and the command says that later catalog changes may be lost. These
options were considered:

- Each catalog change could wait until several servers have written their copy. That adds a sync and an encoding of all zones to every change.
- The recovery could apply the remaining Raft logs. Their tails can hold entries that were never committed.
- A shorter interval between the writes only narrows the gap.

By reading, a server can also purge a replaced zone before any copy records the replacement. Five runs with a kill after 550 to 900 ms did not show that.

**Test.** None in the suite. The reproduction is a race between the kill and those writes.
