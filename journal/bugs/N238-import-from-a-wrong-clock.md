# N238: an import from a machine whose clock was ahead stopped the updates of every zone

**Found by** the independent check of the core, which gave single processes a wrong wall clock. After one `zone import` with a clock that was 10 minutes ahead, newly
signed updates of all zones got SERVFAIL for as long as some client's signing time had been ahead.

**Cause.** The commit of a change takes the change's deadline as the present, to drop the retired zones whose receipts have expired. The deadline was on the command's
clock, so the commit dropped live entries and raised `ExpiryFloor` to their expiry. `ImportedAt` came from the same value.

**Fix.** The command computes that deadline from the time on which three members of the metadata group agree. The command's format and its application are unchanged.

**Cost.** A command that imports or deletes a zone connects to the five members. An import does so in the background, when it stages the zone. If no three of them agree
within 2 s, the command uses its own clock, as before.

**Test.** `TestImportIsDatedByTheAgreedClock`.
