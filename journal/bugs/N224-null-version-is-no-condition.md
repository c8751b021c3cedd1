# N224: a `PATCH` with `"if_version": null` was unconditional

**Found by** a developer, from an untried lead of the independent checks.

**How it showed.** Such a request got 204 and overwrote the name. A script sends it if it takes `version` from a response without one, such as an error or the read of a whole zone.
A condition was also discarded if a later member of the same name replaced it or its `rrsets`, if it was inside a record, or if the query string spelled it `IfVersion`.
An empty string and a number already got 422, and a name in another letter case was already obeyed.

**Cause.** `encoding/json` decodes `null` as it does a missing member, and keeps the last of several members with one name. The check of N114 saw only a set of names.

**Fix.** The check reads each member with its value, and all of these get 400. The OpenAPI schema has never allowed `null`. `"if_absent": null` still means false, since no client computes that value from a response.

**Cost.** A client that sends `null` for every unset field must omit `if_version`. Requests without a condition are decoded as before.

**Tests.** `TestConditionIsNeverDiscarded`, and `TestConditionInAnotherLetterCaseApplies` for the forms that were correct.
