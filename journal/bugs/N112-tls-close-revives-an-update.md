# N112: closing a TLS session revived an update that had timed out

**Found by** the independent check of the clients. An update over HTTPS or DNS over TLS waited in a paused gateway. Its client timed out and
closed the session, and the gateway then applied it over a later, acknowledged update.

**Cause.** The deadline counted from the connection's newest bytes, which were the `close_notify` alert.

**Fix and cost.** Those of [J4](J4-later-bytes-revive-an-update.md). The arrival is measured below TLS, so bytes that only that layer reads count too.

**Test.** `TestLaterBytesDoNotReviveAnExpiredUpdate` closes an HTTPS session.
