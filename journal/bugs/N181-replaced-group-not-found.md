# N181: a front end did not find a group whose members were all replaced

**Found by** the second independent check of the core under faults.

**How it showed.** While the metadata group had no quorum, the five members of another group crashed 8 s apart, and each was evacuated. A gateway that then restarted answered SERVFAIL for
the group's names, although five members served them.

**Cause.** A front end asked only the members that it knew, and the catalog, which could not record the moves.

**Fix.** When a group has been unavailable for 250 ms, the front end asks eight random other servers for it, and repeats that each second. The new members know the group, and so does every server that
has read from it. The first that does is also asked for the group's other shards. In the original script the gateway then answered after 1.0 s, in both of two runs.

**Limit.** In a fleet where only the five new members know the group, a search needs one request for every five servers on average: about 15 s with 600 servers, by calculation.

**Cost.** While a group really is unavailable, each front end that reads from it makes up to eight TLS handshakes a second, and one a second after two minutes. A cluster of five servers makes none.

**Test.** `TestGroupIsFoundAfterAllItsMembersWereReplaced`.
