# A12: the API answered 204 to settings that it ignored

**Found by** the comparison with other servers.

**How it showed.** `PUT` with `masters`, `nsec3param` or another `kind` for a secondary got 204, and changed nothing.

**Cause.** The request's decoder dropped every field that the API could not apply.

**Fix.** The work on format 3 had fixed it: such a setting gets 422, unless it repeats the present value. The recorded cases confirm that on real processes.

**Cost.** None.

**Tests.** `TestSettingIsAppliedOrRefused` and `TestSettingsOfASignedSecondaryMayOnlyBeRepeated`.
