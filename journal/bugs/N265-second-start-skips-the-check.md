# N265: a replacement's second start discards later commands

**Found by** the independent check of the fix of [N239](N239-replacement-discards-later-commands.md). The first start of a server from `node replace --accept-data-loss` reached no peer.
The metadata group returned and acknowledged an import. The second start did not refuse, and the import was lost, in 3 of 3 runs.

**Cause.** The replacement carried a catalog that superseded the log, and passed it on at a time that nobody controlled. The check of N239 ran only while the
disk marker was missing, and took any failure to read the metadata group for its loss.

**Rejected.** A receiver that refuses such a catalog needs to know better, and an outdated or cut-off one does not. It would then purge the later zones and publish the higher version.

**Fix.** The replacement no longer has that catalog. It gets an ordinary cached copy, which does not list it, and its planned entry in `state_dir/deferred-entry`. It runs without shards.
`shard recover --gone` asks the unknown servers of `cluster.json` for their entries, and adds them to its own copy. Only with `--accept-data-loss`, and after it has assessed the
metadata group as lost, does it give that copy to the servers. The five new members must have stored it before the group restarts.
A repeated run skipped that step until the fix of [N301](N301-partial-registration.md).

If the group returns instead, the replacement exits as soon as it can read the log, but no data depends on that. Its ID is not assigned again. If another copy of `cluster.json`
does assign it, the replacement exits when it sees the other address.

**Cost.** Two RPC methods and one file. `status` lists a replacement only after the recovery, which needs the `cluster.json` that lists it, and must include shard 0.
The wait of 5 s at the first start is gone, and the replacements can be created together.

**Limit.** The servers in `--gone` must stay down, as before.

**Tests.** `TestIsolatedReplacementDiscardsNoLaterCommand`, `TestConnectedReplacementLeavesTheLogWritable` and `TestRecoveryWithoutASpareServer` in `test/storage`,
and `TestDeferredServerRefusesAnIDThatIsNotItsOwn`.
