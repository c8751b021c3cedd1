# J33: the serial wrapped to 0, and a signature validity below the TTL passed silently

**Found by** the comparison with other servers.

**How it showed.** An update after serial 4294967295 gave serial 0, which RFC 2136 excludes. `zone sign --signature-validity 24h` for a TTL of two days said nothing.

**Cause.** The increment did not skip 0, and nothing compared the validity with the TTLs.

**Fix.** The work on format 3 had fixed both, and the recorded cases confirm it on real processes: the serial becomes 1, and the command warns, which is one
of the two results that the case accepts. It does not refuse, since validating resolvers cap a TTL at the signature's expiry (RFC 4035, section 5.3.3).

**Cost.** None.

**Tests.** `TestSerialSkipsZero`. No test covers the warning.
