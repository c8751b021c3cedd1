# Peer transport

Measured on 4 vCPUs of a shared, busy 32-vCPU guest, over loopback. Compare within a table only.

## Datagram keys without a handshake

**Problem.** Every front end reads from every server. A TLS handshake and a connection per pair is a
million of each at 1,000 servers, and would sit on the first lookup to each server.

**Chosen.** One cluster secret, and a key derived from it and a random session ID per socket. A cache
miss costs 2.1 us (`BenchmarkDeriveSession`), so the cache can be bounded with random eviction. One
key serves both directions, with nonces that start at random, so a requester holds one cipher for
all servers. An echo allocates nothing.

**Cost.** Peers are not distinguished on datagrams, and there is no forward secrecy. A removed server
can read the next secret from the metadata until its own is retired.

**Dropped.** A keyed check of the session ID before derivation: whoever can pass the constant tag is
on the path, and can replay whole valid datagrams, which cost more than a derivation. Rotation on local
timers was written and replaced by steps recorded in the metadata, which survive a restart.

**Checked.** A rotation under 300 lookups/s and 5 updates/s, with one server killed and one gateway
paused throughout: 0 of 78,600 lookups failed. The gateway's first lookup afterwards took 4 ms, with
the stale-secret notice and the fetch; the server came back healthy.

## Junk on the peer port

`BenchmarkEchoUnderJunk`: three goroutines flood one socket with 100-byte datagrams, and a fourth does
echoes with a 20 ms timeout. Three runs each.

| Tag checked in | Junk, M/s | Echoes lost or late | p99 of the answered |
| --- | --- | --- | --- |
| The process | 1.8 to 1.9 | 19 to 30% | 23 ms |
| A classic BPF socket filter | 3.0 to 3.1 | 0 | 42 to 74 us |

The first row overstates the loss in the socket buffer: the busy receiver takes the fourth core, so
the client also waits for the Go scheduler. On loopback the sender pays for the filter; behind a real
NIC the server's softirq does. That is not measured.

On a cluster of 5 at 5,000 lookups/s, 1.28 M junk datagrams/s over all peer ports lost no lookup
(p99 11.8 ms; 14.3 ms without junk, so within the noise). 8,100 junk TCP connections/s on two servers
lost none either (p99 22.5 ms, with the generator on the same cores), and the server held 559 descriptors.

## Raw system calls on TLS connections

The runtime's monitor thread was 14% of the profile at light load, and ordinary system calls wake it.

| | net.TCPConn | Raw |
| --- | --- | --- |
| CPU-s, 5 servers, 1,000 updates in 5 s | 8.3, 8.7, 9.0 | 8.1, 8.4, 8.4 |
| Idle, % of a core, 30 servers | 0.44, 0.60 | 0.49, 0.50 |

A small gain under updates, where fdatasync wakes the monitor anyway. The guess that it would cut the
idle cost was wrong: the profile showed a 100 ms ticker in Pebble. Without that ticker a server in a
fleet of 600 idled at 0.11% of a core.

## Reconnecting after a partition

TCP's back-off doubles, so a connection that survives a long partition can stay silent for as long
again. `TCP_USER_TIMEOUT` of 2 s and a connect timeout of 1.5 s replace it instead. All peer ports were
dropped with nftables, once for each length; there is no run without the timeouts.

| Partition, s | First update after the heal, ms | Healthy, ms |
| --- | --- | --- |
| 1.6 | 1,037 | 1,093 |
| 3.1 | 354 | 783 |
| 7 | 335 | 961 |
| 14 | 686 | 906 |

## Refreshing routes in an overloaded fleet

**Problem.** 600 idle servers hold 4,800 connections, 16 for each. An import on 4 cores starved them,
reads of the metadata timed out, and the count rose to 13,600. Each process hedged a fetch over 12
random servers, starting after 20 ms, and chose new ones on every retry; it also called the silent members.

**Chosen.** Hedge after 250 ms outside commands, keep the same few servers for a minute, never connect
to a silent member, and ignore up to 2 members that are not serving. The changes were measured together.

| | Connections after the import | The import's publication to 1,200 shards |
| --- | --- | --- |
| Before, 2 runs | 13,580; 13,611 | Timed out; succeeded |
| After, 1 run | 7,068 | Timed out on 48 shards |

Added connections fell by three quarters. The runs do not show that the publication gains: with 150
servers on a core it is near its timeout either way.

## The MTU of loopback

`TestEveryKindOfAnswerTakesOneRoundTrip` sometimes failed half of its lookups on busy cores. I first blamed CPU starvation, and gave the test a session of its own.
With 3 to 8 busy loops on 2 cores, it then failed 5 of 5 runs. Counters showed a stable state of 30,000 retransmissions a second, without a drop in any socket or device that I watched.

The transport assumed jumbo datagrams for every loopback address, but the test's loopback interface has an MTU of 1,500. After a stall, a batch of requests exceeded that and was
fragmented. The emulated network delays only first fragments, so I infer that reassembly failed. The retransmissions made the next batch as large again.
The transport now asks for the route's MTU on loopback too, and 3 of 3 such runs pass.
