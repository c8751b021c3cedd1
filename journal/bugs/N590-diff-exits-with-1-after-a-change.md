# N590: `--diff` changed the zone and exited with 1

**Found by** a tester of the connectors.

**How it showed.** With standard output on a full disk, the difference was applied and the exit code said that nothing had changed.

**Cause.** The error of the last flush was returned after the check for a partial result.

**Fix.** If anything was applied, that error gives exit code 3 and the `--since` for a repetition, which lists the kept names again.

**Cost.** None.

**Test.** `TestDiffThatCannotPrintExitsWithOneOnlyIfNothingHasChanged`.
