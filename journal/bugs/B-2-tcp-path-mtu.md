# B-2 and B-6: TCP stalled on a path with a smaller MTU

**How it showed.** Between sites whose links carry 1,400 bytes and send no ICMP, large updates and imports timed out. Over an IPv6 path of
1,280 bytes, so did a TCP response of 2 kB. [J21](J21-path-mtu-without-icmp.md) had fixed only the peer datagrams.

**Cause.** The kernel sizes segments by the local route, and learns of a smaller path only through ICMP.

**Fix.** `tcp.NewDialer` and `tcp.Listen` set `TCP_MAXSEG` to 1,220 bytes. The handshake announces that size, so one end protects both directions,
also against a client or an earlier release. The linter refuses any other way to open a connection.

**Not chosen.** `net.ipv4.tcp_mtu_probing` is a setting of the machine, and starts only after retransmission timeouts that exceed the 700 ms after which a
Raft connection is replaced. The peers' probes could choose a larger size, but a connection precedes them and cannot change its size.

**Cost.** At an MTU of 1,500, a bulk transfer takes 20% more segments, and seven times as many at 9,000. On the loopback device, whose MTU is 65,536, writes of 16 KiB fell from
2.2 to between 0.8 and 0.9 GB/s in three runs on busy cores. A loopback address therefore keeps its size.

**Tests.** `TestSegmentsOfBothEndsFitTheSmallestMTU`, and the `forbidigo` rule of the linter.
