# N125: the Go client's compare-and-swap had no condition for an absent name

**Found by** the independent check of clients and connectors, from a lead of the earlier check of clients.

**Symptom.** Two programs followed the documented example for a name that did not exist. Both updates succeeded, and the second replaced the first.

**Cause.** `RequireRecords` with an empty answer adds no prerequisite.

**Fix.** `Update` refuses such an update, and names `RequireNoRRset`. The client cannot add that prerequisite itself, because it does not know the name or the type.

**Cost.** A program that passes an empty answer now gets an error.

**Test.** `TestUpdatesThatWouldBeIgnoredAreRefused`.
