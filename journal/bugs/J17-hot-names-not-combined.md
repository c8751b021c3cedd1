# J17: some hot names are not combined (partly fixed)

**Found by** the review of documented limits, by reading.

**How it showed.** In the model of 600 servers without configured domains, two hot names saturated their groups, and over 99% of their lookups failed.
On processes, a gateway of 20 servers combined none of 5,000 lookups a second for one name.

**Cause.** A gateway without `failure_domain` had no combiner, and a combiner passes on no value above 16 KiB.

**Fix.** Such a gateway uses the combiners of a domain that it has reached within 10 ms, and that still answers. Its other reads stay direct. An arbitrary domain would
add a wide-area round trip. A policy can now lose its grid while a group is hot, which made the reader panic. A fleet that shrank below 20 servers could cause that too.

**What remains.** A gateway that is 10 ms or more from every server still reads directly. So does every front end for a value above 16 KiB. A higher limit would
send bursts without flow control, and combining over TLS needs a relay that holds an RPC open for its own read. That was not built.

**Cost.** Two further local hops for the hot names of such a gateway.

**Tests.** `TestHotNamesHaveBoundedLoadWithoutConfiguredDomains`, `TestGatewayWithoutDomainUsesOnlyCombinersAtItsSite` and `TestHotKeyIsReadAfterThePolicyHasLostItsGrid`
fail without the fix. `TestKnownBugJ17LargeValueIsNotCombined` fails, with the build tag `knownbugs`.
