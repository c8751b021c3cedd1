package backup

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/admin"
	"github.com/stripedns/stripedns/internal/meta"
)

// credentialEntry is a meta.Credential in a form that does not change with the metadata format.
type credentialEntry struct {
	IsToken   bool   `json:"is_token"`
	Name      string `json:"name"`
	Algorithm string `json:"algorithm,omitempty"`
	// Secret is the key, or the hash of the token.
	Secret []byte      `json:"secret"`
	Scope  admin.Scope `json:"scope"`
}

func encodeCredential(credential *meta.Credential) credentialEntry {
	return credentialEntry{
		IsToken: credential.Kind == meta.APIToken, Name: credential.Name, Algorithm: credential.Algorithm,
		Secret: credential.Secret, Scope: admin.FormatScope(credential.Scope),
	}
}

func (e *credentialEntry) decode() (meta.Credential, error) {
	scope, err := e.Scope.Parse()
	if err != nil {
		return meta.Credential{}, fmt.Errorf("credential %s: %w", e.Name, err)
	}
	credential := meta.Credential{Kind: meta.TSIGKey, Name: e.Name, Algorithm: e.Algorithm, Secret: e.Secret, Scope: scope}
	if e.IsToken {
		credential.Kind = meta.APIToken
	}
	return credential, nil
}
