# N101: six minor promises fail

**Found by** the independent check of the commands, which saw each once. **They are open, and no fix has been attempted.**

- `record set`, `zone import` and `zone delete` leave no log line on any process, because the command performs them itself.
- The TTL of a `$GENERATE` directive does not pass to the next record, as it does in BIND.
- `cluster upgrade --check` passes for 2 s after a gateway has stopped.
- `rack 1` and `rack1` are two failure domains.
- `config check --print` omits empty keys.
- The first 100 rejected requests are logged faster than 10 a second.

**Test.** `TestKnownBugN101ChangeByACommandIsLogged` shows the first, and is expected to fail. The others have not been checked again.
