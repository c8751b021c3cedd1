# N139: the import of one edited export discarded that of another

**Found by** the independent check of the fix of [J2](J2-outdated-export.md).

**How it showed.** Two operators each exported a zone, edited the file and imported it. The second import discarded the first without a question.

**Cause.** The catalog identified an export by its content, so the second file passed for another edit of the first.

**Fix.** The last line of an export has a random ID, which the catalog holds instead. Two copies of one file still count as the same export.

**Cost.** Two exports of an unchanged zone now differ in that comment, so a comparison has to leave the comments out. The alternative was to refuse every
second import of a file, which would have stopped those who keep an export under version control.

**Test.** `TestExportIsOutdatedAfterTheImportOfAnEqualOne`.
