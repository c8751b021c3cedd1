// Package catalog holds the description of the cluster: its servers, groups, credentials and zones.
//
// The catalog is a replicated state machine. Its log of commands is stored in shard 0, and a
// [State] is the result of a prefix of that log. Every process keeps the newest State it knows in a
// [Cache], and reads and changes the log through a [Catalog].
//
// A version is published once a quorum of every data shard has applied it. From then on, every
// read shows it and every write that was routed under an older version is rejected.
//
// # Changes
//
// The leader of shard 0 appends each command, so concurrent commands neither lock nor retry. A publication carries its commands, so that
// servers have them even if the metadata group fails just then. The publishing server or administrator signs them with the key of its
// certificate, and a gateway asks a server for the signed commands.
//
//   - An import or a deletion of a zone is recorded as pending, published, and committed. The command also publishes the commit before it
//     returns (zone_change.go).
//   - Before the first wildcard or DNAME record at an apex is written, a flag is published that makes lookups read the apex too
//     (split_point.go).
//   - The revocation of a key or token is recorded and published (credential.go).
//   - A barrier is published, and released once every shard is pinned. While it stands, no write of the zone takes effect and no status
//     record of a commit is deleted, so the pins hold the decision for every lock in them (barrier.go).
//
// A deleted zone inside a served one keeps a small entry until the enclosing zone is replaced or deleted, so that the versions of its names
// do not decrease.
//
// # Overlapping commands
//
// An import, rebuild, signing or restore carries the ID of the zone whose serial, keys or records it has read. A change of the signing
// state and the rotation of a credential carry the version that they have read. A change of a zone's settings carries only the fields that
// it sets.
//
// # Crashed commands
//
// The next command or update on a zone completes its pending change, and the controller otherwise aborts it after changeTimeout. The
// controller also releases a barrier after barrierTimeout, deletes a partly loaded zone after ReservationTimeout, and publishes a
// revocation as soon as every shard has a quorum. Each process measures these timeouts on its own monotonic clock, from when it first saw
// the entry or its last renewal (clock.go). A restart or a move of the controller can therefore only lengthen them.
package catalog
