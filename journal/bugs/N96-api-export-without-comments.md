# N96: an export from the HTTP API bypassed the safeguards of an import

**Found by** the independent check of the commands.

**How it showed.** An outdated export of the API, and one with 1,700 of 2,004 lines, each replaced the zone without `--force`.

**Cause.** The API formatted the records itself, without the two comments by which an import recognizes an export.

**Fix.** The API calls the function of `zone export`. A token that may read only part of the zone gets the first comment and not the last, so its file counts as incomplete.

**Cost.** See [J8](J8-export-between-serials.md).

**Test.** `TestImportChecksAnExportOfTheAPI`.
