# K14: a gateway held the TSIG keys for the primaries of secondary zones

**Found by** the review of the gateway's role.

**How it showed.** The secret was in the catalog, of which each gateway has a copy. Such a key often allows more at the primary than the transfer of one zone.

**Cause.** Format 3 withheld only the cluster's own keys.

**Fix.** From format 5 on, `zone import --follow` stores the secret at the servers as it does a withheld key, and the catalog has its hash. The refresher, `zone promote` and the verification of
NOTIFY fetch it there. A cluster that trusts its gateways keeps the secret in the catalog.

**Open.** A key from before the upgrade stays in the catalog until the zone is imported again, as an own key from before format 3 does until its rotation. Moving those would protect nothing,
because the gateways have already stored them. Only a new secret helps.

**Cost.** A gateway answers BADKEY to a NOTIFY that is signed with such a key. The documents already ask for NOTIFY to servers of the core. A backup has only the hash; `restore` never used the secret.

**Test.** `TestGatewaysLackTheKeyOfAPrimary`.
