# N261: an import accepted a signed zone whose chain lacked a name

**Found by** the comparison of the documents with the promises. A zone that was signed elsewhere had a signed name that its NSEC chain skipped. The import succeeded, and
negative answers carried an NSEC record that denies that name. The previous release behaves in the same way.

**Cause.** The import checked only that the chain records form a ring. It never compared them with the zone's names.

**Fix.** `dnssec.VerifyChain` requires a chain record for each authoritative name and zone cut, and with NSEC3 for each empty non-terminal. Its bitmap must list the name's types, apart from NSEC3PARAM.
An insecure delegation, or an empty non-terminal that leads only to such, may be absent if an opt-out record covers its "next closer" name (RFC 5155, section 7.1).
Chain records for further names are accepted. The names and the chain records are joined in temporary files, one of 1,024 ranges at a time, so memory holds no list of the names.

| Input | Result of an incomplete chain |
| --- | --- |
| `zone import`, `zone check` and the API | It is refused. With `--force` the import succeeds with a warning. |
| A full transfer of a secondary zone | As with a wrong signature, the zone keeps its last valid serial. |
| An incremental transfer | It is replaced by a full transfer, whose check decides. |
| A backup, a rebuild or a repair | It is not checked, because the cluster has served that content. |

**Incremental transfers.** The first fix checked only their signatures. Now the edited leaves must link up with NSEC3 too, and `dnssec.VerifyChainChanges` checks each name whose types or chain
record change. Three changes can affect names in unchanged stripes, and always cause a full transfer: an NSEC3 record is removed or gets another bitmap while no changed stripe accounts for it,
an interval loses opt-out, or an anchor with children stops occluding them.

**Limit.** If every record has opt-out, an import does not check the bitmap of an insecure delegation. Such a record cannot deny the name.

**Cost.** Three more passes over the temporary file of a signed input, and one hash for each name that needs an NSEC3 record. A delta hashes the names of its stripes, and reads pages for a
new name whose chain record it lacks. Valid deltas of the three kinds take a full transfer, and so does each retry while a primary's chain is incomplete.

**Tests.** `TestChainMustHaveEveryAuthoritativeName`, `TestChainMustHaveEveryAuthoritativeType`, `TestOptOutMustCoverTheNextCloserName`, `TestIncompleteChainIsRefusedOnlyInNewInput` and
`TestFullTransferWithAnIncompleteChainKeepsTheServedSerial`. On real processes, `TestZoneWhoseChainLacksANameIsRefusedButRestored`, and `TestCompleteChainsOfOtherSignersAreAccepted` with BIND, ldns and Knot DNS.
`TestDeltaMustKeepTheChainComplete`, `TestDeltaMustNotRemoveOptOutFromAnOmittedDelegation` and `TestDeltaMustLinkToANewNSEC3Record` cover incremental transfers.
The check also accepted all 900 serials of BIND and Knot DNS primaries under random updates, with NSEC, NSEC3 and opt-out.
