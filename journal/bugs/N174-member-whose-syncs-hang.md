# N174: a member whose syncs hang was never replaced

**Found by** the independent check of the core. The syncs of three members of a group hung, 16 s apart. The group's updates and all serials
stopped, and `status` reported a healthy cluster.

**Cause.** Syncs run outside the storage loop, so such a server still answers pings and heartbeats, and applies what the others commit.
Neither the failure detector nor the count of current members looked at its disk.

**Fix.** While a sync has run for 8 s, the server answers no ping of its partners and sends no report to its leaders. They then evacuate it
like any failed server, and count it as not current. It still answers lookups.

In the first version, servers on one stalled disk evacuated each other when it recovered. A server in that state therefore suspects no silent partner.
It also makes no offer for 4 s after its recovery, or the first of a domain would take the shards of the others
(`TestFirstServerOfAStalledDomainToRecoverTakesNoShard`).

**Cost.** A disk that takes over 10 s for one sync causes an evacuation.

**Tests.** `TestMembersWhoseSyncsHangAreEvacuated`, `TestMemberWhoseSyncsHangIsNotCurrent`, `TestSlowSyncsEvictNobody` and
`TestStallOfEveryDiskPausesWritesOnlyWhileItLasts`.
