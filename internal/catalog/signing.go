package catalog

import (
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/kv"
)

// SetSigning replaces the state that has next.Version, or returns ErrConflict. It does not publish the
// change, so writes that were signed under the previous state stay possible until Publish.
func (o *zoneOperations) SetSigning(ctx context.Context, id kv.ZoneID, next *zonekeys.Signing) error {
	return o.submitSigning(ctx, id, next, false)
}

func (o *zoneOperations) submitSigning(ctx context.Context, id kv.ZoneID, next *zonekeys.Signing, isCommand bool) error {
	_, _, err := o.submit(ctx, &setSigning{ID: id, Signing: *next, IsCommand: isCommand})
	return err
}

type setSigning struct {
	ID      kv.ZoneID
	Signing zonekeys.Signing
	// IsCommand says that an operator makes the change.
	IsCommand bool `cbor:",omitempty"`
}

func (c *setSigning) apply(state *State) error {
	return state.modifyZone(c.ID, func(entry *Zone) error {
		// An import that replaces the zone has copied its state.
		if entry.Signing == nil || entry.Signing.Version != c.Signing.Version || state.IsStaged(entry.Name) {
			return fmt.Errorf("change of the keys of zone %s %w", entry.Name, ErrConflict)
		}
		if err := state.admitKeys(entry.Name, &c.Signing, ErrConflict); err != nil {
			return err
		}
		if c.IsCommand {
			entry.KeyBackup = entry.KeyBackup.MarkKeyCommand()
		}
		next, previous := c.Signing, entry.Signing
		next.Version, next.MaxTTL, entry.Signing = state.Version, max(next.MaxTTL, entry.Signing.MaxTTL), &next
		if index := next.FindNewlyRetiredZSK(previous); index >= 0 {
			next.Keys = slices.Clone(next.Keys)
			next.Keys[index].MaxTTL, next.MaxTTL = next.MaxTTL, c.Signing.MaxTTL
		}
		return next.Validate()
	})
}

// RaiseMaxTTL makes Signing.MaxTTL at least ttl. Unlike SetSigning, it succeeds during a rebuild.
func (o *zoneOperations) RaiseMaxTTL(ctx context.Context, id kv.ZoneID, ttl uint32) error {
	_, _, err := o.submit(ctx, &raiseMaxTTL{ID: id, TTL: ttl})
	return err
}

type raiseMaxTTL struct {
	ID  kv.ZoneID
	TTL uint32
}

func (c *raiseMaxTTL) apply(state *State) error {
	if served := state.FindZoneByID(c.ID); served == nil || served.Signing == nil || served.Signing.MaxTTL >= c.TTL {
		return errUnchanged
	}
	return state.modifyZone(c.ID, func(entry *Zone) error {
		entry.Signing = entry.Signing.WithMaxTTL(c.TTL)
		return nil
	})
}

// ListSigners returns the servers that have the signing secret. A new one may still lack keys.
func (s *State) ListSigners() []kv.ServerID {
	return slices.DeleteFunc(slices.Clone(s.Signers), func(id kv.ServerID) bool { return s.FindServer(id) == nil })
}

// IsPlannedSigner returns Server.IsPlannedSigner, or false for an unknown server.
func (s *State) IsPlannedSigner(id kv.ServerID) bool {
	server := s.FindServer(id)
	return server != nil && server.IsPlannedSigner
}

// SetSigner records whether a server is a signer. That tells others where to send requests, and grants nothing.
func (o *zoneOperations) SetSigner(ctx context.Context, id kv.ServerID, isSigner bool) error {
	_, _, err := o.submit(ctx, &setSigner{ID: id, IsSigner: isSigner})
	return err
}

type setSigner struct {
	ID       kv.ServerID
	IsSigner bool
}

func (c *setSigner) apply(state *State) error {
	if state.IsPlannedSigner(c.ID) {
		state.Servers = slices.Clone(state.Servers)
		state.FindServer(c.ID).IsPlannedSigner = false
	}
	if !c.IsSigner {
		state.recordSignerRemoval(c.ID)
	}
	if state.Signers = slices.DeleteFunc(state.ListSigners(), func(id kv.ServerID) bool { return id == c.ID }); c.IsSigner {
		state.Signers = append(state.Signers, c.ID)
	}
	return nil
}
