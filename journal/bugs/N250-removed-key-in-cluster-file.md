# N250: a removed key in the cluster file blocked `node replace`

**Found by** the independent check of the operator's tools.

**How it showed.** If the previous release's inventory set `limits.min_flood_budget`, `node replace` failed with "unknown key" after the upgrade, and named no file.

**Cause.** `cluster.json` keeps the inventory's settings for new processes, and they were decoded as strictly as an operator's input.

**Fix.** The two removed keys are skipped there. Any other error names the file and the field.

**Cost.** None.

**Test.** `TestInventorySettingsMayHaveRemovedKeys`.
