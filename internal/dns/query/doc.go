// Package query answers one DNS question from the cluster: it routes the name through the
// catalog, reads the stripes that the answer needs, and checks that they are consistent.
//
// The rules are in one state machine, which performs no I/O. A [Driver] runs many at once on a loop,
// with no goroutine or allocation per lookup.
//
// Most lookups take one round of reads. They prefetch what the answer will probably need (prefetch.go), and the
// stable index of each shard shows that those values held at one instant (stripes.go).
//
// An answer is built only from reads that were sent after the question arrived, and:
//   - no read showed a newer catalog than the one that routed the name;
//   - if a pending catalog change affects the name, the catalog was read after the stripes;
//   - all stripes that the answer uses held their values at one instant.
//
// # Round trips
//
// With its first read, a lookup also starts those that the name alone predicts: the page of its NSEC3 proof, and the stripe of a wildcard
// above it. The hint in the first reply starts the others. A delegation's hint lists the name servers that lie elsewhere in the zone, and
// that of a CNAME record its target. A lock's hint names its status record. A lookup takes a further round mainly in these cases:
//
//   - The answer uses several stripes, and one of them changed within about the last round trip.
//   - The zone is signed with NSEC, and the answer needs a proof.
//   - The target of a CNAME record needs a proof.
//   - The front end has just started, and does not yet know the zone's split points or the stable indexes.
//
// Sibling glue is optional (RFC 9471), so a referral waits for it only optionalTimeout longer than a lookup usually takes.
package query
