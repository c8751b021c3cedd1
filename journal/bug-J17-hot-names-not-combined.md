# J17: some hot names are not combined (open)

**Found by** the review of documented limits, by reading.

**How it showed.** It was not reproduced on processes. The model shows that hot names saturate their group on 600 servers without combiners.

**Cause.** A gateway without `failure_domain` has no combiner, and a combiner passes on no value above 16 KiB.

**What remains.** Both. An arbitrary domain for such a gateway would add a wide-area round trip to its hot names, so it would have to measure the
nearest. Large values would need combining over TLS. Neither was built.

**Tests.** The two `TestKnownBugJ17` tests of `internal/kv/readclient` fail, with the build tag `knownbugs`.
