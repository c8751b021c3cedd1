# C7: cut-off relays and combiners raised p99 to 415 ms

**Found by** the independent review of the release.

**How it showed.** A gateway reached all 20 servers, of which two domains were cut off from the rest. Half of its lookups were late.

**Cause.** A relay in the minority reported its reads as pending. That suppressed the hedge for 400 ms, and counted as a healthy reply.

**Fix.** A relay that reaches no quorum says so, and the front end asks elsewhere at once. [Cut-off relays](../cut-off-relays.md) has the options and the
figures.

**Cost.** A notice for each read of such a relay.

**Tests.** `TestGatewayAvoidsCutOffRelaysAndCombiners`, which fails if that notice says "pending", and `TestGatewayAvoidsBusyCutOffRelays`.
