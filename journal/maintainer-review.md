# Maintainer review

**Problem.** The packages were written in parallel, so each solved its own plumbing and coined its own terms. Each mechanism was also
tested by its author, and mostly alone. Readers who had written none of the code therefore checked it against the specifications,
against the other mechanisms, and as a new maintainer would. A later [RFC review](rfc-review.md) repeated the first part with the
texts at hand, and covers the packages that this one skipped.

## Wrong answers, lost data and leaks

Each fix has a test that fails without it. Most faults lay where a new fast path met an older rule.

| Finding | How it showed | Change |
| --- | --- | --- |
| A write under an aborted lease lost its changes before its receipt was checked. A new update with the same bytes as a recent one got NOERROR and was not applied. | 14 of 20 attempts on a running cluster; 0 of 20 afterwards | The changes of a canceled write count for `WouldChange`. |
| The front end refused a version condition by a read, without looking for a receipt. A copy of an update with an SOA prerequisite got NXRRSET although the update was applied. | 30 of 30 updates that were sent 20 times, 4 ms apart; 0 of 30 afterwards | The shards decide for a signed message. |
| An update that the front end evaluates was conditional on values only. `if_version` therefore missed a change that was undone while the update waited for its signatures. | Unit test with a delayed signer | `operationAtVersion` |
| One flush could remove a member and postpone a later large entry, which was then applied on top of the emptied log. The server panicked. | 3 of about 5,000 simulator seeds | Retiring drops the postponed entries. |
| A secondary zone asked only the first primary that answered. A NOTIFY from another was lost (RFC 1996, section 3.11), and a stalled first primary froze the zone without a reported failure. `zone promote` trusted it too. | Two Knot primaries; still stale after 2 minutes | The others are asked for their serial. |
| A socket opened replies with its previous session for as long as the next one lasted. A removed server knows that key, and could forge the results of reads and writes after the rotation. The first release has this fault too. | Unit test | A reply under a retired secret is dropped. |
| A pause has no log entry, so a replayed copy was accepted at any time, and could keep a shard from accepting writes. | Simulator scenario | The leader checks its deadline. |
| A zone could be signed with one signer, and `node remove` could leave one. One lost disk then lost the KSK. | Reading | Both need three signers. |
| The name in an A6 record was signed in its original case (RFC 4034, section 6.2). | `delv` and `dnssec-verify` | It is folded. |
| Chain records kept the TTL of the first signing after the negative TTL changed (RFC 9077). | Unit test; checked afterwards with `nsupdate` and `dig` | Each takes it with its next signature. |
| A lock request without a mutation made the leader panic. Only a peer can send one. | `FuzzEvaluate`, after 10 s | It is refused as malformed. |
| A PROXY header with an undefined address family or transport was accepted. | Reading | Both are rejected. |

For a fallback primary, asking only when the first had nothing new was rejected: a NOTIFY for serial n+2 is then used up by a transfer
of n+1. Carrying the sender of the NOTIFY to the follower would not help the refresh timer. The chosen design costs one SOA query for
each fallback, and at most 1 s in 30 for one that is silent.

## Read without a finding

- **Sealed datagrams.** Both directions share a key, but the kind is authenticated, so a reflected request is no reply. The nonce is a keyed
  hash of the header, a counter and the payload. A reply names its server, so a request that is redirected to another member counts for
  that member only. Request IDs never repeat in a reader, and relays and combiners share only unsent reads, so no old response satisfies a
  new read. The parts of a value are joined only within one request ID and one version. Tags and MACs that come from the network are compared in constant time,
  except the filter tag, which is no secret.
- **Private keys.** A sealed key is bound to its zone and its public key. Backups hold sealed keys and not the secret.
- **Replication.** A withheld append carries the commit of its own term only. A leader acknowledges nothing that it has not applied, so
  postponed entries cannot expose an old state to an evaluation. A pause is proven by the entry that ends it. A restored witness whose
  restore is detected has forgotten no more than one whose restore is not.
- **Raft's contract.** `ready.go` departs from it on purpose: the local response to an append is delivered before the sync. Votes and
  `MsgAppResp`, the leader's own included, still wait for it, so nothing unsynced counts toward a commit.
- **Transactions.** Every path that releases a lease first has its abort acknowledged. A counter cannot reach zero under a shared lock.
- **Journal and serials.** A counter is modified in place only within one log entry, whose changes are kept or dropped as a whole. The early
  serial of a busy zone can add a serial without a change, but does not decide what a serial holds.
- **Parallel apply.** It stops at any entry that would write to the disk's batch, the pins or the purger, so it changes only its own replica.
- **Backups.** A range scan that stops inside a zone discards that zone's items. On a running cluster, a backup of 66 small, large and signed
  zones, with deleted ones between them, equaled their separate exports.
- **DNS.** TSIG, cookies, serial arithmetic, IXFR, the update rules, wildcards, DNAME and the proofs. A zone of corner cases, with about 280
  questions, validated in `delv` under each of the three kinds of chain, apart from A6 and the NSEC question below.

## Not fixed

| Finding | Why it stays |
| --- | --- |
| An observer who replays a read with a forged source directs about 50 times its size at a third party. | A requester behind NAT looks the same; see [replayed reads](replayed-reads.md), which removed the 16 KiB for each name. |
| A gateway can have any bytes signed, with the KSK too. | Every peer can write the catalog, so a rule by role would not hold. See [dnssec](dnssec.md#what-a-ksk-signs). |
| A question for NSEC at a CNAME in an NSEC3 zone gets the CNAME, which BIND's resolver rejects. | BIND and Knot answer NODATA, which Unbound rejects and RFC 5155 forbids; see the [RFC review](rfc-review.md). |
| Two wrong clocks that agree date the signatures if only one other member of the metadata group answers. | That takes four faulty servers of five. |
| A leader whose clock is ahead extends a write's deadline for its successor too. | The front end still gives up on time, so it needs a delayed datagram as well. |
| A restore that is detected late also retires the Raft IDs that the server has taken since its start. | It is safe, and prolongs one failure. The simulator counted it as a third failure, and now does not. |
| A copy of a message can be refused by a front end, without a receipt, while another copy is still on its way. | It needs a replaced zone or a changed permission between the two, and a revoked key cannot be verified. `docs/dns.md` states it. |

## Changed tests

Every existing test that changed with the leases, counters, pauses, standbys, combiners, deadlines and parallel applies was compared with
its earlier form. None had to be restored. Five changes narrow a check, each for a reason that holds:

- The flood tests set `max_flood_budget`, because the default now admits their steady rate. Two later tests cover the default.
- The history checker lets one version have two values if the answer may come from another stripe. Linearizability is still checked.
- The simulator waits one more pass of the scrub for convergence, but only for a corrupt record. The original timeout has since
  [returned](simulator.md#the-convergence-timeout).
- `TestRebuildKeepsConcurrentUpdates` resends an update after SERVFAIL, and no longer tolerates REFUSED. It does not bound the pause below 30 s.
- The simulated operator also confirms a server that waits for a restored one, which itself waits for a lost disk.

`TestAllSignersDown` failed once because it did not wait for a restarted server that is drained. It now does.

The changes for joint transactions, congestion windows, slow readers and tests on busy machines were compared in the same way.
`synctest` in the tests of lookups and of the signer's clock changed no assertion. These changes narrow a check:

- The full-disk test sends one more update after it frees the space. Without it, the first growing update of an idle shard got SERVFAIL in
  both of 2 runs, because the leader had old reports. All 14 later attempts succeeded, so the shard is not stuck.
- The import workload takes its usual rate from 10 s in place of 2 s, which lowers the goodput that it requires under overload.
- The new scenarios for contended names and for combined reads have less load than their first versions, and the latter loses only
  datagrams to servers. The history checker is the same.
- The tests of `readclient` set a loop's schedule, and no longer reach it by real load.
- The test of a flood that fills the socket is skipped where `net.core.rmem_max` is below 4 MiB, as it is by default.

Two faults were found in those changes, and fixed. A signed update took a permit of the congestion window before its turn at a key, and
other transactions took the two in the opposite order, which stalled both for 1 s in a test in virtual time. `bench attack --move` could
start a round after the end of the attack; that was found by reading.

## Narrow zones, renewals, joint updates and the grid

A later review covered these mechanisms, the sequencer's chunks, the last step of a rebuild and the election timers. Most findings came from
two assumptions that [narrow zones](narrow-zones.md) ended: that names are spread over all shards, and that an operator starts each rebuild.
Each fix has a test that fails without it.

| Finding | How it showed | Change |
| --- | --- | --- |
| A rebuild checked its original only before its freeze. It reverted an acknowledged import, and would revive a deleted zone. A zone that was signed elsewhere had no check at all. | Unit test | The proposal names the original. |
| An import and a rebuild both took the next serial, so a secondary could ignore the import. | Serial 2 for both | A rebuild yields to a staged import, and an import waits for a proposed change. |
| Ordinary traffic made all 10 shards of a narrow zone hot, so every query was suspect in an overload. | In the model, resolvers kept 1% to 5% of their answers beside a large flood, and over 99% afterwards | Such queries make no shard hot. |
| A busy relay without lookups of its own took a partition for a stall of all links, and did not report that it was cut off. | In the model, a gateway's p99 in the first second was 411 ms, and 0.09% of its lookups failed; 72 ms and none afterwards | Requests that arrive for 40 ms without a response end the hold. |
| A secondary zone whose widening failed began a full transfer after each NOTIFY. | 3 transfers in 3 refreshes | One attempt in 6 hours |
| Ten servers started the widening, although one could be alone in its domain and then hold both copies. | Unit test | Every domain needs two servers. |
| `status` gave 0.8% as the share of a narrow zone's failing answers when one of its shards was unavailable. | Unit test | It gives 10%. |

The first test for hot shards passed without the fix, because its flood of unknown names kept the zone below half of the sample. The model's random
mixes now all have seeds with a narrow zone. For the relay, ending the hold at the first request was rejected: after a real stall, requests can precede the responses.

These were read without a finding:

- **Narrow keys.** Tables, caches and filters hash the last 8 bytes, which do not change. Mirrors, counters and the kernel filter derive the shard from the key.
  A damaged zone cannot be scanned, so no automatic rebuild hides a loss. A zone that was signed elsewhere kept its serial and valid signatures in a rebuild.
- **Renewals.** A replacement is conditional on its RRset and its signatures. A copy that it skips stays due, and a rollover advances only after a scan.
- **The last step of a rebuild.** The journals are read after the freeze is published, and a commit without all its changes makes the step wait.
- **The sequencer.** Chunks depend only on the stored cursor. A reused head or apex is written conditionally.
- **Joint updates.** A rejection is committed with checks of the values behind it. Leaders of the previous release store the RCODE of each joined receipt.
- **The grid** adds no message, and any server may combine. **Election timers** and the **start of services** only delay a step by a bounded time.
- **The socket filter.** Sockets have one address family, and the largest program has under 3,500 of 4,096 instructions, plus 4 for each exempt prefix. A program that cannot be attached is removed.

| Not fixed | Why it stays |
| --- | --- |
| Below storage format 3, a rebuild can still revert a concurrent import. | The previous release does not know the condition. `docs/known-faults.md` lists it. |
| An automatic rebuild ends the history for `zone undo`, and removes an unsigned zone's ZONEMD record. | Every rebuild does. `docs/placement.md` now says so. |
| The set of names sizes a shard's filter as if all 120 were as large, so a narrow zone gets the minimum of 10 bits for each name from 4 M names on. | It decides no answer. |
| A server's first read of the agreed time can hold its signed updates for 15 s. | It needs three silent members of the metadata group. |

Two concurrent imports of one zone could also take the same serial. The proposal now names the zone that it replaces, and the later import fails.
Below format 3 the command makes both checks itself just before it proposes, which leaves a short window.

`deadcode -test` finds nothing. The 15 new pairs of the duplicate finder are imports, declarations and steps of tests.

## Structure

`deadcode -test` finds nothing, and no Go file has 600 lines. The duplicate finder reports 277 pairs since the first release. The 200
largest are import lists, declarations of the same shape, and steps of scenarios. A search for three identical statements found only
the definitions of commands, and one pair of scenarios.

| Finding | Change |
| --- | --- |
| Eight collectors, written in five ways | `metrics.Writer`: name, help and value on one line |
| Four copies of "find the address of a server, then call it", and six cancellable sleeps | `kvclient.Call` and `timeutil.Sleep` |
| Per-package test helpers for errors and polling | `require.NoError` and `testutil.WaitUntil` |
| The rate limiter's slip, which no configuration could set; an RPC's caller in its context | Removed |
| Metaphors, and second terms such as *metadata* and *holder* | Technical terms; *catalog* and *member* |
| Seven central packages with one or two lines of comment | Each explains its design |

These were kept:

- **`Node` in `config` and `devcluster`,** which mirrors the `nodes` of `cluster.json` and the `--nodes` flag. In `zone` and `dnssec` a
  node is a name in the DNS tree, and in `shard` it is Raft's term. The flag value `holders` is released.
- **Defaults in both `config` and the packages.** Sharing them would make the file format import the DNS server and Raft.
  `TestConfigDefaultsEqualPackageDefaults` keeps them equal.
- **Hand-written token buckets** on the lookup path. `rate.Limiter` takes a lock and has no reserve.
- **Two hedging loops** in `kvclient`. One waits for any server, the other for a quorum whose pages agree.
- **`testutil.WaitUntil` in place of `require.Eventually`,** which runs the condition in another goroutine, where it must not fail the test.

## What went wrong

- The mutation tests patch the source by text, so a rename compiles and still breaks them. Run `go test ./internal/testing/sim/scenario`
  after a change in `shard`, `quorumread`, `catalog` or `update`.
- The first tests for the lease and for the postponed entry passed without their fixes. In one, the simulated clock had expired the lease.
  In the other, no commit covered two entries until the followers were paused. Run each new test against the old code.
- The 400 seeds of the test suite did not reach the postponed entry, which one seed in about 1,700 does. Run several thousand new seeds after
  a change in `shard`.
