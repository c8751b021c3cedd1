# B6: responses to one network had no total limit

**Found by** the independent review of the release.

**How it showed.** Queries for 50 names all got full responses, at 11 times their size. So did the copies of one signed query.

**Cause.** Only identical responses were limited. A signature counted as proof of an address, and so did the TCP connection of a proxy that forwards
UDP clients.

**Fix.** A network that has not proved its address has one budget of bytes for full responses, and one for those with TC. Only a cookie or a
connection of the client itself is a proof. The total limit does not apply between two private addresses.

**Cost.** A further token bucket for each such response. A busy resolver without cookies has to retry over TCP.

**Tests.** `TestResponsesToAnUnprovenNetworkAreBounded`, `TestRepeatedSignedQueryIsLimited` and `TestUDPClientThatAProxyForwardsOverTCPIsLimited`.
Each fails without its rule.
