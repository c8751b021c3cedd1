package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// Secret is a new TSIG key or API token, in the form that its owner uses.
type Secret struct {
	// TSIG holds the name of either kind; its other fields are empty for a token.
	config.TSIG
	Token string `json:"token,omitempty"`
}

func generateCredential(kind access.Kind, name string, scope access.Scope) (access.Credential, Secret) {
	if kind == access.APIToken {
		credential, token := access.NewAPIToken(name, scope)
		return credential, Secret{TSIG: config.TSIG{Name: name}, Token: token}
	}
	credential := access.NewTSIGKey(name, scope)
	return credential, Secret{TSIG: provision.DescribeKey(&credential)}
}

// MayBeStored reports whether a new secret can be valid after an operation that returned err. Its
// owner must then receive it, because nobody else can recover it.
func MayBeStored(err error) bool {
	return err == nil || errors.Is(err, catalog.ErrUnpublished) || errors.Is(err, kv.ErrUnknownOutcome) || errors.Is(err, errFileNotUpdated)
}

var errFileNotUpdated = errors.New("the new secret is valid, but the cluster file still has the old one")

// CheckZonesExist returns ErrNotFound for the first of zones that is not served.
func (s *Session) CheckZonesExist(ctx context.Context, zones []catalog.Name) error {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	for _, name := range zones {
		if state.FindZone(name) == nil {
			return fmt.Errorf("zone %s %w", name, catalog.ErrNotFound)
		}
	}
	return nil
}

// CreateCredential stores a credential with a random secret. See MayBeStored.
func (s *Session) CreateCredential(ctx context.Context, kind access.Kind, name string, scope access.Scope) (Secret, error) {
	if _, err := catalog.ParseName(name); err != nil && kind == access.TSIGKey {
		return Secret{}, err
	}
	credential, secret := generateCredential(kind, name, scope)
	return secret, s.storeCredential(ctx, credential, false)
}

// storeCredential creates or replaces a credential that has its secret.
func (s *Session) storeCredential(ctx context.Context, credential access.Credential, isReplacement bool) (err error) {
	if credential, err = s.TSIGSecrets.Prepare(ctx, credential); err != nil {
		return err
	}
	if isReplacement {
		return s.Catalog.ReplaceCredential(ctx, credential)
	}
	return s.Catalog.CreateCredential(ctx, credential)
}

// ImportKey stores a TSIG key that exists elsewhere.
func (s *Session) ImportKey(ctx context.Context, key config.TSIG, scope access.Scope) (err error) {
	credential := access.NewTSIGKey(key.Name, scope)
	credential.Algorithm = dns.Fqdn(key.Algorithm)
	if credential.Secret, err = key.DecodeSecret(); err != nil {
		return err
	}
	return s.storeCredential(ctx, credential, false)
}

// FindCredential returns the stored credential. The final dot of a key's name is optional.
func (s *Session) FindCredential(ctx context.Context, kind access.Kind, name string) (*access.Credential, error) {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if credential := state.FindCredential(kind, name); credential != nil {
		return credential, nil
	}
	return nil, fmt.Errorf("%s %q: %w", kind, name, catalog.ErrNotFound)
}

// RotateCredential gives a credential a new random secret, and keeps its scope and algorithm. If it
// is one of the cluster file's own, that file is updated. allowsGateways, unless nil, replaces that field of the scope. See MayBeStored.
func (s *Session) RotateCredential(ctx context.Context, kind access.Kind, name string, allowsGateways *bool) (Secret, error) {
	old, err := s.FindCredential(ctx, kind, name)
	if err != nil {
		return Secret{}, err
	}
	credential, secret := generateCredential(kind, old.Name, old.Scope)
	if kind == access.TSIGKey {
		credential.Algorithm, credential.Scope.AllowsGateways = old.Algorithm, cmp.Or(allowsGateways, old.Scope.AllowsGateways)
		secret.TSIG = provision.DescribeKey(&credential)
	}
	credential.Version = old.Version
	if !s.IsOwnCredential(old) {
		return secret, s.storeCredential(ctx, credential, true)
	}
	// The file's lock also covers the change of the catalog, so that overlapping rotations change both in the same order.
	isStored := false
	editErr := config.EditCluster(s.Path, func(file *config.Cluster) error {
		err = s.storeCredential(ctx, credential, true)
		if isStored = err == nil || errors.Is(err, catalog.ErrUnpublished); !isStored {
			return err
		}
		if kind == access.TSIGKey {
			file.TSIG = secret.TSIG
		} else {
			file.APIToken = secret.Token
		}
		return nil
	})
	if editErr != nil && isStored {
		return secret, fmt.Errorf("%w: %w", errFileNotUpdated, editErr)
	}
	return secret, cmp.Or(editErr, err)
}

// IsOwnCredential reports whether credential is the TSIG key or the API token that the cluster file holds.
func (s *Session) IsOwnCredential(credential *access.Credential) bool {
	if credential.Kind == access.TSIGKey {
		return credential.Name == s.File.TSIG.Name
	}
	return credential.Name == provision.AdminName
}
