# N628: after 4,096 removed rules, none could be added for 30 days

**Found by** a tester under load.

**How it showed.** With no rule in force, `rule add` failed with "too many rules and removals have yet to expire".

**Cause.** A removal is kept until its rule would have expired, and a store refuses a new ID at 4,096 entries.

**Fix.** At 3,072 entries, a member of the metadata group merges the entries of the fleet and signs a *checkpoint*. That entry removes everything before the newest 2,048 entries, except the rules
in force, which it lists. It spreads like any entry, and the one with the latest limit wins. It needs format 5, because the previous release would ignore its effect.

| Rejected option | Why |
| --- | --- |
| Each store drops its oldest removal | A server that has missed that removal keeps the rule, and passes it on. |
| Also refuse entries from before that removal | A new server could not get an older rule in force, and the outdated server would still keep its rule. |
| A larger store | The file and each comparison grow with it, and a limit remains. |

**Limits.** A checkpoint needs one running member of the metadata group. Without one, at least 1,024 further IDs fit. It ends a rule that has reached none of the replying servers during 2,048 later changes.

**Cost.** Up to five members poll the fleet twice for each 1,024 new IDs.

**Tests.** `TestCheckpointFreesAFullStoreAndKeepsRemovedRulesRemoved` and `TestRemovedRulesDoNotFillTheStore`.
