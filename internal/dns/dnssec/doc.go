// Package dnssec computes the signatures and the NSEC3 or NSEC chain of a zone that the cluster signs.
// It holds no private key: a [Signer] signs the bytes that it is given, and knows nothing else of a zone.
//
// [Keys.SignZone] signs a whole zone. [Editor] turns a change of some stripes into the changes that keep
// the zone valid: new signatures, the chain records of the changed names and of their predecessors, and
// the pages that index those. The caller commits them as one transaction that is conditional on every
// old value, so no reader ever sees a record without its signature. Renewal is the same edit without a
// change. [ListSteps] is the state machine of key rollovers.
//
// Package zone answers queries from the result, and package signer holds the private keys.
package dnssec
