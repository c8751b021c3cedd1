# N676: a late deletion removed a newer zone

**Found by** a tester of the clients.

**How it showed.** A `DELETE /zones/ZONE` waited in a paused gateway. Its client repeated it elsewhere, and created the zone again. The gateway resumed after 30 s, and deleted the new zone.

**Cause.** The timeout started when the handler ran, and the deletion named only the zone's name.

**Fix.** The deadline of [N570](N570-late-change-through-a-cell.md) refuses that request. A pause within the handler would still have had the same effect for 150 s. So the handler must also find its zone within 5 s of the
arrival, and the catalog deletes only a zone with that ID. An earlier release would ignore the ID, so the command carries it from format 5 on. Until then only the gateway compares it, before it proposes the deletion.

**Cost.** A deletion gets 503 if an import, a rebuild or a transfer replaces its zone at the same time.

**Test.** `TestADeletionThatStallsBeforeItsWriteSparesANewerZone`, `TestADeletionThatStallsBeforeItFindsItsZoneIsRefused` and `TestChangesThatWaitedInAPausedServerAreRefused`.
