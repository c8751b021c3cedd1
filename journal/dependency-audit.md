# Audit against dependencies, RFCs and defaults

A model that had not written the code compared it with the source of raft 3.7.0, Pebble 2.1.7,
miekg/dns and renameio, with the socket calls, and with the DNS RFCs. The simulator, the fuzz targets
and the conformance tests all passed before, so each fault below is one that they could not see.

## Faults found and fixed

| Fault | Effect | Fix | Test |
| --- | --- | --- | --- |
| Pebble reads a damaged MANIFEST up to the damage without an error, then replays the newest log | Batches were missing under a current disk counter | Each batch has a sequence key; a gap is corruption | `TestDamagedFileLeavesNoGap` |
| A page request, repair or pin committed the batch between a log truncation or reset and the save of that replica's state | After a crash there, the disk never loaded again | Every commit saves every replica | `TestTruncationIsSavedWithItsState`, with a mutation |
| The datagram secret rotated in 4 minutes, and the old secret could read the new one | A removed peer kept its access | Confirmed steps; unsettled metadata needs TLS | `TestRevokedGatewayLosesAccess` |
| That fix still put the new secret in the same command as the revocation | A peer that polled read it from servers that had not yet seen the revocation | The secret is a later step | `TestRevokedPeerThatPollsGetsNoNewSecret` |
| Two updates with equal content, ID and second of signing are the same bytes | The second got NOERROR and was not applied. With random IDs, 25 equal updates a second collide about once in 200 s (computed) | SERVFAIL for a copy within 3 s of a finished update | `TestCopyThatMayBeANewUpdateIsNotAcknowledged` |
| A rate-limited response always had NOERROR and TC | A client that ignores TC took a rejected update as saved | Errors keep their RCODE | `TestRateLimitedRejectionIsNoAcknowledgement` |
| `restore` stored every credential of the archive | It undid revocations and rotations | A cluster in use needs an explicit choice | `TestBackupAndRestore` |
| The API ignored unknown fields | `ifVersion` made a write unconditional | 400 | `TestMisspelledConditionIsAnError` |
| miekg/dns splits, joins and pads HINFO strings, and splits SPF strings | Other data was served than the file had | Own parser for string fields | `TestDataThatTheLibraryMisreads` |
| It loses backslashes in CAA and URI, limits them to 255 bytes, needs quotes in NAPTR and sorted type lists | Valid records were refused | The same | The same |
| It accepts SSHFP, TLSA and DNSKEY without data, any CDS digest, and inconsistent SVCB keys | `dig` rejected the whole response | Validation | The same |
| RFC 8945, 5.3.1: a client must accept 99 unsigned messages in a transfer | Import from such a primary failed | A `TsigProvider` that includes them | `TestSignatureCoversUnsignedMessages` |
| RFC 8945, 5.3; RFC 7873, 5.4; RFC 6891, 7 | Unsigned NOTIMP; no BADCOOKIE; FORMERR without OPT | As specified | One each in `dnsserver` |
| `sendmmsg` gives EINVAL for port 0 | One forged request turned segmentation off | Such responses are not segmented | In `udp` |
| Neither `mkdir` nor renameio syncs the directory | A power loss could undo a new database or a saved backup | Sync it | None: no test can cut the power |
| `storage.cache_mib` set Pebble's write buffer, and allowed sizes that Pebble refuses | `config check` passed a file that cannot start | `write_buffer_mib`, at most 2048 | None |
| The load generator published an update before it was complete | A report of the race detector | Fill it first | `go test -race ./internal/bench/load` |

For equal updates, comparing the client's address was rejected: a client with one socket still
collides. Age works, because a new message with the same signing second arrives within about a second.

A rotation took 3.0, 3.2 and 3.0 s with 5 servers, and 36.8 s with one of them paused (from
`cert revoke` until a server had the last step; one machine, 3 cores).

## Read and found correct

- **Raft:** votes and log acknowledgements wait for the sync, and a leader counts itself only by its
  own acknowledgement. Storage responses are delivered early, which is safe because the disk keeps a
  prefix. ReadIndex contexts are unique per run. A joint configuration is left explicitly, and its
  state is restored at start. A member that pulls its snapshot ends the leader's snapshot state by its response.
- **Pebble:** `LogData` with `Sync` covers earlier batches, `Fatalf` never returns, and iterator errors
  come from `Close`. Ingestion is not used.
- **Sockets:** control message sizes, partial `sendmmsg` results, source addresses on wildcard sockets.

## Deviations that stay

- IXFR always gets the whole zone, even for a current serial (RFC 1995, 2): one serial can cover several updates.
- Class ANY is answered with AA, and a split point without records gives NODATA.
- A signed update that is replayed to another front end within 300 s is applied again. Closing that
  needs the signature in the shard's replicated request history.
- A whole machine restored without `--stale` is caught only by a reachable peer that saw its later state.
- LOC without seconds and a DNSKEY algorithm given by name are refused with an error.
- Datagram sizes follow the local route's MTU. A smaller path MTU works only if ICMP reaches the sender.
- A server answers no status call while it loads its disk.

## Runs

| Check | Result |
| --- | --- |
| Unit tests with `-race` | The one report above |
| 5 servers, a gateway and the generator built with `-race`, 60 s, with a kill, an emptied disk, an export, an AXFR, a backup and a rotation | No report; 24,000 lookups and 900 two-name updates, none failed, lost or wrong |
| 25 fuzz targets, 20 s each | No failing input. Ten spent most of the time minimizing and ran again with `-fuzzminimizetime 10x`; one of those ended with the fuzzer's own "context deadline exceeded" |
| 75 variants of a zone file, a configuration and an inventory (line endings, encodings, spacing) | 57 equal; 16 rejected with the cause; 2 that drop `peer` take its default |
| One server started alone, with its peers stopped or paused | `status` shows it; the report that it is unreachable did not reproduce |
