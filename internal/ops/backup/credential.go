package backup

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// credentialEntry is a access.Credential in a form that does not change with the catalog format.
type credentialEntry struct {
	IsToken   bool   `json:"is_token"`
	Name      string `json:"name"`
	Algorithm string `json:"algorithm,omitempty"`
	// Secret is the key, or the hash of the token.
	Secret []byte      `json:"secret"`
	Scope  admin.Scope `json:"scope"`
}

func encodeCredential(credential *access.Credential) credentialEntry {
	return credentialEntry{
		IsToken: credential.Kind == access.APIToken, Name: credential.Name, Algorithm: credential.Algorithm,
		Secret: credential.Secret, Scope: admin.FormatScope(credential.Scope),
	}
}

func (e *credentialEntry) decode() (access.Credential, error) {
	scope, err := e.Scope.Parse()
	if err != nil {
		return access.Credential{}, fmt.Errorf("credential %s: %w", e.Name, err)
	}
	credential := access.Credential{Kind: access.TSIGKey, Name: e.Name, Algorithm: e.Algorithm, Secret: e.Secret, Scope: scope}
	if e.IsToken {
		credential.Kind = access.APIToken
	}
	return credential, nil
}
