# B-5: no NOTIFY arrived if the sequencer's server could not reach a secondary

**Cause.** Only that server sent the messages, and a failed NOTIFY does not move the sequencer.

**Fix.** After a failed attempt, the next member of the metadata group makes the next one. The server that got the last answer from a secondary starts with its next message.
A server sends only to an address that its own catalog lists for the zone. The number of messages to a dead secondary is unchanged.

Moving the sequencer was not built: one dead secondary would keep it moving, and two secondaries may need different servers.

**Test.** `TestAnotherServerNotifiesAnUnreachableSecondary`.
