package catalog

import (
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

// maxRevokedAuthors bounds State.RevokedAuthors. The history shows only the ID of an earlier one.
const maxRevokedAuthors = 4096

// recordRevokedAuthor keeps the name of a credential that may have changes in a history.
func (s *State) recordRevokedAuthor(credential *access.Credential) {
	if s.GetFormat() >= kv.Format4 && !credential.Scope.IsMonitoring && !credential.Scope.IsReadOnly {
		others := slices.DeleteFunc(slices.Clone(s.RevokedAuthors), func(key access.Key) bool { return key == credential.GetKey() })
		s.RevokedAuthors = appendBounded(others, credential.GetKey(), maxRevokedAuthors)
	}
}

// ListAuthors returns the credentials, and the kinds and names of those that were revoked.
func (s *State) ListAuthors() []*access.Credential {
	authors := s.ListCredentials()
	for _, key := range s.RevokedAuthors {
		if len(key) > 0 && s.credentials.get(key) == nil {
			authors = append(authors, &access.Credential{Kind: access.Kind(key[0]), Name: string(key[1:])})
		}
	}
	return authors
}
