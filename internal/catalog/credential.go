package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

// FindCredential returns the credential with this name, or nil. The name of a TSIG key may have any
// letter case.
func (s *State) FindCredential(kind access.Kind, name string) *access.Credential {
	return s.credentials.get(access.MakeKey(kind, name))
}

// FindAPIToken returns the credential of the token that a client presented, or nil.
func (s *State) FindAPIToken(token string) *access.Credential {
	return s.tokensByHash.get(string(access.HashToken(token)))
}

// ListCredentials returns the credentials, sorted by kind and name.
func (s *State) ListCredentials() []*access.Credential { return s.credentials.listValues() }

// IsCredentialCurrent reports whether credential, found in this or an older State, has been neither
// revoked nor rotated.
func (s *State) IsCredentialCurrent(credential *access.Credential) bool {
	return s.checkAuthor(credential.GetAuthor()) == nil
}

// CreateCredential stores a new credential. It returns ErrExists if the name is in use. It needs no
// publication, because a front end refreshes its catalog when it meets an unknown credential.
func (o *credentialOperations) CreateCredential(ctx context.Context, credential access.Credential) error {
	_, _, err := o.submit(ctx, &putCredential{Credential: credential})
	return err
}

// ReplaceCredential rotates a credential: it replaces the secret and scope stored under the same
// name. When it returns nil, the previous secret cannot write through any front end. After
// ErrUnpublished the new secret is valid, and PublishRevocations withdraws the previous one.
// Unless credential.Version is 0, the result is ErrConflict if the stored credential has another.
func (o *credentialOperations) ReplaceCredential(ctx context.Context, credential access.Credential) error {
	_, err := o.submitAndPublish(ctx, &putCredential{Credential: credential, IsReplacement: true, ReplacedVersion: credential.Version})
	return err
}

// RevokeCredential deletes a credential. When it returns nil or ErrNotFound, the credential cannot
// write through any front end.
func (o *credentialOperations) RevokeCredential(ctx context.Context, kind access.Kind, name string) error {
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

type putCredential struct {
	Credential    access.Credential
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
	if stored := state.credentials.get(credential.GetKey()); stored != nil && c.ReplacedVersion != 0 {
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
	if state.credentials.get(credential.GetKey()) != nil {
		return fmt.Errorf("%s %q %w", credential.Kind, credential.Name, ErrExists)
	}
	credential.Version = state.Version
	state.credentials.put(credential.GetKey(), &credential)
	if credential.Kind == access.APIToken {
		if other := state.tokensByHash.get(string(credential.Secret)); other != nil {
			return fmt.Errorf("API token %q with the same secret %w", other.Name, ErrExists)
		}
		state.tokensByHash.put(string(credential.Secret), &credential)
	}
	return nil
}

type revokeCredential struct {
	Kind access.Kind
	Name string
}

func (c *revokeCredential) apply(state *State) error {
	credential := state.FindCredential(c.Kind, c.Name)
	if credential == nil {
		return fmt.Errorf("%s %q %w", c.Kind, c.Name, ErrNotFound)
	}
	state.credentials.remove(credential.GetKey())
	if credential.Kind == access.APIToken {
		state.tokensByHash.remove(string(credential.Secret))
	}
	state.CredentialVersion = state.Version
	state.recordRevokedAuthor(credential)
	return state.abortChangesOf(credential.GetAuthor())
}
