# B4: a token for one zone deleted it with its keys, and a limited token exported it

**Found by** the review of the security model.

**How it showed.** One `DELETE` with a `--zone` token removed a signed zone. A token that was limited to NS and DS records read all delegations, despite `--transfer-from`.

**Cause.** A deletion needed only the right to change the zone, and the API did not apply the transfer list.

**Fix.** The work on format 3 had fixed it: a signed zone is protected from deletion, and a read of the whole zone obeys the transfer list. Both were checked on real processes.

**Cost.** The deletion of a signed zone needs `zone delete --force`.

**Test.** `TestScopedCredentialsCannotTakeOverTheZone`.
