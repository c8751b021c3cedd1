package catalog

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	minSecretSize = 16
	maxSecretSize = 128
)

// tsigAlgorithms lists the algorithms that a key may have.
var tsigAlgorithms = []string{dns.HmacSHA256, dns.HmacSHA384, dns.HmacSHA512}

var tokenNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CredentialKind distinguishes TSIG keys from API tokens, which have separate namespaces.
type CredentialKind uint8

// The values are part of the disk format.
const (
	// TSIGKey authenticates RFC 2136 updates and zone transfers.
	TSIGKey CredentialKind = iota + 1
	// APIToken authenticates HTTP requests.
	APIToken
)

// String returns the term that messages use.
func (k CredentialKind) String() string {
	if k == TSIGKey {
		return "TSIG key"
	}
	return "API token"
}

// Credential is a TSIG key or an API token.
type Credential struct {
	Kind CredentialKind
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
	return Credential{Kind: APIToken, Name: name, Secret: hashToken(token), Scope: scope}, token
}

func hashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

type credentialKey string

func makeCredentialKey(kind CredentialKind, name string) credentialKey {
	if kind == TSIGKey {
		name = dns.CanonicalName(name)
	}
	return credentialKey(string(rune(kind)) + name)
}

func (c *Credential) getKey() credentialKey { return makeCredentialKey(c.Kind, c.Name) }

// FindCredential returns the credential with this name, or nil. The name of a TSIG key may have any
// letter case.
func (s *State) FindCredential(kind CredentialKind, name string) *Credential {
	return s.credentials.get(makeCredentialKey(kind, name))
}

// FindAPIToken returns the credential of the token that a client presented, or nil.
func (s *State) FindAPIToken(token string) *Credential {
	return s.tokensByHash.get(string(hashToken(token)))
}

// ListCredentials returns the credentials, sorted by kind and name.
func (s *State) ListCredentials() []*Credential { return s.credentials.listValues() }

// IsCredentialCurrent reports whether credential, found in this or an older State, has been neither
// revoked nor rotated.
func (s *State) IsCredentialCurrent(credential *Credential) bool {
	return s.checkAuthor(credential.getAuthor()) == nil
}

// CreateCredential stores a new credential. It returns ErrExists if the name is in use. It needs no
// publication, because a front end refreshes its catalog when it meets an unknown credential.
func (o *credentialOperations) CreateCredential(ctx context.Context, credential Credential) error {
	_, _, err := o.submit(ctx, &putCredential{Credential: credential})
	return err
}

// ReplaceCredential rotates a credential: it replaces the secret and scope stored under the same
// name. When it returns nil, the previous secret cannot write through any front end. After
// ErrUnpublished the new secret is valid, and PublishRevocations withdraws the previous one.
// Unless credential.Version is 0, the result is ErrConflict if the stored credential has another.
func (o *credentialOperations) ReplaceCredential(ctx context.Context, credential Credential) error {
	_, err := o.submitAndPublish(ctx, &putCredential{Credential: credential, IsReplacement: true, ReplacedVersion: credential.Version})
	return err
}

// RevokeCredential deletes a credential. When it returns nil or ErrNotFound, the credential cannot
// write through any front end.
func (o *credentialOperations) RevokeCredential(ctx context.Context, kind CredentialKind, name string) error {
	_, _, err := o.submit(ctx, &revokeCredential{Kind: kind, Name: name})
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	// Publish in any case: an earlier attempt may have failed between its two steps.
	if publishErr := o.Publish(ctx, o.GetState().Version); publishErr != nil {
		return fmt.Errorf("revoke %s %q: %w: %w", kind, name, ErrUnpublished, publishErr)
	}
	return err
}

// PublishRevocations completes the revocations and rotations of the cached State that ended with ErrUnpublished.
func (o *credentialOperations) PublishRevocations(ctx context.Context) error {
	return o.Publish(ctx, o.GetState().CredentialVersion)
}

// Validate checks the name, the algorithm, the size of the secret and the scope.
func (c *Credential) Validate() error {
	switch c.Kind {
	case TSIGKey:
		if name, err := ParseName(c.Name); err != nil || name.String() != c.Name {
			return fmt.Errorf("TSIG key name %q is not a lower-case domain name with a final dot: %w", c.Name, ErrInvalid)
		}
		if !slices.Contains(tsigAlgorithms, c.Algorithm) {
			return fmt.Errorf("TSIG algorithm %q is not one of %v: %w", c.Algorithm, tsigAlgorithms, ErrInvalid)
		}
	case APIToken:
		if !tokenNamePattern.MatchString(c.Name) {
			return fmt.Errorf("API token name %q does not match %s: %w", c.Name, tokenNamePattern, ErrInvalid)
		}
	default:
		return fmt.Errorf("credential kind %d: %w", c.Kind, ErrInvalid)
	}
	if len(c.Secret) < minSecretSize || len(c.Secret) > maxSecretSize {
		return fmt.Errorf("secret has %d bytes, expected %d to %d: %w", len(c.Secret), minSecretSize, maxSecretSize, ErrInvalid)
	}
	for _, name := range slices.Concat(c.Scope.Zones, c.Scope.Subtrees) {
		if err := name.validate(); err != nil {
			return err
		}
	}
	return nil
}

type putCredential struct {
	Credential    Credential
	IsReplacement bool
	// ReplacedVersion, unless 0, is the version from which Credential has its scope.
	ReplacedVersion kv.CatalogVersion `cbor:",omitempty"`
}

func (c *putCredential) apply(state *State) error {
	credential := c.Credential
	if err := credential.Validate(); err != nil {
		return err
	}
	if credential.Scope.IsOperator && state.GetFormat() < kv.Format4 {
		return fmt.Errorf("an operator's token needs storage format %d: %w", kv.Format4, kv.ErrUpgradeRequired)
	}
	if stored := state.credentials.get(credential.getKey()); stored != nil && c.ReplacedVersion != 0 {
		if stored.Version != c.ReplacedVersion {
			return fmt.Errorf("the rotation of %s %q %w", credential.Kind, credential.Name, ErrConflict)
		}
		credential.Scope.DeletionLimit = stored.Scope.DeletionLimit // It changes without the version.
	}
	if err := state.checkDeletionLimit(credential.Scope.DeletionLimit); err != nil {
		return err
	}
	if c.IsReplacement {
		if err := (&revokeCredential{Kind: credential.Kind, Name: credential.Name}).apply(state); err != nil {
			return err
		}
	}
	if state.credentials.get(credential.getKey()) != nil {
		return fmt.Errorf("%s %q %w", credential.Kind, credential.Name, ErrExists)
	}
	credential.Version = state.Version
	state.credentials.put(credential.getKey(), &credential)
	if credential.Kind == APIToken {
		if other := state.tokensByHash.get(string(credential.Secret)); other != nil {
			return fmt.Errorf("API token %q with the same secret %w", other.Name, ErrExists)
		}
		state.tokensByHash.put(string(credential.Secret), &credential)
	}
	return nil
}

type revokeCredential struct {
	Kind CredentialKind
	Name string
}

func (c *revokeCredential) apply(state *State) error {
	credential := state.FindCredential(c.Kind, c.Name)
	if credential == nil {
		return fmt.Errorf("%s %q %w", c.Kind, c.Name, ErrNotFound)
	}
	state.credentials.remove(credential.getKey())
	if credential.Kind == APIToken {
		state.tokensByHash.remove(string(credential.Secret))
	}
	state.CredentialVersion = state.Version
	state.recordRevokedAuthor(credential)
	return state.abortChangesOf(credential.getAuthor())
}
