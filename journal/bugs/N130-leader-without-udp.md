# N130: a leader that had lost UDP stopped every evacuation of its group

**Found by** the independent check of the core under faults.

**How it showed.** A group's leader lost UDP, and two more members were killed 15 s apart. None was replaced, and the group's names failed.

**Cause.** A leader asks a receiver for an offer only after that has answered a datagram. Raft runs over TCP, so this leader stayed in office, and never got one.

**Fix.** A leader that suspects most of its partners transfers its shards to the voter that the fewest suspect, if fewer suspect that one than itself.
So nothing happens if all lose UDP. A suspected server does not get the leadership back.

**Cost.** One transfer of leadership before the evacuation of such a server.

**Tests.** `TestLeaderWithoutDatagramsIsEvacuated`, `TestLeadershipDoesNotReturnToAServerWithoutDatagrams` and `TestLeadershipStaysIfNoServerGetsDatagrams`.
