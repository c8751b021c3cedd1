# Zone cuts at the split points of a signed zone

Suspending a domain signs its hosts, which can split its stripe. Delegating it again was then refused, because the signatures to remove
lay in stripes that nothing lists. None of the options was timed.

| Option | Judgement |
| --- | --- |
| Leave the signatures below the cut | Transfers would hold signed glue, which RFC 4035, section 2.2, forbids. |
| Store the children's names in the counters | It is fast, but stored zones lack the names, so it needs a scan as well. |
| Scan the shards whose counters show children | It was chosen, because it works on all stored data. Its cost grows with the shard. |

The counters prove that the scan is complete, and the transaction locks them. Every signed update below a flagged split point takes a
shared lock on it, because its occlusion is no longer constant.
