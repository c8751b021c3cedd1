# N662: after a crash during an update of the apex, an outage of one group failed the whole zone

**Found by** a tester of recorded histories.

**How it showed.** A gateway and the leader of the apex's shard crashed during an update. When the apex's group lost its quorum 30 s later, the DNSKEY query failed.

**Cause.** That of [N661](N661-locks-without-a-record.md). No lookup of a healthy cluster reads a mirror, so none met the locks.

**Fix, cost and test.** Those of N661.
