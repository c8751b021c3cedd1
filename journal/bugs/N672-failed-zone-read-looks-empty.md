# N672: through a cell, a failed read of a zone looked like an empty zone

**Found by** a tester of the clients.

**How it showed.** `GET /zones/ZONE` for 80,000 records got 502 without `"rrsets": "unknown"`. Terraform's provider ignores the status, and would take that body for a zone without records.

**Cause.** The core wrote the error for a large or aborted response with a copy of the request that had no route pattern, and the pattern selects that member.

**Fix.** That code is gone with [N576](N576-created-zone-gets-502.md). The cell writes every error of the forwarding itself, with its own request, and replaces the 502 of a core that is not yet upgraded.

**Cost.** None.

**Test.** `TestTheStatusOfALostResponseSaysWhatMayHaveChanged`.
