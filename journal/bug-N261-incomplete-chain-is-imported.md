# N261: an import accepts a signed zone whose chain lacks a name (open)

**Found by** the comparison of the documents with the promises. A zone that was signed elsewhere had a signed name that its NSEC chain skipped. The import succeeded, and
negative answers carried an NSEC record that denies that name. The previous release behaves in the same way.

**The cause is not traced, no fix has been attempted yet,** and there is no test.
