# N625: a rule against DNSKEY queries stopped all validation without a confirmation

**Found by** a tester of the operator's tools.

**How it showed.** `rule add --type DNSKEY` reported 0.1% of the ordinary queries and exited with 0. After the TTL of the keys, Unbound failed every lookup.

**Cause.** The guard counted queries, and so missed the few on which all other answers depend.

**Fix.** `Rule.StopsValidation` holds for a rule that drops the type DNSKEY or DS at the apex of a signed zone, for all clients or for a network of /8 or wider.
It needs `--yes`, or `confirm` in the API, whatever the measured share. Truncation, a trial and narrower networks need none.

**Not changed.** `status` counts queries too, so it shows almost no failures under such a rule. Exempting the query over TCP was rejected, because a resolver does not retry over TCP after a timeout.

**Cost.** A script that adds such a rule needs `--yes`.

**Test.** `TestRulesThatStopValidationNeedConfirmation`.
