# J29: a server whose clock was behind rejected the certificates

**Found by** the review of the documented limits, by reading.

**How it showed.** A machine that boots with a clock more than a day before the issue of a certificate does not start, or refuses that peer.
After a power loss, the other members then wait for it.

**Cause.** Certificates were verified at the time of the local clock, including the start of their validity.

**Fix.** The cluster's authority issues no certificate for the future, so such a time only shows a wrong clock. A certificate is now verified at no earlier time
than its own start, or that of the verifier's certificate. Its expiry is checked as before, so a clock that is years ahead still stops a server.

**Cost.** None.

**Test.** `TestClockThatIsBehindAcceptsCertificates`. No real process ran with a wrong clock.
