# B-12: `cert revoke` locked out running servers

**How it showed.** An operator rotated copies of 25 credentials files, and revoked the old serials before installing them. After 10 revocations the metadata group had no quorum.

**Cause.** The command checked nothing about the processes, and parsed and revoked one serial at a time.

**Fix.** It parses every serial, makes a new handshake with each server, and waits for the next report of each gateway. The previous release answers both. If a process uses
one of the serials, nothing is revoked without `--force`. From storage format 4 on, one catalog command revokes all serials. `cert rotate` had the same loop, and now reads
every file before it writes one.

**What remains.** A process that does not answer gets only a warning. A refusal would block an urgent revocation in a large fleet, in which some server is always down.

**Tests.** `TestCertificateRotation` and `TestSeveralCertificatesAreRevokedByOneCommand`.
