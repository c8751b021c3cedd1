// Package evacuation chooses the server that takes over from a failed member. It performs no I/O, and safety does not depend on its
// decisions. Package shard sends the messages and changes the membership.
//
// An evacuation replaces the member on a failed server within seconds. Each group does that by itself, so it needs
// neither the controller nor the metadata group, and takes no longer in a large fleet.
//
//  1. A quorum of the voters suspect the member (package failuredetector).
//  2. The leader asks some servers of that failure domain for an offer. Those with spare capacity answer.
//  3. It invites the least loaded one, which then joins as in any replacement.
//
// The shards of one group move to one server, although they have different leaders. Scattered shards would multiply
// each server's partners, and so its datagrams and the groups that can lose a quorum; see journal/evacuation.md.
package evacuation

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
)

// OfferRequest asks a server whether it can take a further shard with that many records.
type OfferRequest struct {
	RecordCount int     `cbor:"1,keyasint"`
	Vacancy     Vacancy `cbor:"2,keyasint"`
	// IsUrgent says that the group has only three members left.
	IsUrgent bool `cbor:"3,keyasint"`
}

// Vacancy is the servers of a group, with 0 in the slot of the failed one.
type Vacancy [kv.GroupSize]kv.ServerID

// MakeVacancy returns the vacancy that the failure of the member in slot leaves in group.
func MakeVacancy(group kv.Group, slot kv.Slot) Vacancy {
	group.Servers[slot] = 0
	return group.Servers
}

// getRank orders the servers of a domain alike for all leaders of a group, and differently for each group.
func (v Vacancy) getRank(server kv.ServerID) uint64 {
	var buffer []byte
	for _, id := range append(v[:], server) {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(id))
	}
	return xxhash.Sum64(buffer)
}

// Offer is a positive answer to an OfferRequest, or with IsWithdrawn a negative answer to an invitation.
type Offer struct {
	// ShareCount is the result of Receiver.GetShareCount.
	ShareCount  int     `cbor:"1,keyasint"`
	Vacancy     Vacancy `cbor:"2,keyasint"`
	IsWithdrawn bool    `cbor:"3,keyasint,omitzero"`
}
