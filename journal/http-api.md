# HTTP API and dashboard

## Version conditions

A shard compares only the index of a version, and a replaced zone can repeat an index. The coordinator
therefore compares the catalog part under the State that its writes carry.

The first version ran every conditional update of several stripes as a transaction. A test of a stale
condition followed by a correct one failed with 412: the failed transaction had raised the version. Stale
writers would so make current ones fail. Two changes, not measured apart: a read refutes a stale condition
before anything is written, and a rejected conditional transaction cleans up before its response. Keeping the
old version after an abort would need a second version in every stored value. A transaction that fails for
another reason, or loses to a concurrent one, still raises versions.

Conditions are fields of an RRset, not `If-Match`, because one request names many stripes. The field differs
from the `version` of a read, so a client that sends back what it read sets no condition by accident.

## Whole-zone reads

lego's PowerDNS provider gets the whole zone before each change, which is an export and involves every
server. For a token limited to subtrees, the API reads only their stripes. An export of 800,003 records
(90 MB of JSON) took 2.8 s, and raised the gateway's peak RSS from 29 to 62 MiB.

## Update rate

HTTP/1.1 only: a connection has one request, so one limit bounds both. `benchmarks/api-updates.sh`, with 5
servers on 2 cores of a busy machine, 4 s runs, 512 in flight:

| Run | RFC 2136 per second | API per second | Ratio |
| --- | --- | --- | --- |
| 1 | 3,571 | 2,616 | 0.73 |
| 2 | 3,584 | 2,041 | 0.57 |
| 3 | 3,634 | 2,400 | 0.66 |

## Dashboard

- Browsers cannot add a header to a navigation, so the page takes the token as a Basic password. A browser
  repeats that for other sites' requests, so only the read-only routes of the page accept it.
- Percentiles of servers cannot be merged. The page shows the median and the slowest server.
- A progress bar for a rebuild was removed: the status omits finished shards, so the bar would restart with each.
- An alert on the share of parity decodes was dropped, since most reads of a healthy cluster under load
  use parity. The rule also requires a missing member.
