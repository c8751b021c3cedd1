# N208: a rebuild took the version from a split point without records

**Found by** an independent check of the promise about versions. After `zone rebuild`, the version of an empty non-terminal that is a split point fell from 4.14 to none.

**Cause.** An import stored no stripe for a split point that the catalog lists and that has no records, and only a stripe has a version.

**Fix.** From format 3 on, it stores an empty stripe, as a split by updates does.

**Cost.** One small key for each such split point.

**Test.** `TestImportStoresAStripeForASplitPointWithoutRecords`.
