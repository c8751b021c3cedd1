# Delegations with many hosts

**Problem.** A delegation stayed one stripe up to 240 KiB, on the guess that every lookup below it needs the NS records anyway. But most reads of
a provider's stripe are for the sibling glue of its customers, and need one host. With 4,000 hosts a lookup cost over 500 µs, and up to 13% of
the referrals lacked their glue, because the read was late.

| Option | Judgement |
| --- | --- |
| Read a byte range of the stripe | The checksum covers the whole value, and the range is unknown before the first read. Not built. |
| Copy the glue into each customer's stripe | A change of one host would rewrite millions of delegations. Not built. |
| Cache large stripes, and read only their versions | It needs a new kind of read, and each miss still costs the whole stripe. Not built. |
| Split the delegation like any other subtree | Chosen. Cuts at split points already worked. |

A customer's referral then reads only its hosts, since glue needs no flagged anchor. The provider's own referral reads the split point, the
queried name and its glue in one round. The glue of a delegation's own name servers does not count toward a split, because it would only add reads.
performance.md (`docs/performance.md` at commit 7c2b969d) has the figures. Updates of the hosts of one provider in a signed zone kept their rate: 706 against 719 a second
for 16 clients, in one run.

**What was missed at first.** `www.provider` has no stripe after the split, so the defence against floods took it for a nonexistent name. Below a flagged
split point, an absent name is now judged by whether its labels are random, as it was below the unsplit delegation.
