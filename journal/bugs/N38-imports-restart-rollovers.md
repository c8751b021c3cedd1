# N38: no rollover finished in a zone that was imported periodically

**Found by** the independent check of transfers and DNSSEC.

**How it showed.** With an import more often than the DNSKEY TTL plus the propagation delay, a new ZSK never signed and no CDS record appeared.

**Cause.** Each wait of a rollover counts from the time at which the records first matched the keys, and every import cleared that time.

**Fix.** An import, rebuild or restore that keeps the keys of the served zone keeps those times. Its records match the same keys, so resolvers
and secondaries have seen no interruption. Other keys, such as those of a backup, still start their waits again.

**Cost.** None. Such an import is followed by one scan, as before.

**Test.** `TestImportDoesNotRestartTheWaitOfARollover`.
