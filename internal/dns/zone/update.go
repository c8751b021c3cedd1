package zone

import (
	"fmt"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
)

// Update is one atomic change of a zone, as in RFC 2136.
type Update struct {
	Zone          []byte
	Prerequisites []Prerequisite
	Changes       []Change
	// IsStrict selects the rules of the HTTP API. A conflicting addition is refused instead of
	// ignored; the apex NS RRset can be deleted if the update adds another; and an SOA record replaces
	// the stored one whatever its serial.
	IsStrict bool
	// KeepsTransferable enables ReasonUntransferable, and refuses data that a secondary rejects. It is set for clients, and not for changes that a zone has had before.
	KeepsTransferable bool
}

// PrerequisiteKind selects a test. The values are part of the wire format.
type PrerequisiteKind uint8

// The first five are those of RFC 2136, section 2.4.
const (
	NameInUse PrerequisiteKind = iota + 1
	NameNotInUse
	RRsetExists
	RRsetAbsent
	// RRsetEquals requires that the RRset consists of exactly the data of all such prerequisites
	// with the same name and type.
	RRsetEquals
	// VersionEquals requires that the name's stripe has the given version; 0 if it does not exist.
	VersionEquals
)

// Prerequisite is a condition of an update. It uses those fields of Record that its kind needs.
type Prerequisite struct {
	Kind PrerequisiteKind
	Record
	Version kv.Index
}

// ChangeKind selects a change. The values are part of the wire format.
type ChangeKind uint8

// The changes of RFC 2136, section 2.5. DeleteRRset followed by AddRecord replaces an RRset.
const (
	AddRecord ChangeKind = iota + 1
	DeleteRecord
	DeleteRRset
	DeleteName
)

// Change is one step of an update. It uses those fields of Record that its kind needs.
type Change struct {
	Kind ChangeKind
	Record
}

// UpdateError is a fault that makes an update invalid whatever the zone's content.
type UpdateError struct {
	RCode int
	Err   error
}

func (e *UpdateError) Error() string { return e.Err.Error() }
func (e *UpdateError) Unwrap() error { return e.Err }

func newUpdateError(rcode int, format string, arguments ...any) error {
	return &UpdateError{RCode: rcode, Err: fmt.Errorf(format, arguments...)}
}

// Operation is the part of an update that concerns one stripe.
type Operation struct {
	// Stripe is the stripe's name.
	Stripe []byte
	// Data is the argument of Evaluate.
	Data []byte
	// IsSplitPoint says that Stripe is the apex or a split point.
	IsSplitPoint bool
	// HasChanges is false if only prerequisites name the stripe.
	HasChanges bool
	// NeedsFlag says that Stripe is a split point whose flag must be published before the operation is applied.
	NeedsFlag bool
	// AltersSOA says that the cached SOA record must be withdrawn before the operation is applied.
	AltersSOA bool
}

// Split validates the update and returns one operation per stripe, in order of first mention.
// now is the Unix time in seconds. The error is an *UpdateError.
func (u *Update) Split(layout *Layout, now int64) ([]Operation, error) {
	s := splitter{layout: layout, indexes: map[string]int{}, header: operationHeader{isStrict: u.IsStrict, now: now, apex: layout.Apex}}
	s.header.keepsTransferable, s.header.hasNoChain = u.KeepsTransferable, u.KeepsTransferable && layout.Chain == nil
	s.header.allowsSplits = layout.SplitRecords.AllowsSplits
	for index := range u.Prerequisites {
		prerequisite := &u.Prerequisites[index]
		if err := validateEntry(&prerequisite.Record, layout.Apex, prerequisite.Kind == RRsetEquals); err != nil {
			return nil, err
		}
		operation := s.getOperation(layout.Route(prerequisite.Name))
		operation.Data = appendPrerequisite(operation.Data, prerequisite, index, operation.Stripe)
	}
	for index := range u.Changes {
		change := &u.Changes[index]
		if err := validateEntry(&change.Record, layout.Apex, change.Kind == DeleteRecord); err != nil {
			return nil, err
		}
		if change.Kind == AddRecord {
			if err := change.ValidateInput(layout.Apex); err != nil {
				return nil, newUpdateError(dns.RcodeFormatError, "%s: %w", FormatName(change.Name), err)
			}
			if err := change.checkTransferableData(layout.Apex); err != nil && u.KeepsTransferable {
				return nil, newUpdateError(dns.RcodeRefused, "%s: %w", FormatName(change.Name), err)
			}
		}
		s.addChange(change)
	}
	return s.operations, nil
}

// MakeEmptyOperation returns an operation without prerequisites and changes for the stripe of name. It fails only with ReasonSplit,
// or on a malformed stripe.
func (l *Layout) MakeEmptyOperation(name []byte) Operation {
	s := splitter{layout: l, indexes: map[string]int{}, header: operationHeader{apex: l.Apex}}
	return *s.getOperation(l.Route(name))
}

func validateEntry(record *Record, apex []byte, hasData bool) error {
	if !IsSubdomain(record.Name, apex) {
		return newUpdateError(dns.RcodeNotZone, "name %s is outside the zone %s", FormatName(record.Name), FormatName(apex))
	}
	if hasData {
		if err := record.Validate(); err != nil {
			return newUpdateError(dns.RcodeFormatError, "%s: %w", FormatName(record.Name), err)
		}
	}
	return nil
}

type splitter struct {
	layout     *Layout
	header     operationHeader
	operations []Operation
	// indexes maps a stripe's name to its position in operations.
	indexes map[string]int
}

func (s *splitter) getOperation(route Route) *Operation {
	stripe := route.Stripe
	index, isKnown := s.indexes[string(stripe)]
	if !isKnown {
		index, s.header.stripe = len(s.operations), stripe
		s.header.isSplitPoint = route.IsSplitPoint()
		s.indexes[string(stripe)] = index
		s.operations = append(s.operations, Operation{Stripe: stripe, Data: s.header.encode(), IsSplitPoint: route.IsSplitPoint()})
	}
	return &s.operations[index]
}

func (s *splitter) addChange(change *Change) {
	route := s.layout.Route(change.Name)
	operation := s.getOperation(route)
	operation.Data = appendChange(operation.Data, change, route.Stripe)
	operation.HasChanges = true
	if change.Kind != AddRecord || !route.IsSplitPoint() {
		return
	}
	isFlagged := s.layout.IsFlaggedInCatalog(route.SplitPoint) || s.layout.SplitRecords.Find(route.SplitPoint).IsFlagged
	if !isFlagged && NeedsFlag(&change.Record, route.SplitPoint, s.layout.Apex) {
		operation.NeedsFlag = true
	}
	if change.Type == typeSOA && len(change.Name) == len(s.layout.Apex) {
		operation.AltersSOA = true
	}
}
