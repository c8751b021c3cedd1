# Key states: takeovers, waits and what a signer signs

## Problem

A takeover chose the KSK by verifying signatures, so a KSK that Go could not verify became a retired ZSK, and the chain of trust broke.
Rollovers shared one queue and one start time, and a signer signed any bytes. The choices were reasoned and tested, not timed.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which keys are KSKs? | Each that a signature of the DNSKEY records names. Further keys stay as standby or foreign keys. | Asking for the parent's DS records leaves the default unsafe. |
| When do secondaries have a key? | After REFRESH plus RETRY, unless the delay is set below an hour | A separate automatic setting would miss the zones that have stored the default. |
| When does a wait start? | For each key separately. An offline KSK signs every order of the steps. | With one queue, a high TTL held back a KSK for 14 days. |
| What does a signer sign? | What the catalog's key state implies | Only keys that it holds: that excludes offline and foreign keys. |
| How is a PKCS #11 module loaded? | By a second program | In the server, which would no longer be static |
| How does a new secret travel? | Over TLS, sealed with the old one | Files and restarts need two rounds. |

## What failed

The size of a new RSA key reached the signer's request, but its handler ignored it; a test with 2,304 bits found that. crypto11's
`FindKeyPair` returns an error for a missing key, where nil was assumed, so `--generate` failed.
