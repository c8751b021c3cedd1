# N265: a replacement's second start discards later commands (open)

**Found by** the independent check of the fix of [N239](bug-N239-replacement-discards-later-commands.md). The first start of a server from `node replace --accept-data-loss` reached no peer.
The metadata group returned and acknowledged an import. The second start did not refuse, and the import was lost, in 3 of 3 runs.

**Cause, by reading.** `checkGenesis` runs only while the disk marker is missing, but the marker does not show that any server has adopted the replacement's catalog.

**No fix has been attempted yet.** The check could run at each start until an introduction has succeeded.

**Test.** The mode `restart` of `test/knownbugs/late_replacement_discards_commands.py`.
