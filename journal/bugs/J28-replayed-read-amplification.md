# J28: a replayed peer read reflected 48 times its size at a third party

**Found by** the review of the journal. [Replayed reads](../replayed-reads.md) had left that factor.

**How it showed.** A sealed read that is forwarded from another address got up to 768 bytes for a request of about 21, and a first direct response of
a whole datagram.

**Cause.** An address without a valid source tag had to be served, because a requester behind NAT has none.

**Fix.** Such an address gets at most 16 bytes of data for each read, until a process of the cluster has completed a TLS handshake from it. A withheld
response makes a real requester fetch the value over TLS, which is that handshake. Requesters with a valid tag need none, so the objection to trusting
TLS addresses does not apply.

**What remains.** A replay is still answered, with responses of about its own size, and a relay may add two notices to each. An address of the cluster
itself can still be the target of the former factor.

**Cost.** Behind NAT, the first larger read from each server takes a TLS handshake. If the NAT gives TCP and UDP different addresses, every such read
uses TLS.

**Tests.** `TestReplayedReadIsNotAmplifiedUntilItsAddressHasConnected`.
