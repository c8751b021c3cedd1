# N154: a cut-off front end keeps an old list of the zone's name servers

**Found by** the independent check of the fix of N140. **It is open.**

**Symptom.** A gateway could not reach three members of the apex's group, which kept its quorum. 10 s after a name server was added through a server, a registrar's
token changed that server's address at the gateway.

**Cause.** A list stays in use while every read of the apex fails, on the assumption that the apex cannot change meanwhile. That is false in a partition.

**Attempts.** The fixes of N106 and N140 each narrowed the case. What remains is to refuse these updates whenever the apex cannot be read. By itself that would stop
every registrar while the apex's group is down, so the check should first read a mirror of the apex. That has not been built.

**Test.** `test/knownbugs/cut_off_gateway_keeps_name_servers.py` is expected to fail.
