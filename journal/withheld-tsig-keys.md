# Keeping TSIG secrets from the gateways

Gateways are the exposed tier, and each cached the whole catalog with the secret of the unrestricted `admin` key. A copy of a gateway's
state directory was therefore a key to every zone, from anywhere, even after its certificate was revoked. TSIG is symmetric, so a process
that verifies a key can also forge it.

| Option | Verdict |
| --- | --- |
| The gateway asks a server to verify each request and to sign each response. | Not built. It costs two calls for each update, and the signing call is an oracle unless it tracks each transfer. |
| The gateway forwards the whole message, as a secondary does in RFC 2136. | Not built. It needs its own hedging to keep the latency of updates under attack, and a stream for transfers. |
| Encrypt the secrets in the catalog with a key that only servers have. | It must distribute and rotate that key, which is the same problem again. |
| Store the hash in the catalog, and the secret in each server's state directory. | Chosen. It needs no new key, and the hash authenticates a copy from any server. |

A gateway cannot use a withheld key at all. The default therefore withholds only keys that may change every zone: a registrar's key and a
secondary's key keep working at gateways. `dev` withholds none, because its processes share one directory.

A secret is synced on three members of the metadata group before the catalog names it, so it survives what the catalog survives. Every
other server copies it within a second, or at the first request that needs it. Nothing deletes old secrets: they are 32 bytes each, and a
deletion could race with a creation whose catalog command is still to come.

This does not contain a compromised gateway that still has its certificate, which can write records directly. It ends that access with
the revocation.
