package catalog

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

// The bounds of DeletionLimit.Period.
const minDeletionPeriod, maxDeletionPeriod = time.Second, 31 * 24 * time.Hour

func (s *State) checkDeletionLimit(limit access.DeletionLimit) error {
	switch {
	case !limit.IsSet():
		return nil
	case s.GetFormat() < kv.Format4:
		return fmt.Errorf("a limit on deletions needs storage format %d: %w", kv.Format4, kv.ErrUpgradeRequired)
	case limit.Period < minDeletionPeriod || limit.Period > maxDeletionPeriod || limit.Period%time.Second != 0:
		return fmt.Errorf("the period of the limit on deletions is %v, expected whole seconds from %v to %v: %w",
			limit.Period, minDeletionPeriod, maxDeletionPeriod, ErrInvalid)
	default:
		return nil
	}
}

// GetDeletionLimit returns the limit that credential, which may be from another State, has in s.
func (s *State) GetDeletionLimit(credential *access.Credential) access.DeletionLimit {
	return cmp.Or(s.credentials.get(credential.GetKey()), credential).Scope.DeletionLimit
}

// MakeCredentialKey returns the key of the credential's value in kv.CredentialZone. A rotation does not change it.
func (s *State) MakeCredentialKey(credential *access.Credential) kv.Key {
	return s.HashSecret.MakeKey(kv.CredentialZone, []byte(credential.GetKey()))
}

// SetDeletionLimit changes the limit of a credential, and keeps its secret. When it returns nil, every front end applies the limit.
func (o *credentialOperations) SetDeletionLimit(ctx context.Context, kind access.Kind, name string, limit access.DeletionLimit) error {
	_, err := o.submitAndPublish(ctx, &setDeletionLimit{Kind: kind, Name: name, Limit: limit})
	return err
}

type setDeletionLimit struct {
	Kind  access.Kind
	Name  string
	Limit access.DeletionLimit
}

func (c *setDeletionLimit) apply(state *State) error {
	stored := state.FindCredential(c.Kind, c.Name)
	switch {
	case stored == nil:
		return fmt.Errorf("%s %q %w", c.Kind, c.Name, ErrNotFound)
	case state.GetFormat() < kv.Format4:
		return kv.ErrUpgradeRequired
	}
	changed := *stored
	changed.Scope.DeletionLimit = c.Limit
	if state.credentials.put(changed.GetKey(), &changed); changed.Kind == access.APIToken {
		state.tokensByHash.put(string(changed.Secret), &changed)
	}
	state.CredentialVersion = state.Version
	return state.checkDeletionLimit(c.Limit)
}
