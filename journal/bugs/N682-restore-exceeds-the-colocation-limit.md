# N682: `restore` failed zones or ended their colocation in a cluster with over 16 colocated zones

**Found by** a tester of the operator's tools. With 24 colocated zones, `restore --replace` and `--repair` failed 6 to 8 with "the cluster already has 32 colocated zones".

**Cause.** The limit counted a staged copy beside the zone that it replaces, and a restore imports 16 zones at once. An import that saw the limit in its cached catalog went on without colocation,
and one that lost the race failed.

**Fix.** From format 5 on, the limit counts names, so a replacement always keeps its colocation. At every format, an import that loses the race continues without it.

**Cost.** During a restore, the list that each key searches can have twice as many live entries.

**Test.** `TestRestoreAtTheLimitOfColocatedZones`.
