// Package zonekeys defines the public state of the keys of a zone that the cluster signs, and the record of their backup.
// The catalog stores both, and package dnssec interprets the state.
package zonekeys

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog/schema"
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
			return fmt.Errorf("signing key of %d bytes in state %d: %w", len(key.Data), key.State, schema.ErrInvalid)
		}
		hasKSK, hasZSK = hasKSK || key.State == KeyActive && key.IsKSK, hasZSK || key.State == KeyActive && !key.IsKSK
	}
	if !hasKSK || !hasZSK || s.Policy.ValiditySeconds <= 0 || s.Policy.CDS > CDSDelete ||
		slices.ContainsFunc(s.OfflineSignatures, func(loaded OfflineSignature) bool { return len(loaded.Data) < minSignatureSize }) {
		return fmt.Errorf("signing needs an active KSK, an active ZSK, a positive validity, a known CDS mode and whole signatures: %w", schema.ErrInvalid)
	}
	return nil
}

// FindNewlyRetiredZSK returns the index of a retired ZSK that is active in previous, or -1.
func (s *Signing) FindNewlyRetiredZSK(previous *Signing) int {
	return slices.IndexFunc(s.Keys, func(key SigningKey) bool {
		return !key.IsKSK && key.State == KeyRetired && slices.ContainsFunc(previous.Keys, func(old SigningKey) bool {
			return !old.IsKSK && old.State == KeyActive && bytes.Equal(old.Data, key.Data)
		})
	})
}

// WithMaxTTL returns a copy whose MaxTTL is at least ttl.
func (s *Signing) WithMaxTTL(ttl uint32) *Signing {
	next := *s
	next.MaxTTL = max(s.MaxTTL, ttl)
	return &next
}

// NeedsPrivateKey reports whether the signers must hold the key. A retired ZSK signs nothing more, and may never have been imported.
func (k *SigningKey) NeedsPrivateKey() bool {
	return !k.IsOffline && (k.IsKSK || k.State != KeyRetired)
}

// Colocation selects whether an NSEC3 zone is colocated. The values are part of the disk format.
type Colocation uint8

// The choices of colocation.
const (
	ColocationAutomatic Colocation = iota
	ColocationAlways
	ColocationNever
)
