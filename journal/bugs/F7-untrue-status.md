# F7: `status` and the dashboard said "healthy" when they should not

**Found by** the trial of the product as a registry's operator.

**Symptom.** Nothing warned before a secondary zone or its signatures expired. A stopped gateway was forgotten after restarts, refused queries counted as no failure,
and failed updates were added to the acknowledged ones.

**Cause.** The status was derived from the shards and from what the polled process remembered.

**Fix.** It lists the zones that are about to expire, remembers a stopped gateway across restarts, and reports refused queries and failed updates separately.

**Cost.** `updates_per_second` counts only the acknowledged updates.

**Tests.** With the binary of a6faf98 these fail: `TestStoppedGatewayIsMissedAfterRestarts`, `TestDashboardShowsRefusedQueries`, `TestDashboardSeparatesFailedUpdates`,
`TestDashboardOfAGatewayWithoutTheMetadataGroup`, `TestDashboardLocatesNamesThatOthersAnswer` and `TestDashboardAsksOnceAfterARevocation`. The warnings have
`TestStatusWarnsBeforeASecondaryZoneExpires`, `TestStatusWarnsBeforeTheSignaturesOfASecondaryZoneExpire` and `TestStatusNamesTheOverdueZone`.
