# B1: a gateway's certificate was nearly an administrator's

**Found by** the review of format 2.

**How it showed.** With it, `token create`, `zone access`, `zone unsign` and `zone delete` succeeded, and the KSK signed a CDS record for a foreign key.

**Cause.** Every peer could append any catalog command, and a signer signed any bytes.

**Fix.** From format 3 on, the log applies only those commands of a gateway that a front end needs, a signer signs only what the catalog's key state
implies, and an unrestricted TSIG key is withheld from gateways.

**Second fix.** A modified gateway still had two ways past the log. It could attach any commands, or a whole catalog, to a publication. It could also write a
log head back to the members of the metadata group, which then served it to every reader.

- From format 3 on, an attachment has the signature and the certificate of a server or an administrator. A gateway gets its attachment from a server, which
  takes the commands from its own catalog.
- A member stores no write-back of the catalog from a gateway. A real one is committed, so the member acknowledges it once it has applied that entry.

| Rejected option | Why |
| --- | --- |
| Accept attachments only over TLS, by role. | Each publication would need a connection to every leader of the fleet. |
| Each leader checks an attachment against the log. | Attachments exist for the case that the metadata group has just failed. |
| Gateways attach nothing. | If that group failed just after a gateway's publication, no front end could fetch the version, and every lookup would fail. |
| Read the catalog only over TLS. | It would also stop a gateway that sees the traffic between servers, but lookups in a zone with a pending change would then depend on TCP during a flood. |

**What remains by design.** All peers share the datagram secret, so a gateway on the path between two servers can forge their replies. Any gateway can change
every record, and can stop lookups by publishing a version that does not exist. `docs/security.md` states both.
It cannot have other bytes signed with a KSK: a signer compares the RRset with the key records of the catalog, and the log refuses a gateway's zone that has keys or replaces another.

**Cost.** Updates with an unrestricted key must go to a server, unless the operator trusts the gateways. A publication is larger by a certificate and a signature, so
more of them exceed a datagram and use TLS. Each server verifies it once. A gateway's publication takes one more round trip, and a gateway's read of the catalog
waits for the election if the leader fails between applying a command and reporting its commit. Ordinary updates and lookups publish nothing.

**Tests.** `TestGatewayCertificateCannotAdminister`, `TestGatewaysLackUnrestrictedKeys` and `TestSignerSignsOnlyWhatTheKeyStateImplies`. For the second fix,
`TestServersIgnoreTheCatalogInAGatewayPublication` on real processes, `TestServerAdoptsOnlyAttachmentsOfServersAndAdministrators`,
`TestGatewayPublishesTheCommandsThatAServerHasRead` and `TestGatewayCannotWriteBackToTheCatalog`.
