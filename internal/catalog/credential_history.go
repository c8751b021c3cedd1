package catalog

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/stripedns/stripedns/internal/kv"
)

// GetAuthorID returns the ID under which the history lists the credential's changes. It is a hash of the kind and the name, so
// it outlasts a rotation and the recovery of a lost catalog.
func (c *Credential) GetAuthorID() kv.AuthorID {
	return max(kv.AuthorID(xxhash.Sum64String(string(c.getKey()))), 1)
}

// maxRevokedAuthors bounds State.RevokedAuthors. The history shows only the ID of an earlier one.
const maxRevokedAuthors = 4096

// recordRevokedAuthor keeps the name of a credential that may have changes in a history.
func (s *State) recordRevokedAuthor(credential *Credential) {
	if s.GetFormat() >= kv.Format4 && !credential.Scope.IsMonitoring && !credential.Scope.IsReadOnly {
		others := slices.DeleteFunc(slices.Clone(s.RevokedAuthors), func(key credentialKey) bool { return key == credential.getKey() })
		s.RevokedAuthors = appendBounded(others, credential.getKey(), maxRevokedAuthors)
	}
}

// ListAuthors returns the credentials, and the kinds and names of those that were revoked.
func (s *State) ListAuthors() []*Credential {
	authors := s.ListCredentials()
	for _, key := range s.RevokedAuthors {
		if len(key) > 0 && s.credentials.get(key) == nil {
			authors = append(authors, &Credential{Kind: CredentialKind(key[0]), Name: string(key[1:])})
		}
	}
	return authors
}
