# N237: `/readyz` failed across distant sites

**Found by** the independent check of the clients and connectors. With 250 ms between sites, a front end that answered every lookup returned 503 to half of the checks,
so a load balancer would have withdrawn it.

**Cause.** The check read three random shards one after another, and allowed each read 250 ms, which is the highest supported round trip itself.

**Fix.** The three reads run concurrently and share the 750 ms. The first that succeeds ends the check, so its longest duration is unchanged.

**Cost.** A check makes three reads instead of one, at most four times a second.

**Test.** `TestQuorumProbeAllowsForDistantServers`, in virtual time.
