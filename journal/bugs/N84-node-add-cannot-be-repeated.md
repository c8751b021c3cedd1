# N84: `node add` could not be repeated after exit code 3

**Found by** the independent check of the operator's tools.

**How it showed.** If the server was registered, it was missing from `cluster.json`, and its directory could not start, because its genesis file did not list it. If it was not, every later
`node add` failed until that directory was removed.

**Cause.** `provision.Add` kept the directory after an unknown outcome, and a later run neither adopted nor replaced it.

**Fix.** A directory whose genesis file predates its own server is incomplete, and no process can have run in it. The repeated command writes it again. If the catalog has a server with
exactly the requested addresses, `cluster.json` lacks it and its directory is incomplete, the command keeps that ID and skips the registration. A complete directory is never overwritten.

The same report names a step of the upgrade from format 1, "Import every signed zone again", that needs `--force`. The refusal is right: the served serial has risen with the clock, and
secondaries would ignore the lower one of the file. The step must say to sign with a higher serial.

**Cost.** None.

**Test.** `TestAdditionCanBeRepeatedAfterAnUnknownOutcome`, for a lost request and a lost response.
