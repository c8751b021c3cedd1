# Sending UDP responses as segments

## Problem

Five saturated servers answered 0.65 to 0.69 times Knot's lookups per CPU-second over UDP, but 2.1 to
2.4 times over pipelined TCP. So a lookup without its datagrams cost about 5 us, and UDP cost another
8 us. In `perf`, `sendmmsg` was 46% of all CPU time and `recvmmsg` 9%. Parsing, routing and building
the answer were about 10% together. Knot pays the same per datagram, so no change in Go code could
reach 1.0.

## Options

| Option | Result |
| --- | --- |
| `UDP_SEGMENT` in the order of completion | Not measured alone. It joins only consecutive datagrams of one size and destination, and a batch mixes clients and about 30 sizes. |
| Sort each batch by client and descending size, then `UDP_SEGMENT` | Chosen. The last segment may be shorter, so even distinct sizes travel in pairs. |
| Pad responses to equal sizes | Not built. Padding needs the client's consent and amplifies reflection. |
| Set DF to skip the IP identifier | Not built. `__ip_select_ident` is 0.8%, and DF loses responses on paths with a small MTU. |

## Measurements

Lookups per CPU-second, summed over 5 servers on 2 cores, against Knot 3.2.6 on the same cores.
`stripedns bench run --outstanding 1024`, 200,000 names, Zipf 1.0, alternating runs of 2 s. Other
work shared the machine, so compare within a row.

| Workload | With segmentation | Without | Knot |
| --- | --- | --- | --- |
| Default mix | 97 k, 92 k, 98 k | 69 k, 74 k, 71 k | 112 k, 107 k, 98 k |
| Random subdomains | 113 k, 119 k, 112 k | 77 k, 73 k, 74 k | 107 k, 93 k, 94 k |
| Every referral has sibling glue | 60 k, 55 k, 56 k | | 84 k, 93 k, 104 k |
| Stripes of 200 records | 74 k, 67 k, 77 k | | 95 k, 103 k, 110 k |
| Pipelined TCP (an earlier series) | | 214 k, 176 k, 168 k | 88 k, 82 k, 78 k |

Stripes of 200 records first gave 0.31 to 0.37 times Knot, without segmentation: 35% of the time was a
scan of the whole stripe, which now stops at the name.

## Limits of the gain

The gain needs several responses for one client socket in one batch. Load generators, load balancers
and the Go client produce that. **A resolver that chooses a new port for each query gains nothing**,
so the column "Without" applies to it, and it pays about 70 ns for the sort (`BenchmarkResponseOrder`).
All figures are from loopback, where the sender also pays for delivery.
