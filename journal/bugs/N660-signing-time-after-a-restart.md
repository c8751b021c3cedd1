# N660: a server that restarted without the metadata group failed every update of a signed zone

**Found by** a tester of recorded histories.

**How it showed.** With three members of the metadata group down, a restarted server of another group answered SERVFAIL, "2 of 2 clocks agree".

**Cause.** Only the members of the metadata group were asked for the time, and a new process has no earlier agreement to continue from.

**Fix.** Each failure domain has one vote. If its member fails, or is silent for 250 ms, another server of that domain is asked. Three domains must agree, so two wrong clocks still date no signature.

**Rejected.** A time on disk says nothing about the duration of the downtime. The agreed time of another process is missing after a power loss of all.

**Cost.** A process that is far from a member may open a further connection to that domain once a minute.

**Test.** `TestRestartedServerSignsWithoutTheMetadataGroup`.
