# N114: the API ignored parts of a request

**Found by** the independent check of clients and connectors, from three leads of earlier checks.

**Symptom.** A `PATCH` with an outdated `if_version` at its top level overwrote a later update. `POST /zones` added an RRset that was marked `DELETE`. A `GET` with a
semicolon in `rrset_name` returned the whole zone.

**Cause.** Unknown fields are ignored for the clients of PowerDNS, and only an element of `rrsets` was checked for conditions. A new zone's `changetype` was never read.
`URL.Query` silently drops a malformed parameter.

**Fix.** The first and the last get 400, and the second gets 422. Every route checks its query string, and a `PATCH` refuses a condition there too.

**Cost.** A `PATCH` with a condition is decoded once more.

**Tests.** `TestConditionOutsideAnRRsetIsRefused`, `TestNewZoneRefusesADeletion` and `TestMalformedQueryStringIsRefused`.
