// Package access defines TSIG keys and API tokens, and what their scopes allow. The catalog stores them.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	minSecretSize = 16
	maxSecretSize = 128
)

// tsigAlgorithms lists the algorithms that a key may have.
var tsigAlgorithms = []string{dns.HmacSHA256, dns.HmacSHA384, dns.HmacSHA512}

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Kind distinguishes TSIG keys from API tokens, which have separate namespaces.
type Kind uint8

// The values are part of the disk format.
const (
	// TSIGKey authenticates RFC 2136 updates and zone transfers.
	TSIGKey Kind = iota + 1
	// APIToken authenticates HTTP requests.
	APIToken
)

// String returns the term that messages use.
func (k Kind) String() string {
	if k == TSIGKey {
		return "TSIG key"
	}
	return "API token"
}

// Credential is a TSIG key or an API token.
type Credential struct {
	Kind Kind
	// Name is, for a TSIG key, a lower-case domain name in presentation format with the final dot.
	Name string
	// Algorithm is one of tsigAlgorithms; empty for a token.
	Algorithm string `cbor:",omitempty"`
	// Secret is the HMAC key, or a hash of the token or of a withheld key.
	Secret []byte
	// IsWithheld says that only the servers have the secret of this TSIG key, in a tsigstore.Store.
	IsWithheld bool `cbor:",omitempty"`
	Scope      Scope
	// Version is the catalog version that stored the credential; a rotation changes it.
	Version kv.CatalogVersion
}

// NewTSIGKey returns an HMAC-SHA256 key with a random secret. name is in presentation format.
func NewTSIGKey(name string, scope Scope) Credential {
	secret := make([]byte, sha256.Size)
	_, _ = rand.Read(secret) // crypto/rand.Read never returns an error.
	return Credential{Kind: TSIGKey, Name: dns.CanonicalName(name), Algorithm: dns.HmacSHA256, Secret: secret, Scope: scope}
}

// NewAPIToken returns a random token, and the credential that holds its hash.
func NewAPIToken(name string, scope Scope) (credential Credential, token string) {
	token = rand.Text()
	return Credential{Kind: APIToken, Name: name, Secret: HashToken(token), Scope: scope}, token
}

// HashToken returns the Credential.Secret of an API token.
func HashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// Key identifies a credential by its kind and name.
type Key string

// MakeKey ignores the letter case of the name of a TSIG key.
func MakeKey(kind Kind, name string) Key {
	if kind == TSIGKey {
		name = dns.CanonicalName(name)
	}
	return Key(string(rune(kind)) + name)
}

// GetKey returns the key of the credential, which a rotation does not change.
func (c *Credential) GetKey() Key { return MakeKey(c.Kind, c.Name) }

// Validate checks the name, the algorithm, the size of the secret and the scope.
func (c *Credential) Validate() error {
	switch c.Kind {
	case TSIGKey:
		if name, err := schema.ParseName(c.Name); err != nil || name.String() != c.Name {
			return fmt.Errorf("TSIG key name %q is not a lower-case domain name with a final dot: %w", c.Name, schema.ErrInvalid)
		}
		if !slices.Contains(tsigAlgorithms, c.Algorithm) {
			return fmt.Errorf("TSIG algorithm %q is not one of %v: %w", c.Algorithm, tsigAlgorithms, schema.ErrInvalid)
		}
	case APIToken:
		if !tokenNamePattern.MatchString(c.Name) {
			return fmt.Errorf("API token name %q does not match %s: %w", c.Name, tokenNamePattern, schema.ErrInvalid)
		}
	default:
		return fmt.Errorf("credential kind %d: %w", c.Kind, schema.ErrInvalid)
	}
	if len(c.Secret) < minSecretSize || len(c.Secret) > maxSecretSize {
		return fmt.Errorf("secret has %d bytes, expected %d to %d: %w", len(c.Secret), minSecretSize, maxSecretSize, schema.ErrInvalid)
	}
	for _, name := range slices.Concat(c.Scope.Zones, c.Scope.Subtrees) {
		if err := name.Validate(); err != nil {
			return err
		}
	}
	return nil
}

// GetAuthorID returns the ID under which the history lists the credential's changes. It is a hash of the kind and the name, so
// it outlasts a rotation and the recovery of a lost catalog.
func (c *Credential) GetAuthorID() kv.AuthorID {
	return max(kv.AuthorID(xxhash.Sum64String(string(c.GetKey()))), 1)
}

// Author identifies one secret of a credential. The zero value is an administrator or the controller.
type Author struct {
	Key     Key
	Version kv.CatalogVersion
}

// GetAuthor returns the present secret of the credential as an Author.
func (c *Credential) GetAuthor() Author { return Author{Key: c.GetKey(), Version: c.Version} }
