# N31: `EXTEND` of a CNAME record deleted the existing one

**Found by** the independent check of clients.

**Symptom.** The second `EXTEND` with another target got 204, and the first record was gone.

**Cause.** The API shared the rule of RFC 2136 by which an added CNAME or DNAME record replaces the stored one.

**Fix.** In the API and the `record` commands that is a conflict. `REPLACE` and `PRUNE` have deleted the old record by then, so they still work.

**Cost.** None.

**Test.** `TestExtendKeepsAnExistingAlias`.
