# N340: a repeated update of a colocated zone was applied twice

**Symptom.** After two rebuilds, a repeated signed message overwrote later updates.

**Cause.** The catalog dropped a dead zone from its list of colocated zones when the next one was colocated. The keys of that zone then changed, although a
repeated message still needs them to find the shard of its receipt.

**Fix.** The list keeps a zone for as long as the receipts list it as retired. `TestRepeatedMessageFindsItsReceiptInARetiredColocatedZone` fails without that.
