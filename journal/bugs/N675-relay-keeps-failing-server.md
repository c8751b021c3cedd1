# N675: a broken path at one transfer server expires a secondary zone

**Found by** a tester of the connectors. The primary's large packets to one of three transfer servers were dropped. Every attempt came from that server, and the zone expired.

**Cause.** `Relay.Dial` selects the next transfer server only after a failed dial. A timeout, reset or refusal after the handshake does not count.

**State.** The bug is open, and has had no attempt at a fix yet.

**Test.** `TestKnownBugN675RelayKeepsATransferServerWhoseExchangesFail` is expected to fail.
