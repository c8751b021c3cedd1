# N101: six minor promises failed

**Found by** the independent check of the commands.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `record set`, `zone import` and `zone delete` left no log line on any process. | A command performs its change itself, without a front end. | It sends its outcome to one server, which logs it. So do `zone undo` and `restore`. | `TestChangeByACommandIsLogged` |
| The TTL of `$GENERATE` did not pass to the next record, as it does in BIND. | The directive ran on a copy of the parser's state. | The TTL is copied back. `$TTL` still takes precedence. | `TestGeneratePassesItsTTLOn` |
| `cluster upgrade --check` passed for 2 s after a gateway had stopped, or had returned to the old build. | A gateway's report counts for 2.5 s. | The command waits for reports that arrive after its start. | `TestUpgradeRefusesAGatewayThatHasJustStopped` |
| `rack 1` and `rack1` were two failure domains. | Only surrounding spaces were ignored. | All are. An existing cluster keeps its domains. | `TestSpacesMakeNoOtherFailureDomain` |
| `config check --print` omitted empty keys. | It used the tags that keep saved files short. | It writes every key that has an effect. | `TestEncodeWritesEmptyKeys` |
| The first 100 rejected requests were logged faster than 10 a second. | The token bucket had a burst of 100 on the DNS port, and of 10 on the HTTP port. | Each port allows 10 lines in any second. | `TestLogLimitAllowsTenLinesInEachSecond` |

**Cost.** Those commands take two more round trips to a server. `cluster upgrade` takes up to a second longer, or 2.5 s before it refuses.
