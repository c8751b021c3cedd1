# N2: a backup with a large zone beyond 4 GiB could not be restored

**Found by** the review of the libraries, in the source of `klauspost/compress/zip` and with a unit test.

**How it showed.** Reading a zone of over 4 GiB that starts beyond 4 GiB in its archive failed with "flate: corrupt input".

**Cause.** Each zone is compressed into a temporary archive and then copied. `Writer.Copy` keeps the ZIP64 field of the source, with the
offset 0, and `Writer.Close` appends a second one. Readers use the first.

**Fix.** `copyFile` drops the extra fields. `readZIP` takes the offset from the last field, so the archives with two fields restore too.

**Cost.** The directory of such an archive is parsed once more for each affected zone.

**Test.** `TestZIP64FileBeyond4GiBIsReadable` uses sparse files. Each half of the fix has a case that fails without it. No zone of 4 GiB was
backed up on real processes.
