# N247: across distant sites, a change of the SOA record or a first wildcard exceeded its deadline

**Found by** the independent check of the clients and connectors.

**How it showed.** At a round trip of 250 ms, every `PATCH` of an SOA record through a gateway got 503, also on retries. The first attempt to
add a zone's first wildcard failed too, from 180 ms on.

**Cause.** Such an update first changes the zone's catalog entry. The probe of the shards, the command, its publication, a second command that
records the publication, and the update itself took over 20 round trips in series, and the deadline is 5 s. A late retry starts from the beginning, because the
controller caches the SOA record again after 2 s.

**Fix.** The update does not depend on the second command, which only spares other processes a publication. If less than four times the duration
of the preparation remains until the deadline, that command runs in the background.

**Cost.** None in requests. Until that command is stored, another front end that needs the same entry publishes it again.

**What remains.** At 180 ms both updates now succeed at the first attempt, in 3.0 to 4.4 s. At 250 ms the first attempt still gets 503, and an immediate retry of the
SOA update succeeded in under 1 s. A trace at a gateway shows these round trips: probe 1, read of the log 1, command 4 (7 for its first one), read of the log 2,
publication 6, and the write of one stripe 3. A wildcard needs a transaction in place of that write. A gateway that has not seen the controller cache the record again
first spends 5 on a write that is rejected.

**Rejected.** A longer deadline would break the promise on late updates. An overlap of the probe with the first read saves only one round trip. A later caching of the SOA
record helps only retries, and makes negative answers depend on the apex's group for longer.

**Tests.** `TestSlowPreparationRecordsItsPublicationInTheBackground`. `test/knownbugs/slow_operations_across_sites.py wildcard` shows what remains.
