# N84: `node add` cannot be repeated after exit code 3

**Found by** the independent check of the operator's tools. **It is open, and no fix has been attempted.**

**Symptom.** If the server was registered, it is missing from `cluster.json`. If it was not, every later `node add` fails until its directory is removed.

**Cause.** `provision.Add` keeps the directory after an unknown outcome, and a later run neither adopts nor replaces it.

The same report says that importing a signed zone again after the upgrade from format 1 needs an unmentioned `--force`. That has not been checked again.

**Test.** `TestKnownBugN84AdditionCanBeRepeatedAfterAnUnknownOutcome` is expected to fail.
