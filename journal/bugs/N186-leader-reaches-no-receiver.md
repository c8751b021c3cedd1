# N186: a leader that reached no receiver evacuated nobody

**Found by** the independent check of the core under faults, by reading. The simulator reproduced it.

**How it showed.** The links between a leader and one failure domain were broken, and the member of that domain crashed. The group stayed at four members, although the other voters reached spare servers.

**Cause.** Only the leader asks for offers. It still had a quorum, so it stayed in office.

**Fix.** From the third round without an offer, the leader lets one other voter in turn ask as well. If that one gets an offer and the leader none, the leader transfers the group's shards to it.
A transfer after every few silent rounds would need no new message, but would change leaders for as long as a whole domain is down.

**Cost.** While no server of a domain offers, each group sends twice the requests for offers. In the case above, the evacuation starts three rounds of about a second later.

**Tests.** `TestLeaderThatReachesNoReceiverPassesTheShardOn` and `TestLeadershipStaysIfNoVoterReachesAReceiver`.
