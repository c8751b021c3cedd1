# N154: a cut-off front end kept an old list of the zone's name servers

**Found by** the independent check of the fix of N140. A gateway could not reach three members of the apex's group, which kept its quorum. 10 s after a name server
was added through a server, a registrar's token changed that server's address at the gateway.

**Cause.** A list stayed in use while every read of the apex failed, on the assumption that the apex could not change meanwhile. That is false in a partition.
The fixes of N106 and N140 had each only narrowed the case.

**Fix.** A list is used only for a second after the start of a successful read. If the apex cannot be read, the front end reads one of its mirrors, and otherwise answers
SERVFAIL. A plain unsigned zone has no mirrors, so an outage of one group would have stopped all its registrars. The first update of such a credential
therefore has the catalog list the apex as mirrored, after its response. In the original case, all 210 permitted updates succeeded and the name server was unchanged.

**Cost.** In such a zone, an update of the apex becomes a transaction that needs the groups of both mirrors. Before `cluster upgrade` there are no mirrors, so these
credentials get SERVFAIL while the apex cannot be read.

**Test.** `TestFrontEndThatCannotReadTheApexUsesNoOutdatedNameServers`. It replaces `TestOnlyARecentListOfNameServersOutlastsAnOutage`, which required the faulty behavior.
