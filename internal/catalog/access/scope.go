package access

import (
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/schema"
)

// ApexAccess says whether a credential may change the records at the apex of a zone.
type ApexAccess uint8

// The values are part of the disk format.
const (
	// ApexDefault forbids it if Scope.Types includes NS. Such a credential manages delegations, and
	// must not be able to redirect the zone itself.
	ApexDefault ApexAccess = iota
	ApexAllowed
	ApexForbidden
)

// Scope limits a credential. An empty list does not limit it.
type Scope struct {
	// Zones lists apex names.
	Zones []schema.Name `cbor:",omitempty"`
	// Subtrees lists names; each allows itself and the names below it.
	Subtrees []schema.Name `cbor:",omitempty"`
	// Types lists record types.
	Types []uint16 `cbor:",omitempty"`
	// IsReadOnly forbids every change.
	IsReadOnly bool       `cbor:",omitempty"`
	Apex       ApexAccess `cbor:",omitempty"`
	// IsMonitoring allows the metrics and the status, and no zone.
	IsMonitoring bool `cbor:",omitempty"`
	// IsOperator extends IsMonitoring by the operations on the fleet.
	IsOperator bool `cbor:",omitempty"`
	// DeletionLimit needs kv.Format4. Use State.GetDeletionLimit, because it can change without Credential.Version.
	DeletionLimit DeletionLimit `cbor:",omitzero"`
	// AllowsGateways says whether gateways get the secret of a TSIG key. It is nil for the default of State.WithholdsKey.
	AllowsGateways *bool `cbor:",omitzero"`
}

// AllowsZone reports whether the scope includes any part of the zone.
func (s *Scope) AllowsZone(zone schema.Name) bool {
	return !s.IsMonitoring && (len(s.Zones) == 0 || slices.Contains(s.Zones, zone))
}

// AllowsName reports whether the scope includes some record type of a name in zone.
func (s *Scope) AllowsName(zone, name schema.Name) bool {
	return s.AllowsZone(zone) && (len(s.Subtrees) == 0 || slices.ContainsFunc(s.Subtrees, name.IsWithin))
}

// AllowsRRset reports whether the scope includes an RRset. Type ANY needs a scope without Types.
func (s *Scope) AllowsRRset(zone, name schema.Name, recordType uint16) bool {
	return s.AllowsName(zone, name) && (len(s.Types) == 0 || recordType != dns.TypeANY && slices.Contains(s.Types, recordType))
}

// AllowsWholeZone reports whether the scope includes every record of the zone, as a transfer needs.
func (s *Scope) AllowsWholeZone(zone schema.Name) bool { return s.AllowsRRset(zone, zone, dns.TypeANY) }

// AllowsCluster reports whether the scope includes every record of every zone.
func (s *Scope) AllowsCluster() bool {
	return !s.IsMonitoring && len(s.Zones)+len(s.Subtrees)+len(s.Types) == 0
}

// AllowsMonitoring reports whether the scope includes the metrics and the status of the cluster.
func (s *Scope) AllowsMonitoring() bool { return s.IsMonitoring || s.AllowsCluster() }

// AllowsChange reports whether the scope allows changing an RRset. Type ANY at the apex stands for the zone as a whole.
func (s *Scope) AllowsChange(zone, name schema.Name, recordType uint16) bool {
	return !s.IsReadOnly && s.AllowsRRset(zone, name, recordType) && (name != zone || s.AllowsApex()) &&
		(!s.IsLimitedToDelegations() || !hasWildcardLabel(zone, name))
}

// IsLimitedToDelegations reports whether the scope manages delegations, and must not redirect the zone itself.
func (s *Scope) IsLimitedToDelegations() bool {
	return s.Apex != ApexAllowed && slices.Contains(s.Types, dns.TypeNS)
}

// hasWildcardLabel also covers a name below a wildcard, which makes the wildcard exist as an empty non-terminal.
func hasWildcardLabel(zone, name schema.Name) bool {
	for ; len(name) > len(zone); name = name[1+name[0]:] {
		if name[:2] == "\x01*" {
			return true
		}
	}
	return false
}

// AllowsApex reports whether the scope may change records at the apex, as far as its other limits allow.
func (s *Scope) AllowsApex() bool {
	return s.Apex == ApexAllowed || s.Apex == ApexDefault && !slices.Contains(s.Types, dns.TypeNS)
}

// DeletionLimit allows a credential Count deletions in any Period; see package deletionlimit. The zero value allows any number.
type DeletionLimit struct {
	Count  uint32
	Period time.Duration
}

// IsSet reports whether there is a limit.
func (l DeletionLimit) IsSet() bool { return l != DeletionLimit{} }

func (l DeletionLimit) String() string { return fmt.Sprintf("%d in %v", l.Count, l.Period) }
