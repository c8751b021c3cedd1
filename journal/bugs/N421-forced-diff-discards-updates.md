# N421: `--diff --force` deleted the names that its dry run had listed as kept

An operator exports a zone, removes over 1% of its records, and runs `--diff --dry-run`. That lists the later registrations as kept, and says that the reduction needs `--force`.
With `--force`, or `force=true` in the API, the command deleted those registrations.

**Cause.** The flag accepted the risks, and also stopped the serial of the export from being the default of `--since`.

**Fix.** It only accepts the risks. One of them is an export whose serial the history lacks, so that is still applied whole. `--since` with the present serial goes back to any export.

**Test.** `TestEditedExportKeepsLaterUpdates`.
