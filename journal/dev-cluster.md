# The development cluster

`stripedns dev` runs up to 1,000 servers on one machine, and tests and benchmarks depend on it. It uses
the provisioning code of `init`, so every test also tests a real deployment's files.

## Where the stored cluster is described

`cluster.json` means "ready", so a second run must remove it, yet needs its secrets and layout.

| Option | Result |
| --- | --- |
| Rename it to a pending file at start, and back when ready | Failed. The test harness deletes `cluster.json` before a restart, to wait for the new one, as any script would. `dev` then took the directory for new and stopped at the existing `authority.json`. |
| A second file, written once | `node add` and `key rotate admin` edit `cluster.json`, so the second run would lose their changes. |
| A permanent `dev.json`, replaced by `cluster.json` at start if that exists | Chosen: it covers both cases. |

If every data directory is empty, each server sees a stale disk and the shards would wait for
`shard recover`. Nothing can be lost then, so `dev` provisions a new cluster. With any data left it never
does: a partly emptied cluster rebuilds, or waits for the operator.

## Election timeout

With 600 servers on 4 cores and the default of 300 ms, the cluster was not healthy after 100 s: servers
waited for a core for longer than the timeout, and the profile was all Raft. With 3 s it was healthy in
37 s. `dev` now sets 20 ms for each server per core, which gives those 3 s and leaves the default in place
up to 15 servers per core. The constant rests on that one measurement.

## Children

Each child has `Pdeathsig`, so a killed `dev` leaves no server behind. The signal fires when the starting
*thread* ends, so each child's goroutine stays locked to its thread until it has reaped the child. That
costs one blocked thread per child, which `Cmd.Wait` would block anyway.

Ports are checked before anything is written, because they become part of the metadata. Tests reserve
ports below the ephemeral range with file locks: a port from `:0` can be taken by an outgoing connection
while its server is killed.

## Start times

Measured on 3 cores of a machine that other work kept busy, one run each.

| Servers | Zone | Ready |
| --- | --- | --- |
| 40 | 200,000 names | 8.6 s |
| 300 | 6 records | 18 s |
| 1,000 | 6 records | Healthy after about 80 s, of which provisioning took 7 s. The import then missed its deadline. |

A catalog change is a synced write on every replica. At 300 servers it cost 4.5 to 5.5 CPU-seconds, about
15 ms per server, so 1,000 servers need more than 3 cores to publish one in time.

[fleet-scale.md](fleet-scale.md) continues this on 26 to 32 cores.
