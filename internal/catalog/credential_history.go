package catalog

import (
	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
)

// GetAuthorID returns the ID under which the history lists the credential's changes. It is a hash of the kind and the name, so
// it outlasts a rotation and the recovery of a lost catalog.
func (c *Credential) GetAuthorID() kv.AuthorID { return c.getKey().getAuthorID() }

func (k credentialKey) getAuthorID() kv.AuthorID {
	return max(kv.AuthorID(xxhash.Sum64String(string(k))), 1)
}
