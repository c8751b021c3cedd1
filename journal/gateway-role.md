# Limiting a gateway's catalog commands

**Problem.** The ordinary commands created tokens and changed DNSSEC keys with a gateway's certificate.

Servers accept from a gateway only one kind of write to the metadata group: the append of a command that is marked as a gateway's. The
log then checks it against a list, with the same result in every process. A gateway may not compact the log either, because a
checkpoint replaces the whole catalog, so the server that receives its command does that.

Removing TSIG secrets from gateways was not built. A server would have to verify each signed message, which adds a round trip to each
update, and the gateway could still write any record through the shards. Authenticating write-backs and publications needs signed log
entries, which was not built either.
