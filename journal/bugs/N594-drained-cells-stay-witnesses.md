# N594: `cell drain` succeeded while the cells were still witnesses

**Found by** a tester of the fleet's operations.

**How it showed.** `cell drain` of two cells out of three succeeded, and their servers were stopped at once, as its help allows. When the third cell failed 20 s later, no update succeeded for 40 s.

**Cause.** The command counted only the groups. The old witness set was retired 3 s after the start of the drain, and had lost its majority by then.

**Fix.** Every drain waits until its servers are no witnesses, as in [N593](N593-witness-set-never-ends.md). Until then the status shows a core server as `draining` and a cell as not healthy, so
that a client of the API can wait too.

**Cost.** The drain of a cell with witnesses takes up to about 3 s longer.

**Test.** `TestDrainedCellsAreNoWitnesses` in `test/cells`.
