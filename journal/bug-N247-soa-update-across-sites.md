# N247: across distant sites, a change of the SOA record or a first wildcard exceeded its deadline

**Found by** the independent check of the clients and connectors.

**How it showed.** At a round trip of 250 ms, every `PATCH` of an SOA record through a gateway got 503, also on retries. The first attempt to
add a zone's first wildcard failed too, from 180 ms on.

**Cause.** Such an update first changes the zone's catalog entry. The probe of the shards, the command, its publication, a second command that
records the publication, and the update itself took about 20 round trips in series, and the deadline is 5 s. A retry started from the beginning, because the
controller caches the SOA record again after 2 s.

**Fix.** The update does not depend on the second command, which only spares other processes a publication. If less than four times the duration
of the preparation remains until the deadline, that command runs in the background.

**Cost.** None in requests. Until that command is stored, another front end that needs the same entry publishes it again.

**Test.** `TestSlowPreparationRecordsItsPublicationInTheBackground`.
