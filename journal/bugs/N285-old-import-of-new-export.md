# N285: the previous release did not recognize an outdated export of the new build

**Found by** the independent check of the core. It follows from the fix of [J2](J2-outdated-export.md).

**Symptom.** During a rolling upgrade, or after a return to commit a6faf98, that release's `zone import --replace` of an outdated export exited with 0 and discarded later updates.

**Cause.** The fix of J2 changed the meaning of the tag in an export's last line from the zone's ID to its name, so the release took the file for that of another cluster.

**Fix.** The first field has its old meaning again, and a further field identifies the name. Choosing by the storage format was rejected, because it would undo J2's fix below format 3.

**Cost.** The release computes another digest for a zone that the cluster signs, so it needs `--force` even for a current export of such a zone by the new build.

**Test.** `TestPreviousReleaseRecognizesAnExport` fails without the fix.
