# B-3: a truncated file replaced a zone

**How it showed.** `zone import --replace` with the first 80% of a file deleted the rest silently. A file that ended in `NS ns.exam` published that host.

**Cause.** The guard compared only the totals, with a limit of 25%, so additions also hid deletions. Only the first risk was reported, so its confirmation covered the others.

**Fix.** Both zones are counted into a table by the hash of name and type. The sum by which the counters shrink is a lower bound of the deleted records, in at most
32 MiB. More than 1% and more than 10 records need a confirmation, and the command prints a smaller count. Changed data and a signer's records do not count.

A last line without a line break is compared with the served zone. It is refused if it is not served itself, and its data is the start of a record that it
replaces, or of the host of any NS record. That holds for included files too.

| Other option | Why it was not built |
| --- | --- |
| Refuse every file without a final line break | Many editors save files that way. |
| Compare the sorted zones exactly | It needs a second spool of the zone's size. |

**What remains.** A file that is cut between two lines of its last 1% passes, and so does a cut within a new record that resembles no served one. Only an export marks its end.

**Tests.** `comparison_test.go` in `internal/dns/zoneio`.
