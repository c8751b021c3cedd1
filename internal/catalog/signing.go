package catalog

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/kv"
)

// Signing is the public state of a zone that the cluster signs. Package dnssec interprets it. Times
// are in Unix seconds. It is immutable once shared.
type Signing struct {
	// Version is the catalog version of the last change; 0 for the state that came with the zone.
	Version kv.CatalogVersion `cbor:",omitempty"`
	Policy  SigningPolicy
	Keys    []SigningKey
	// KeyTTL is the TTL of the DNSKEY records, and ParentTTL that of the parent's DS records.
	KeyTTL, ParentTTL uint32
	// MaxTTL bounds the time for which a cache can use any signature of the active keys. It is raised before such a
	// signature is stored. A ZSK that retires takes the value with it, and the count starts again.
	MaxTTL            uint32
	OfflineSignatures []OfflineSignature `cbor:",omitempty"`
	// CompletedAt is when a scan first found that the records match Keys; 0 until then.
	CompletedAt int64 `cbor:",omitempty"`
	// ScannedAt is when the last scan began, after which no signature expires before EarliestExpiry.
	ScannedAt, EarliestExpiry int64
	// RefreshSeconds is the sum of REFRESH and RETRY of the SOA record at the last scan. Until OldRefreshEndsAt, a
	// secondary may still follow earlier, longer timers.
	RefreshSeconds   int64 `cbor:",omitempty"`
	OldRefreshEndsAt int64 `cbor:",omitempty"`
	// KeysStoredAfter is the catalog version that the author of a change had read before it stored the new private keys, if
	// any. It means nothing in another cluster.
	KeysStoredAfter kv.CatalogVersion `cbor:",omitempty" json:"-"`
}

// SigningPolicy holds what the operator chooses.
type SigningPolicy struct {
	// IsOptOut leaves delegations without DS records out of the NSEC3 chain.
	IsOptOut        bool `cbor:",omitempty"`
	ValiditySeconds int64
	// ZSKLifetimeSeconds is 0 if ZSKs roll only on request.
	ZSKLifetimeSeconds int64
	// PropagationSeconds is the time within which every secondary has a change.
	PropagationSeconds int64
	CDS                CDSMode `cbor:",omitempty"`
	// Colocation applies to each import of the zone. A value other than ColocationAutomatic needs kv.Format4.
	Colocation Colocation `cbor:",omitempty" json:",omitempty"`
}

// CDSMode selects the zone's CDS and CDNSKEY records. The values are part of the disk format.
type CDSMode uint8

// The modes of CDS records.
const (
	CDSDuringRollover CDSMode = iota
	CDSAlways
	// CDSDelete asks the parent to remove the DS records (RFC 8078, section 4).
	CDSDelete
)

var cdsModeNames = []string{"rollover", "always", "delete"}

func (m CDSMode) String() string { return cdsModeNames[m] }

// ParseCDSMode is the inverse of CDSMode.String.
func ParseCDSMode(text string) (CDSMode, error) {
	index := slices.Index(cdsModeNames, strings.ToLower(text))
	if index < 0 {
		return 0, fmt.Errorf("the CDS mode is %q, expected one of %q", text, cdsModeNames)
	}
	return CDSMode(index), nil
}

// KeyState is the stage of a key's life. The values are part of the disk format.
type KeyState uint8

// A key passes through the states up to KeyRetired in this order. Only a KSK is ever ready.
const (
	// KeyPending is not in the zone yet.
	KeyPending KeyState = iota + 1
	// KeyPublished is in the DNSKEY RRset, but resolvers may not have seen it.
	KeyPublished
	// KeyReady waits for its DS record at the parent.
	KeyReady
	KeyActive
	// KeyRetired stays in the DNSKEY RRset while resolvers may hold its signatures or its DS record.
	KeyRetired
	// KeyStandby is a KSK that is published and signs, but has no DS record.
	KeyStandby
	// KeyForeign is only published. It belongs to another operator (RFC 8901). If it is a KSK, the parent should have its DS record.
	KeyForeign
	// KeyIntroduced and KeyWithdrawn are ZSKs that sign before and after their algorithm is in the DNSKEY RRset.
	KeyIntroduced
	KeyWithdrawn
)

func (s KeyState) String() string {
	return [...]string{
		"unknown", "pending", "published", "ready", "active", "retired", "standby", "foreign", "introduced", "withdrawn", "unknown",
	}[min(s, KeyWithdrawn+1)]
}

// SigningKey is a public key in one role. A combined signing key is listed once for each.
type SigningKey struct {
	// Data is that of the DNSKEY record.
	Data  []byte
	IsKSK bool `cbor:",omitempty"`
	// IsOffline says that no signer has the private key.
	IsOffline bool `cbor:",omitempty"`
	State     KeyState
	// DueAt is when a pending key is to be published.
	DueAt int64 `cbor:",omitempty"`
	// CompletedAt is the first Signing.CompletedAt since the key got its state, so that the steps of other keys do not
	// restart its wait. MaxTTL is the Signing.MaxTTL with which a ZSK retired.
	CompletedAt int64  `cbor:",omitempty"`
	MaxTTL      uint32 `cbor:",omitempty"`
}

// IsSigning reports whether the key signs the RRsets of its role. Every published KSK of this operator does.
func (k *SigningKey) IsSigning() bool {
	if k.IsKSK {
		return k.State != KeyPending && k.State != KeyForeign
	}
	return k.State == KeyActive || k.State == KeyIntroduced || k.State == KeyWithdrawn
}

// IsPublished reports whether the key is in the DNSKEY RRset.
func (k *SigningKey) IsPublished() bool {
	return k.State != KeyPending && k.State != KeyIntroduced && k.State != KeyWithdrawn
}

// OfflineSignature is the data of an RRSIG record by an offline KSK, with the SHA-256 digest of the RRset that it covers.
type OfflineSignature struct {
	Digest [32]byte
	Data   []byte
}

// Clone returns a copy whose fields and keys may be changed.
func (s *Signing) Clone() *Signing {
	clone := *s
	clone.Keys = slices.Clone(s.Keys)
	return &clone
}

// HasKey reports whether one of the keys, in any state, has this DNSKEY data.
func (s *Signing) HasKey(data []byte) bool {
	return slices.ContainsFunc(s.Keys, func(key SigningKey) bool { return bytes.Equal(key.Data, data) })
}

// Validate checks what package dnssec relies on.
func (s *Signing) Validate() error {
	const minKeySize, minSignatureSize = 5, 19
	var hasKSK, hasZSK bool
	for _, key := range s.Keys {
		if len(key.Data) < minKeySize || key.State < KeyPending || key.State > KeyWithdrawn {
			return fmt.Errorf("signing key of %d bytes in state %d: %w", len(key.Data), key.State, ErrInvalid)
		}
		hasKSK, hasZSK = hasKSK || key.State == KeyActive && key.IsKSK, hasZSK || key.State == KeyActive && !key.IsKSK
	}
	if !hasKSK || !hasZSK || s.Policy.ValiditySeconds <= 0 || s.Policy.CDS > CDSDelete ||
		slices.ContainsFunc(s.OfflineSignatures, func(loaded OfflineSignature) bool { return len(loaded.Data) < minSignatureSize }) {
		return fmt.Errorf("signing needs an active KSK, an active ZSK, a positive validity, a known CDS mode and whole signatures: %w", ErrInvalid)
	}
	return nil
}

// SetSigning replaces the state that has next.Version, or returns ErrConflict. It does not publish the
// change, so writes that were signed under the previous state stay possible until Publish.
func (o *zoneOperations) SetSigning(ctx context.Context, id kv.ZoneID, next *Signing) error {
	return o.submitSigning(ctx, id, next, false)
}

func (o *zoneOperations) submitSigning(ctx context.Context, id kv.ZoneID, next *Signing, isCommand bool) error {
	_, _, err := o.submit(ctx, &setSigning{ID: id, Signing: *next, IsCommand: isCommand})
	return err
}

type setSigning struct {
	ID      kv.ZoneID
	Signing Signing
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
			entry.KeyBackup = entry.KeyBackup.markKeyCommand()
		}
		next, previous := c.Signing, entry.Signing
		next.Version, next.MaxTTL, entry.Signing = state.Version, max(next.MaxTTL, entry.Signing.MaxTTL), &next
		if index := next.findNewlyRetiredZSK(previous); index >= 0 {
			next.Keys = slices.Clone(next.Keys)
			next.Keys[index].MaxTTL, next.MaxTTL = next.MaxTTL, c.Signing.MaxTTL
		}
		return next.Validate()
	})
}

// findNewlyRetiredZSK returns the index of a retired ZSK that is active in previous, or -1.
func (s *Signing) findNewlyRetiredZSK(previous *Signing) int {
	return slices.IndexFunc(s.Keys, func(key SigningKey) bool {
		return !key.IsKSK && key.State == KeyRetired && slices.ContainsFunc(previous.Keys, func(old SigningKey) bool {
			return !old.IsKSK && old.State == KeyActive && bytes.Equal(old.Data, key.Data)
		})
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
		entry.Signing = entry.Signing.withMaxTTL(c.TTL)
		return nil
	})
}

func (s *Signing) withMaxTTL(ttl uint32) *Signing {
	next := *s
	next.MaxTTL = max(s.MaxTTL, ttl)
	return &next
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
