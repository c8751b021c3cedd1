# Reading a name and its flagged anchor at one instant

**Its sequence of reads is superseded by [stable-index](stable-index.md), and remains only as the fallback.**

## Problem

A wildcard, DNAME or cut at an anchor lies in another stripe than the names below it. Reading anchor,
name, anchor costs three sequential quorum reads for every lookup of a zone with a wildcard, and never
ends while the anchor is updated faster than that.

## Options

| Option | Reads | Result |
| --- | --- | --- |
| Both in parallel | 2 in 1 round | Wrong: it can combine an old wildcard with a later deletion of the name. |
| Anchor, name, anchor | 3 in 3 rounds | Correct. It retries whenever the anchor changes. |
| Name, anchor; an earlier lookup's read of the anchor counts as the first | 2 in 2 rounds | Chosen. With no usable earlier read it takes 3, or 4 if the name is absent. |

One rule gives all sequences. Each stripe is known to be constant from its first read to its last, and
two such intervals overlap if each one's first read precedes the other's last. A stripe that breaks the
rule is read again. Name, anchor, name satisfies it too, so only changes of both stripes cause retries.
The front end remembers a version for each anchor and no records, so nothing is answered from a cache.
`TestReadCounts` pins the read counts.

## What went wrong

An absent stripe has no version, so two reads that find nothing do not show that nothing was there in
between. The first version therefore never accepted them. That made a missing name under a flagged
split point without records fail with SERVFAIL, because both stripes are absent.

Accepting them gives a wrong answer: `TestEmptiedSplitPointIsNotMistakenForUnchanged` moves an address
between the name and the wildcard so that one always exists, and got NXDOMAIN. Comparing only the
anchor's versions has the same fault. The fix is in the stored format: an emptied split point keeps a
value without records, so an absent anchor has never been written.

## CNAME chains and sibling glue

At first the links of a CNAME chain were separate reads, on the guess that resolvers cache the links
separately anyway. That missed the RCODE. While one atomic update repointed an alias, added the new target
and deleted the old, 1,478 of 15,035 lookups got the old CNAME with NXDOMAIN, which resolvers cache.

The interval rule now covers every stripe that an answer uses, sibling glue too. The version history covers
every stripe but the name's own, so a target or a name server that was read before still costs 2 reads, and
otherwise 3.

Two absent stripes cannot be shown absent at one instant. That takes a wildcard CNAME whose target is absent.

| Option | Result |
| --- | --- |
| Accept two reads that find nothing | NXDOMAIN for a name that always resolves (`TestChainEndsBeforeSecondAbsentStripe`). |
| End the chain before the second absent stripe | Always one state. It fails the conformance cases in which the target matches the same wildcard again, since they expect the whole loop. |
| End it, unless the same wildcard matches again | Chosen; see below. |
| A version for absence, such as the shard's last deletion | Exact. It needs a new field in every read reply. Not built. |

### Why the whole loop is no wrong answer

The response for `a` is `a CNAME t`, `t CNAME t`, where both names are absent and match one wildcard. At first two reads that found no `t` were
taken for an interval, which proved nothing. Now each absence is one instant, and every stripe that exists is shown constant over both instants.
The response is therefore the concatenation of two linearizable answers, both within the lookup: the chain for `a` ended early, and the answer for
`t`. A resolver that gets the early end asks for `t`, and ends with the same records in its cache. Both RCODEs are NOERROR, so nothing is denied.
The only claim that is not made is that `a` and `t` were absent together, and no DNS client can use that.
