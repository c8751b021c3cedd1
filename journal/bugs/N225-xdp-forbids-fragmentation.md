# N225: AF_XDP responses could not pass a path with a smaller MTU

**Found by** the independent check of the clients and connectors. A client behind a link with an MTU below the size of the response got neither the response nor TC. Without `xdp_interfaces` it got the response.

**Cause.** The AF_XDP path set the IPv4 flag "don't fragment", and nothing handles the resulting ICMP message. The sockets clear the flag.

**Fix.** The flag is clear on both paths. A datagram that may be fragmented needs an identification (RFC 6864, section 4.3), and it is random, so that fragments are hard to forge.

**Cost.** One random number for each IPv4 response.

**Test.** `TestRoutersMayFragmentAnIPv4Response`.
