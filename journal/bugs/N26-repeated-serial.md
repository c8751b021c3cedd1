# N26: a file that was signed again under the same serial was accepted

**Found by** the independent check of transfers.

**How it showed.** `dnssec-signzone` keeps the serial by default. Its second output replaced the first with exit code 0. No secondary transferred it, and their signatures expired.

**Cause.** The import refused only a lower serial.

**Fix.** An equal serial needs confirmation or `--force` too, unless the records are equal. That covers `--follow --replace` as well.

**Cost.** An import with an equal serial reads its compiled content once more.

**Test.** `TestOtherSignaturesUnderTheSameSerialAreARisk`.
