// Package readwire encodes the requests and responses of quorum reads. One payload holds many of either, and
// package transport seals it into a datagram. It performs no I/O.
//
// wire.go has the layout of a payload, and offload.go that of the lookups which a starved server passes on. Package quorumread defines the
// operations and the statuses. These rules complete the format:
//
//   - A response echoes the send time of its request, from which the front end measures the round trip. A relay adds the time that its own
//     read took.
//   - The response to a relayed or combined read is absent, or a full copy with the plain value. It has the epoch, the highest catalog
//     version and the lowest applied index of the relay's quorum. A relay in a cell responds with the epoch of the home group.
//   - A relayed value that exceeds a datagram is sent in parts, of which the last has StatusOK. AsOf then holds the offset of each part.
//   - The generation of a request is 0 for the core. A member omits the data of the version that the request names as cached.
//   - A datagram gets StatusTooLarge for a catalog record that may hold a newer datagram secret, and for a write-back or a relayed or
//     combined read of the catalog. The front end then uses StreamMethod, which needs a certificate.
//   - A gateway's write-back of the catalog stores nothing. The member answers it when it has applied that index itself, or with
//     StatusUnavailable after a timeout.
//   - A cell gets StatusUnavailable for the catalog. Its write-back stores nothing either, and is answered once the member has applied that
//     version or has copied it from another member.
package readwire
