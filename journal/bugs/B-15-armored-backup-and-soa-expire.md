# B-15: an armored backup was an invalid ZIP file, and a long EXPIRE caused no warning

**Armor.** `restore` knew only the binary header of age. It now decodes the armor into an unlinked temporary file, which stays encrypted, because a ZIP file needs random access.

**EXPIRE.** A secondary that is cut off serves a zone until the SOA record's EXPIRE. `zone sign` and `zone keys policy` now warn if that exceeds the signature validity,
and suggest a third of it (RFC 6781, section 4.4.1).

**Tests.** `TestBackupThroughPipesAndLinks` and `TestSOAExpireBeyondTheValidityCausesAWarning`.
