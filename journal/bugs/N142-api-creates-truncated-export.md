# N142: the API created a zone from a truncated export

**Found by** the independent check of the fix of [N96](N96-api-export-without-comments.md).

**How it showed.** `POST /zones` with an export that lacked its last line got 201, where `zone import` refuses it.

**Cause.** The API did not ask the import to check its input.

**Fix.** It does, and answers 422. The message names the comment to delete if the file is meant to be partial.

**Cost.** None.

**Test.** `TestTruncatedExportCreatesNoZone`.
