# N33: `node remove --gateway` succeeded and withdrew nothing

**Found by** the independent check of the operator's tools, and the review of the code.

**How it showed.** A gateway's certificate was rotated with one copy of `cluster.json`, and the gateway was removed with another. It still wrote records 50 s later.

**Cause.** The command revoked only the serial numbers in its file. Gateway IDs came from that file too, and were reused.

**Fix.** From format 3 on, the catalog lists the removed gateway IDs, and every process rejects each certificate with such an ID, as it does for
servers. The catalog also assigns the IDs, so that two copies of the file cannot give two gateways the same one. At format 2, old processes
cannot apply these commands, so the fault remains until `cluster upgrade`.

**Cost.** Adding a gateway is now a command in the catalog's log.

**Test.** `TestGatewayRemovalWithAnOutdatedClusterFile`.
