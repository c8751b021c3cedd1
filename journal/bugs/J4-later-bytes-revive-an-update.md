# J4 and N112: later bytes revived an update that had timed out

**Found by** the independent check of the suspected faults (J4), and by the independent check of the clients (N112).

**How it showed.** An update waited in the TCP socket of a paused gateway. After 7 s another update was acknowledged elsewhere. The client
then sent a query on the first connection, or only closed its TLS session. The gateway resumed, and applied the old update over the new one.

**Cause.** The deadline counted from `tcpi_last_data_recv`, which is the arrival of the connection's newest segment.

**Fix.** `tcp.TimedConn` samples the kernel's count of received bytes after each read, and every 0.5 s. A byte cannot have arrived before
the last sample that did not count it, and a paused process takes no samples. If only one segment has arrived since that sample, the
kernel's time is exact. The type lies below TLS and all buffers, and serves DNS and HTTP alike.

| Option | Verdict |
| --- | --- |
| `SO_TIMESTAMPNS` | Not built. TCP merges queued segments, and keeps the newer time. |
| The last read that emptied the socket | Not built. It would refuse two pipelined updates on a connection that was idle for 5 s. |
| A heartbeat of the whole process | Not built. It assumes that a reader runs soon after the heartbeat does. |

**The leader's clock** extended the deadline in two ways, both found by reading. A leader that was behind compared the deadline with its own
time. And after a leader that was ahead had refused a write, the later deadline went to its successors too. From format 3 on each response
now carries the leader's time, and the front end computes a deadline for each leader. Two narrow cases remain, which `docs/updates.md` lists.
Closing the first would cost a round trip before the first write to each server.

**A relayed write** still carried the deadline for the clock of the leader that the front end knew, and the follower passed it to whichever server led by then.
It now carries the earliest deadline of the group, and from format 3 on also `LeaderDeadline`, which only the named server uses.
Sending only the earliest deadline would fail every relayed write to a leader whose clock is 4 s or more ahead. Below format 3 such writes do fail.

**Cost.** One `getsockopt` for each read of a DNS or HTTP connection, and two a second for an idle one. An update that arrives in several
segments on an idle connection has 4.5 to 5 s. A response to a write has 6 more bytes, and a relayed write 7 or 8.

**Tests.** `TestLaterBytesDoNotReviveAnExpiredUpdate` (DNS, the accept queue and HTTPS, on real processes), the tests of `tcp.TimedConn`,
`TestDeadlineFollowsTheClockOfALeaderThatIsBehind`, `TestLeaderThatIsAheadDoesNotExtendTheDeadlineAtOthers` and, in the simulator,
`TestRelayedWriteDoesNotOutlastItsDeadlineAtANewLeader`.
