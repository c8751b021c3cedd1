# AF_XDP on the DNS port

## Problem

About half of a lookup's CPU time was the kernel's, for receiving the query and sending the response. A prototype on one queue, for IPv4 and with
fixed link addresses, raised the rate from 0.85 to 1.2 times Knot's. [lookup-cost.md](lookup-cost.md) has the product's figures.

## Library

`github.com/asavie/xdp` is the one Go package for these sockets that we found. The module proxy refused it, so it was not evaluated.
The rings are 4 memory mappings on `golang.org/x/sys/unix`. The program is loaded by `cilium/ebpf`, and routes come from `vishvananda/netlink`.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Copy mode | Zero-copy saves a copy of 100 bytes and the socket buffer of each response. The driver then takes every receive buffer of the queue from the process, so a paused process stops the queue. veth has no such mode, so it could not be tested either. | Copy mode |
| The route back | Swapping the link addresses is wrong behind a balancer with direct return, and loses a VLAN tag that the card has removed. `bpf_fib_lookup` needs forwarding to be on, and costs a lookup for each query. A cache by client misses for the long tail. | One check a second for each neighbor, and the kernel's socket for everything unverified |
| Arrival time | Admission needs the queueing delay, and a ring has no timestamps. `bpf_xdp_adjust_meta` is not supported by every driver. | The program overwrites the destination's link address with 48 bits of the monotonic clock. |
| Updates and NOTIFY | They are authorized by source address too, and operators guard them with firewalls and `rp_filter`. | They stay with the kernel. |
| Wildcard addresses | A redirection of every destination would answer queries that the machine only forwards. | The addresses that the machine has at the start. Loopback addresses are left out, because the kernel would not accept them from a link. |
| Checksums | A sender on the same host leaves only the pseudo-header's sum, which a veth pair never completes. | That sum is accepted too. Any other wrong checksum is counted and dropped. |

## VLANs, and an older kernel

The test machines' kernel has no VLAN devices, so the VLAN test ran once in an emulated machine with Debian's Linux 6.1. It found two faults.

| Fault | Cause | Fix |
| --- | --- | --- |
| The verifier rejected the program after a million instructions. | The loop that lower-cases a name ends at a size of at most 255. That verifier also follows the impossible branch beyond it, where the masked offset wraps around. | A constant bound. It now takes 17,841 instructions. |
| A client on a VLAN got no response. | The device had removed the tag, so one link address on two VLANs was one neighbor, with the route of either. | The local address is part of a neighbor's identity. |

## A flood

A temporary build of `bench attack --kernel-filter` attached the program to the XDP hook, accepted loopback addresses, and ran the receive interrupts in a real-time
thread on the server's one core. The responses went through the kernel. The flood had random names from the ordinary resolvers, and the machine was busy.

| System | Flood, queries a second | Existing names answered within 200 ms, % |
| --- | --- | --- |
| Knot DNS 3.2.6 | 60,000 | 98.4 / 99.6 / 99.2 |
| AF_XDP | 400,000 | 99.0 / 99.4 / 99.5 |
| AF_XDP | 550,000 | 97.1 / 96.2 / 97.4 |
| AF_XDP | 830,000 | 14 |

That is about 7 times Knot's rate, and the target was 20. A datagram from a socket reaches a veth device in a socket buffer, which the driver copies, so even
a bare drop takes 840 ns ([kernel-filter.md](kernel-filter.md)). With the program's 470 ns, one core ends below 800,000. A generator of frames without socket buffers
would be closer to a network card, but the test machines' kernel refuses `BPF_F_TEST_XDP_LIVE_FRAMES` runs with EPERM.

## Not tested

- No physical network card was available. All runs used veth pairs with 1 or 4 queues.
- `stripedns-enable-xdp` never ran under systemd.
