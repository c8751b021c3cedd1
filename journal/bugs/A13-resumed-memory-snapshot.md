# A13: a machine that is resumed from a memory snapshot returns with old state

**Found by** the review of format 2, by reading.

**How it showed.** It was reproduced with a paused process as the snapshot, and a second process on a copy of its directory as the later life. Two
other members missed an update, the second process was killed, and the first continued. Lookups through the three returned the old value.

**Cause.** The resumed process has passed its checks at start, and has forgotten a write that it acknowledged.

**Fix.** A peer that has seen a later state of the disk says so at the first message, and the server then rebuilds. Where the hypervisor has a generation
counter, the process exits within 10 ms of its change. In one run with the up-to-date members in reach, no lookup got the old value. In one with only the lagging
two in reach, lookups did for 0.3 s. Those two had seen the later process before they were cut off, and otherwise would not have noticed.

**The ACPI generation ID.** More hypervisors provide this ID than that counter, but Linux gives it only to its random number generator. The driver has no attribute,
and its uevent existed only in 6.8. The one trace is a line in the kernel's log, which needs `CAP_SYSLOG`. A server faces the Internet and should not have that, so
`stripedns-vmgenid.service` appends each such line to a file, whose size is a second generation. The unit's command and five servers ran on Linux 6.1 under QEMU. After a
snapshot the original machine kept all five, and a copy with a new ID lost all five. The unit has not run under systemd itself.

**What cannot be fixed.** The kernel and the process run before the report arrives, which leaves about 10 ms. Without any generation, the resumed server and the two lagging members see exactly what they would see if the server had been paused, the
other two were down, and no update had happened. They must answer then, by promise 4. A lease or a further round among the three therefore cannot help, and a snapshot
restores the monotonic clock too. A jump of the wall clock arrives only with the next time synchronization, and also occurs without any snapshot.

| Further evidence | Why it is no fix |
| --- | --- |
| The server compares its clock with the send times in requests, and stops after a gap. | A paused virtual machine shows the same gap, so it would count as a third failure. A snapshot that is resumed within the network's delay shows none, and nor does a request from a front end that has just started. |
| The server stops when its connections are reset. | A partition or a restart of the peers resets them too, and a lookup needs no connection. |
| The two lagging members refuse lookups without a leader. | The three elect one. |
| A new process under the same Raft ID tells all members before it acknowledges anything. | Then a restart fails while two members are down. A snapshot that is taken of a process which goes on running involves no new process at all. |

**Attempt.** Only a fourth member can contradict the three, so a prototype made each read wait for four replies. `TestKnownBugA13ResumedSnapshotAnswers` then passed, and
`TestPausedMemberAnswersWithTheTwoMembersThatWereCutOff` failed: a group with two members down answered nothing. The change was discarded.

**Cost.** One comparison for each envelope.

**Tests.** `TestPeersDetectAResumedMemorySnapshot` and `TestUnitReportsOnlyANewGenerationID`. `TestKnownBugA13ResumedSnapshotAnswers` shows what remains, and
`TestPausedMemberAnswersWithTheTwoMembersThatWereCutOff` the history in which the same three members must answer.
