package admin

import (
	"cmp"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// Scope is a access.Scope in presentation format.
type Scope struct {
	Zones      []string `json:"zones,omitempty"`
	Subtrees   []string `json:"subtrees,omitempty"`
	Types      []string `json:"types,omitempty"`
	IsReadOnly bool     `json:"read_only"`
	// AllowsApex is nil for catalog.ApexDefault.
	AllowsApex   *bool `json:"apex,omitempty"`
	IsMonitoring bool  `json:"monitoring,omitempty"`
	IsOperator   bool  `json:"operator,omitempty"`
	// AllowsGateways is nil for the default.
	AllowsGateways *bool `json:"gateways,omitempty"`
	// DeletionLimit is nil for no limit.
	DeletionLimit *DeletionLimit `json:"deletion_limit,omitempty"`
}

// DeletionLimit is a access.DeletionLimit in presentation format.
type DeletionLimit struct {
	Count         uint32 `json:"count"`
	PeriodSeconds int64  `json:"period_seconds"`
}

// Parse returns the zero value for nil.
func (l *DeletionLimit) Parse() access.DeletionLimit {
	if l == nil {
		return access.DeletionLimit{}
	}
	return access.DeletionLimit{Count: l.Count, Period: time.Duration(l.PeriodSeconds) * time.Second}
}

// FormatScope is the inverse of Scope.Parse.
func FormatScope(scope access.Scope) Scope {
	formatted := Scope{
		Zones:          formatAll(scope.Zones, catalog.Name.String),
		Subtrees:       formatAll(scope.Subtrees, catalog.Name.String),
		Types:          formatAll(scope.Types, func(recordType uint16) string { return dns.Type(recordType).String() }),
		IsReadOnly:     scope.IsReadOnly,
		IsMonitoring:   scope.IsMonitoring,
		IsOperator:     scope.IsOperator,
		AllowsGateways: scope.AllowsGateways,
	}
	if scope.Apex != access.ApexDefault {
		formatted.AllowsApex = new(scope.AllowsApex())
	}
	if limit := scope.DeletionLimit; limit.IsSet() {
		formatted.DeletionLimit = &DeletionLimit{Count: limit.Count, PeriodSeconds: int64(limit.Period / time.Second)}
	}
	return formatted
}

// Parse converts the names and types to wire format.
func (s Scope) Parse() (access.Scope, error) {
	zones, zonesErr := parseAll(s.Zones, catalog.ParseName)
	subtrees, subtreesErr := parseAll(s.Subtrees, catalog.ParseName)
	types, typesErr := parseAll(s.Types, zonefile.ParseType)
	scope := access.Scope{Zones: zones, Subtrees: subtrees, Types: types, IsReadOnly: s.IsReadOnly, IsMonitoring: s.IsMonitoring || s.IsOperator}
	scope.AllowsGateways, scope.IsOperator, scope.DeletionLimit = s.AllowsGateways, s.IsOperator, s.DeletionLimit.Parse()
	if s.AllowsApex != nil {
		scope.Apex = access.ApexForbidden
		if *s.AllowsApex {
			scope.Apex = access.ApexAllowed
		}
	}
	return scope, cmp.Or(zonesErr, subtreesErr, typesErr)
}

func formatAll[T any](values []T, format func(T) string) (texts []string) {
	for _, value := range values {
		texts = append(texts, format(value))
	}
	return texts
}

func parseAll[T any](texts []string, parse func(string) (T, error)) (values []T, err error) {
	for _, text := range texts {
		value, err := parse(text)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
