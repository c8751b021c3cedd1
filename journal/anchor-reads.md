# Reading a name and its flagged anchor at one instant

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

## Not covered

The links of a CNAME chain are separate reads. A snapshot of the chain would cost a third read for each
alias and could starve on a busy name, and resolvers cache the links separately anyway.
