// Package mirror keeps the values that most answers of a zone need readable while their group has no quorum.
//
// Such a value has Count *mirrors*: copies in other shards, which a lookup reads if it cannot read the *primary*.
// The transaction that changes the primary also writes its mirrors, so a mirror that exists has the current
// records, and reading it is linearizable. Only the signatures and the SOA serial change in one copy alone, which lets
// the others be renewed while one is unavailable.
//
// Set.Contains says which values are mirrored. The package performs no I/O of its own.
//
// # Mirrored values
//
//   - The stripe of a signed zone's apex, which every validation and every negative answer needs.
//   - The stripe of an apex or a split point with a wildcard, a DNAME record or a delegation, which every lookup below it needs.
//   - The stripe of an apex, once a credential for delegations has updated the zone, because the updates of such credentials need it.
//   - The stripe of a split point in a signed zone, and that of a split point which updates have created.
//   - The pages with the proofs about those names and their wildcards, and the pages that point to other pages.
//
// A primary and its mirrors lie a third of the shards apart, and package placement keeps them from lying all in one group. A background
// service creates the mirrors after a zone is imported, signed or rebuilt. A front end that has failed to read a primary goes directly to a
// mirror until the primary answers again. The SOA serial rises only in the primary, so a query for the SOA record then gets SERVFAIL, and a
// negative answer shows an older serial. A cell can still read such a primary, and changes to a mirror once the primary's signatures are overdue.
//
// # Limits
//
//   - A value stays unavailable, with its mirrors, if a transaction is changing it when the group of that transaction's status record
//     fails.
//   - A split point has mirrors only if the catalog lists it. The catalog lists the largest ones of an import or a rebuild, and the first
//     64 that updates create while every group has a quorum. Below any other, a front end that has not yet read the split point cannot find
//     the names.
//   - If the keys of a zone change during the outage, the signatures of its old DNSKEY records are not renewed.
//   - A group that returns after more than half of the signature validity can hold expired signatures. The key maintainer renews the
//     mirrored values first, and the others after its next scan of the zone.
package mirror
