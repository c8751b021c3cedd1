# N262: `record set --ttl 010` stored 8

**Found by** the independent check of the commands, as a lead, and reproduced by the comparison of the documents with the promises.

**Cause.** The integer flags of pflag parse with base 0, so a leading zero means octal. By reading, the serials of `zone undo`, `zone changes` and `zone promote` had the same fault.

**Fix.** Every integer flag drops leading zeros before it is parsed.

**Cost.** None.

**Test.** `TestLeadingZeroIsNotOctal`.
