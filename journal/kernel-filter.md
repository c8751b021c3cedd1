# Where to drop a flood

## Roofline

`experiments/droppath/measure.sh`: datagrams of 63 bytes cross a veth pair, one at a time, and are steered to one core of an otherwise
idle machine. Each method discards all of them without looking. One run each.

| Point of the drop | ns per datagram | Offered per second | Note |
| --- | --- | --- | --- |
| `recvmmsg`, 256 at once | 3,900 | 350,000 | At 800,000 the process received 9,000 a second: the kernel's work starves it. |
| AF_XDP, copy mode | 1,800; 1,900 | 350,000; 800,000 | A veth pair has no zero-copy mode. |
| Classic socket filter | 1,200 | 800,000 | Needs no privilege. |
| XDP, generic | 890 | 1,500,000 | It copies each packet, to get headroom. |
| XDP in the veth driver, threaded | 840 | 1,500,000 | The same copy. |
| Traffic control (tcx) | 530 | 1,500,000 | |

The first row was measured while the senders' sockets were in Go's network poller, so the receiving core also woke them. That was a
tenth of its time, and is fixed. The other rows pay it too.

An earlier figure of 1.3 us for reading and dropping a query left out the kernel's receive work, which ran on the sender's core. My
plan was that the process alone would come near 800,000 a second. The table shows that it cannot pass about 250,000.

## Options

| Option | Verdict |
| --- | --- |
| Classic socket filter | Not built. It has no maps and 4,096 instructions, so it cannot hold the names. A list of networks would help only against forged addresses, and the limit that counts is the lowest over all floods. |
| AF_XDP | Not used for floods, only [for lookups](af-xdp.md). It costs more than three times the traffic control hook, needs the same privileges, and the server would have to build its own Ethernet and IP headers. |
| XDP | Used only with AF_XDP. In a real driver it would beat every row above, because no socket buffer is allocated. That cannot be measured here, and on a veth pair it is slower. The program would need only other helpers for loading bytes. |
| Traffic control | Chosen. It is the fastest that was measured, works on any Ethernet interface, and coexists with other programs. |
| Attach it when a flood starts | Not built. A flood that needs the filter starves the process that would attach it. |
| Always attached, and sampling the suspects | Chosen. There is no state to enter or leave. |

The program computes the stripe's key with SipHash, as the process does, and reads the Bloom filters from shared memory. It takes 380 ns
(`BenchmarkProgram`), and about 470 ns with cold caches. At 600,000 a second it is 28% of the core, the rest of the kernel's receive
work 44%, and sending the responses 20%.

## What went wrong

- The process saw only a sample, so its name budget took 2 s to run out, and it refreshed the names slowly until then. 3% to 7% of the
  queries for new names were lost. The program now says when it drops a name.
- On 120 machines the filter gained nothing. The flood came over loopback in packets of 44 segments, and each took one token.
- Suspending the budget only while queries wait saved nothing, because the saved tokens were spent afterwards. Holding the suspension for
  2 s then had a stable wrong state, found by reading: its own refusals kept the budget exhausted. A suspended query now takes its token.

## The first result

The goals were 4 times Knot's rate without privileges and 8 times with them, for each kind of flood. Knot keeps 99% to about 60,000 a
second. The default does so to between 120,000 and 160,000, which is 2 to 2.7 times; the limit is `recvmmsg` and the IP stack. The
filter kept 100% in three of six runs at 500,000 and 600,000, which is 8 to 10 times, and 75% to 95% in the others. One run
of the mixed flood at 500,000 gave 66%. The same rate could give 100% or 75% in consecutive runs.

On 120 machines of 3 cores, under about 300,000 a second, one worker answered 96.0% of all queries in time, two workers 99.02%, and the
filter 99.39%.

## Why the same rate gave 100% or 75%

No counter showed a drop in the backlog or at the socket. The process was short of CPU time. At 580,000 a second `perf` gave the core's time as:

| Work | Share |
| --- | --- |
| Entering and leaving 10,000 interrupts a second, which a nested virtual machine makes expensive | 18% |
| The kernel's receive path and freeing the packet | 34% |
| The program and its helpers | 37% |
| The process | 11% |

Software interrupts preempt the process, so it gets only the remainder, and it needs about 11%. A change of 5% in the cost of a packet
therefore halves its time. That cost is mostly cache misses on lines that the sender's core has written, and the host moves the virtual
processors: the latency between the same two measured 77 to 309 ns within 5 s. It was no regression. The runs were at the edge, and the edge moves.

The fix is to move the edge away. All changes were measured together, in three alternating runs:

| Random names a second | 500,000 | 580,000 to 590,000 | 630,000 to 660,000 |
| --- | --- | --- | --- |
| Before, % in time | 100 / 100 / 86.8 | 82.0 / 80.6 / 76.3 | 39.8 / 32.1 / 54.8 |
| After | 100 / 100 / 100 | 100 / 100 / 100 | 100 / 100 / 100 |

The parts are known only from two profiles on a busy machine:

| Change | Share of the core, before and after |
| --- | --- |
| One copy of the packet instead of three | `skb_copy_bits`, `bpf_skb_load_bytes` and `memcpy`: 10.6% and 8.2% |
| The coarse clock, which does not wait for outstanding loads | The clock: 2.1% and 0.5%. The program itself: 19.2% and 15.1%. |
| An eighth of the sample while a budget is suspended | Reading and handling the DNS socket: 2.2% and 1.4% |
| A forged source is dropped before its name is hashed | Not profiled. It applies only while the sources' bucket is empty. |

Half of the program's own time is now one cache miss in the Bloom filter. The packets evict even a filter of 300 KB from the second-level cache.

## Without privileges

At 240,000 a second, `perf` gave 51% of the core to the IP stack and its interrupts (72% while the host was busy), and about 1.1 us for each
datagram to `recvmmsg`, which is another 26%. The ordinary queries and the server's other work need about 15%. That leaves no room for a test
in the process, so only a drop in the socket filter can reach 4 times Knot's rate.

| Option | Verdict |
| --- | --- |
| Screen a batch in two passes, before any lookup is prepared | Built. It cut the process's own share of a dropped query from about 0.6 to 0.4 us, by `perf`. |
| Suspend the name budget when the socket is half full | Built. At 150,000 a second the start of the flood cost 1.8% and 2.8% of a run's queries, and now costs none. |
| `io_uring` with a multishot `recvmsg` | Not built. Draining 4,096 datagrams took at best 860 to 1,010 ns each, against 720 to 830 for `recvmmsg`. |
| Batches of 1,024 instead of 256 while screening | Not built. At 240,000 a second on a busy machine they gave 92 / 87 / 100 / 96% against 98 / 99 / 89 / 85%. |
| No timestamps | Not built. It saves about 100 ns, but the age of a request decides when it is dropped, and an update's deadline. |
| `UDP_GRO` | Not built. It joins only the datagrams of one source port, and resolvers use a new port for each query. |
| The names in a classic filter | Not possible. A constant takes about three instructions with its search, so a program holds about 40,000 bits. A Bloom filter needs 200,000 bits to stop a third of the flood at 200,000 names. |
| A slice of the names in each of many `SO_REUSEPORT` sockets | Not built. It needs about 2,000 sockets at 40 million names, a new program for each added name, and SipHash twice in 32-bit arithmetic, which I estimate to cost what the drop saves. |
| A filter on the length or letters of a name | Not built. It would stop the benchmark's flood, whose labels are longer than every existing one, but no flood against a real registry. |
| The known networks in a classic filter | Not built. 40,000 bits pass 5% of the forged addresses with the benchmark's 2,048 resolvers, but 70% with 50,000 networks. It does nothing against random names. |
| A second socket for doubtful datagrams | Not built. The selector is a classic program too, so it cannot tell which are doubtful. |

My first guess for the losses at 160,000 was the cost of a datagram. The timeline showed them all in the first 1.5 s of the flood: the
name budget's burst of 6,000 lookups took longer than the socket buffer lasts.

## Two traps in the measurement

Knot answered 41% at 50,000 a second whenever other runs shared the machine. It binds its worker N to core N, whatever affinity it
inherits, so it ran on the core of another run's flooded server. The benchmarks now move its threads back.

A flood of invalid requests beat the kernel filter, with 28% to 39% answered at 800,000 a second. A quarter of it had the opcode UPDATE
and an additional record, and so might have been signed. Such messages now pass freely only from a network that has sent a valid signature.

## One worker or two

On machines of 3 cores, one worker had the lower p99 and two coped with a flood. Queries went to the second worker for 2 s whenever one batch had
waited 20 ms, which on those machines is probably always. Both workers then ran half-size batches, and the second woke the second read loop
of every peer. Now only the rate, or a backlog of 50 ms, spreads the queries.
