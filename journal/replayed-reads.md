# Replayed reads

**Problem.** A sealed datagram does not cover its source address, and reads are not deduplicated. An observer could therefore replay a
relayed read from the address of a third party. A request of about 21 bytes then sent up to 16 KiB there, a factor of about 780. A direct
read was already limited to a factor of 48. Both factors are calculated from the constants. A test that forwards a sealed request from
a second loopback address received the whole value.

| Option | Result |
| --- | --- |
| Bind a session to the first address that uses it | Rejected. A replay to a server that has not met the session yet would lock its owner out there. |
| Remember recent nonces | Rejected. The observer cycles through more datagrams than the table holds. |
| A challenge to the source address, as in QUIC | Rejected. It adds a round trip at each of 600 servers, and an observer beside the server sees the challenge. |
| Trust the addresses that have made a TLS connection | Rejected. A gateway never connects to most combiners, and handshakes would move into the lookups. |
| Drop a request unless it states its own source address | Rejected. It breaks gateways and commands behind NAT, and the first release. |
| **State the address, and limit the responses to any other** | Chosen. |

Only the chosen option was built. The statement is a 48-bit keyed hash inside the session ID, which the first release treats as random, so
the wire format is unchanged. The ID keeps 80 random bits. A server derives the hash once for each session, and then compares one
address for each datagram.

An unverified address gets at most 768 bytes for each relayed read, which is the bound of a direct read. A larger value makes the
requester read from the members. That is the cost for a gateway behind NAT, and for one whose routes use several source addresses.
That left the factor of 48, which [a later change](bugs/J28-replayed-read-amplification.md) removed for third parties.
