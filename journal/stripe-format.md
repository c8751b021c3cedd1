# Stripe format and the answer algorithm

## Problem

The RAM target is 300 bytes a name over five servers, and each server holds a third of the value, so a
value byte costs 1.67 bytes. The value is also parsed on every lookup, and export must be able to name
it, because the key is a hash.

## Format

Sizes for a 12-letter label with `ns1.provider12.example.` and `ns2.provider12.example.`. Only the last
row was built (`TestRegistryStripeSizes`); the others are computed.

| Option | Delegation | A + AAAA | Note |
| --- | --- | --- | --- |
| Wire records after the label, ready to copy | 69 | 59 | Compression pointers depend on the length of the query name, so they need patching anyway. |
| RRsets with plain type, TTL and length | 71 | 51 | |
| One head byte for common types and TTLs, suffix tokens in names | **46** | **39** | Chosen: about 40 bytes a name less over the cluster. |

Owners are not indexed. A lookup scans the stripe, which it has just decoded and checksummed in full, so
an index would save a constant factor on large stripes and cost bytes on all.

Owner names are lower-cased; names in record data keep their case (DNS-SD puts text there) and compare
folded.

## Restart instead of resume

An answer may need further stripes (CNAME targets, glue, flagged anchors). A resumable state machine
would keep a half-written message and a compression table for each waiting lookup. `Answerer` runs
again from the start with more stripes: one scratch area for each goroutine, no state for each lookup,
and quadratic work in a chain of at most 16. All 1,500 recorded cases passed on the first run, with no
split points and with every inner name a split point.

## Speed

`BenchmarkAnswer`, in ns. The machine was heavily shared and single runs varied by 1.5x, so each figure is
the minimum of 15 short runs, alternated between the builds.

| Step | A | Referral, 2 NS | NXDOMAIN | 200-name stripe: hit; miss |
| --- | --- | --- | --- | --- |
| First version | 178 | 257 | 159 | |
| No glue pass without an in-zone server; question suffixes matched in one comparison | 178 | 204 | 103 | 5,305; 5,737 |
| Scan stops after the name and is not repeated; short RRset heads decoded inline | 185 | 203 | 103 | 1,014; 3,165 |

The NXDOMAIN gain of the second row is larger than its changes explain and may be noise. A miss still
scans the whole stripe, because a later, longer owner can make the name an empty non-terminal.

## SOA updates

The served serial advances each second. Comparing a new SOA with it, as RFC 2136 says, would silently
ignore the usual "read the serial, add one" whenever a second passes in between. The comparison is with
the stored serial, and the result is raised above the served one.

The same counter runs far ahead of a date serial (2.6 million a month), so importing next month's file
with `--replace` would have lowered the served serial and stopped every secondary. A replacement now
back-dates `StoredAt` until the served serial continues above the old one.

## An emptied split point keeps a value

A lookup that depends on an anchor reads anchor, name, anchor and compares the versions. An absent value
has version 0, so absent, written, absent looked unchanged. The first version deleted empty anchors.
