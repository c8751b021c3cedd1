# B1: a gateway's certificate was nearly an administrator's

**Found by** the review of format 2.

**How it showed.** With it, `token create`, `zone access`, `zone unsign` and `zone delete` succeeded, and the KSK signed a CDS record for a foreign key.

**Cause.** Every peer could append any catalog command, and a signer signed any bytes.

**Fix.** From format 3 on, the log applies only those commands of a gateway that a front end needs, a signer signs only what the catalog's key state
implies, and an unrestricted TSIG key is withheld from gateways.

**What remains.** A modified gateway can attach catalog commands to a publication, which servers adopt without a check against the log
(`TestKnownBugB1PublicationIsNotVerified`). `docs/security.md` says the same of a write-back. Attachments exist so that servers learn a version while the metadata group
is down, so they cannot be checked there. A fix needs commands that the metadata group has signed, and was not attempted.

**Cost.** Updates with an unrestricted key must go to a server, unless the operator trusts the gateways.

**Tests.** `TestGatewayCertificateCannotAdminister`, `TestGatewaysLackUnrestrictedKeys` and `TestSignerSignsOnlyWhatTheKeyStateImplies`.
