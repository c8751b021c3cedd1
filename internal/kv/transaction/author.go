package transaction

import (
	"encoding/binary"

	"github.com/stripedns/stripedns/internal/kv"
)

// operationAuthored names the author of a mutation for the journal. A lock keeps the author until its release. It needs kv.Format4.
//
//	operationAuthored author:u32 mutation
const (
	operationAuthored  byte = 48
	authoredHeaderSize      = 1 + kv.AuthorIDSize
)

// encodeMutation returns the mutation at index as a write carries it.
func (c *ChangeSet) encodeMutation(index int) []byte {
	mutation := c.Mutations[index]
	if c.Author == 0 || !c.IsExclusive[index] {
		return mutation
	}
	header := append(make([]byte, 0, authoredHeaderSize+len(mutation)), operationAuthored)
	return append(binary.BigEndian.AppendUint32(header, uint32(c.Author)), mutation...)
}

// splitAuthor is the inverse of encodeMutation. mutation is empty only if encoded is.
func splitAuthor(encoded []byte) (author kv.AuthorID, mutation []byte) {
	if len(encoded) <= authoredHeaderSize || encoded[0] != operationAuthored {
		return 0, encoded
	}
	return kv.AuthorID(binary.BigEndian.Uint32(encoded[1:])), encoded[authoredHeaderSize:]
}
