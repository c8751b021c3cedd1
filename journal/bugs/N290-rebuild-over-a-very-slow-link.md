# N290: a rebuild over a very slow link does not finish

This bug is open. It is a remainder of N64.

**Found by** the independent check of the operator's tools.

**How it shows.** At 120 kbit/s, an emptied member of the metadata group rebuilt none of 11 shards in 450 s, although 6.8 MB arrived and 2.5 MB suffice.
With a larger zone, whose pages are full, it rebuilt 6 of 11 shards in 200 s at 1 Mbit/s, and none in the last 80 s. At 2 Mbit/s that rebuild took 50 s.

**Causes.** The first two suffice in the simulator. Real processes add the other two.

1. `pageLink` waits at most 4 s for a page, and takes a longer delay for a paused source. The ten attempts then end within 2 s, and the next
   fetch has a new nonce. The pages that arrive afterwards are discarded.
2. Each source still gets a request a second, which is more than the link delivers. The heartbeats wait behind the growing queue, and the leader
   removes the learner after a minute.
3. An idle member of the metadata group receives 310 to 520 kbit/s, and another server 30 to 80. The polls of `presence.services` account for about 240.
4. The congested link exceeds the 700 ms of `TCP_USER_TIMEOUT`, so the sources close their connections and drop the queued pages.

**Attempts that failed.** Each ran on real processes at 120 kbit/s for 240 to 280 s.

| Change | Result |
| --- | --- |
| A rebuild keeps its nonce and its pages after the last attempt. | No shard was rebuilt. With full pages at 1 Mbit/s, 5 were rebuilt in 200 s. |
| That, and a wait of 40 s. | No shard was rebuilt, and `TestSilentSourcesDelayNoOtherRebuild` failed. |
| Both, and a `TCP_USER_TIMEOUT` of 30 s. | No shard was rebuilt. |
| The first, and one poll of the services a minute. | 2 of 11 shards were rebuilt. |

These timeouts also bound the delay after a dead source or a healed partition, so none of the changes was kept. A fix must tell a slow link from
a silent source, for example by the bytes that arrive, and size the pages by the measured rate.

**Test.** `TestKnownBugN290RebuildMakesNoProgressOverAVerySlowLink` is expected to fail. It passes at 480 kbit/s.
