package rrset

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// ChangeType says what an Edit does. Letter case is ignored.
type ChangeType string

// The change types of PowerDNS.
const (
	// Replace sets the RRset to the records; an empty list deletes it.
	Replace ChangeType = "REPLACE"
	// Delete removes the RRset, or with type ANY every record of the name.
	Delete ChangeType = "DELETE"
	// Extend adds the records, and sets the TTL of the whole RRset.
	Extend ChangeType = "EXTEND"
	// Prune removes the records.
	Prune ChangeType = "PRUNE"
)

// Edit is a change of one RRset, in the JSON form of PowerDNS, with optional conditions.
type Edit struct {
	Name       string     `json:"name"`
	Type       string     `json:"type"`
	ChangeType ChangeType `json:"changetype"`
	TTL        *uint32    `json:"ttl,omitempty"`
	Records    []Record   `json:"records"`
	// Comments must be empty, because comments are not stored.
	Comments []struct{} `json:"comments,omitempty"`
	// IfVersion, unless nil, is the version that the name must have.
	IfVersion *string `json:"if_version,omitempty"`
	// IfAbsent requires that the RRset does not exist.
	IfAbsent bool `json:"if_absent,omitempty"`
}

// UnmarshalJSON ignores unknown fields, which clients of PowerDNS send, unless they start with "if":
// a misspelled condition would make the change unconditional.
func (e *Edit) UnmarshalJSON(data []byte) error {
	type plainEdit Edit
	// A json.Number also takes a number in quotes, as PowerDNS does.
	decoded := struct {
		*plainEdit
		TTL json.Number `json:"ttl"`
	}{plainEdit: (*plainEdit)(e)}
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	if decoded.TTL != "" && json.Unmarshal([]byte(decoded.TTL), &e.TTL) != nil {
		return &json.UnmarshalTypeError{Field: "ttl", Value: "number " + decoded.TTL.String(), Type: reflect.TypeOf(e.TTL)}
	}
	return checkConditions(data)
}

// ParseName converts a name that must have its final dot, so that a relative name is never misread.
func ParseName(text string) (catalog.Name, error) {
	if !dns.IsFqdn(text) {
		return "", fmt.Errorf("name %q is not canonical: expected a final dot", text)
	}
	name, err := zone.ParseName(text)
	return catalog.Name(name), err
}

// ParseRecords validates the edit as an RRset of the new zone apex, and returns its records.
func (e *Edit) ParseRecords(apex catalog.Name) ([]zone.Record, error) {
	header, err := e.parseHeader(apex)
	if changeType := ChangeType(strings.ToUpper(string(e.ChangeType))); !slices.Contains([]ChangeType{"", Replace, Extend}, changeType) {
		err = fmt.Errorf("changetype is %q, expected none, %s or %s in a new zone", e.ChangeType, Replace, Extend)
	} else if e.IfVersion != nil {
		err = errors.New("a name of a new zone has no version for if_version")
	}
	if err != nil {
		return nil, e.annotateError(err)
	}
	records, err := e.parseContents(header, apex, true)
	return records, e.annotateError(err)
}

func (e *Edit) annotateError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("RRset %q %q: %w", e.Name, e.Type, err)
}

// parseHeader returns a record with the edit's name and type.
func (e *Edit) parseHeader(apex catalog.Name) (zone.Record, error) {
	name, err := ParseName(e.Name)
	if err != nil {
		return zone.Record{}, err
	}
	if !name.IsWithin(apex) {
		return zone.Record{}, fmt.Errorf("name is out of zone %s", apex)
	}
	if len(e.Comments) > 0 {
		return zone.Record{}, errors.New("comments are not supported")
	}
	recordType, err := ParseType(e.Type)
	return zone.Record{Name: []byte(name), Type: recordType}, err
}

func (e *Edit) parseContents(header zone.Record, apex catalog.Name, isAddition bool) ([]zone.Record, error) {
	if isAddition && len(e.Records) > 0 {
		if e.TTL == nil {
			return nil, errors.New("ttl is missing")
		}
		header.TTL = *e.TTL
	}
	records := make([]zone.Record, len(e.Records))
	for index, record := range e.Records {
		if record.IsDisabled {
			return nil, errors.New("disabled records are not supported")
		}
		var err error
		records[index] = header
		if records[index].Data, err = zonefile.ParseData(getDataType(header.Type), record.Content, nil); err == nil && isAddition {
			err = records[index].ValidateInput([]byte(apex))
		}
		if err != nil {
			return nil, fmt.Errorf("record %d: %w", index+1, err)
		}
	}
	slices.SortFunc(records, func(a, b zone.Record) int { return zone.CompareRecords(&a, &b) })
	for index := 1; index < len(records); index++ {
		if zone.CompareRecords(&records[index-1], &records[index]) == 0 {
			return nil, fmt.Errorf("duplicate record %s", FormatContent(nil, &records[index]))
		}
	}
	if isAddition && len(records) > 0 {
		return records, zone.CheckRecords(records, []byte(apex))
	}
	return records, nil
}

type rrsetKey struct {
	name       catalog.Name
	recordType uint16
}

// requestBuilder orders all deletions before all additions, so that a CNAME and other data can replace
// each other whatever the order of the edits.
type requestBuilder struct {
	apex      catalog.Name
	request   update.Request
	additions []zone.Change
	// isAssigned holds the RRsets with an addition. A later edit of one would depend on the order.
	isAssigned map[rrsetKey]bool
}

// BuildRequest converts edits of the zone apex to one atomic update, without a credential.
func BuildRequest(apex catalog.Name, edits []Edit) (update.Request, error) {
	change := &zone.Update{Zone: []byte(apex), IsStrict: true, KeepsTransferable: true}
	builder := requestBuilder{apex: apex, request: update.Request{Update: change}, isAssigned: map[rrsetKey]bool{}}
	for index := range edits {
		if err := builder.addEdit(&edits[index]); err != nil {
			return update.Request{}, edits[index].annotateError(err)
		}
	}
	isSOA := func(change zone.Change) bool { return change.Type == dns.TypeSOA }
	if slices.ContainsFunc(change.Changes, isSOA) && !slices.ContainsFunc(builder.additions, isSOA) {
		return update.Request{}, errSOARemoval
	}
	change.Changes = append(change.Changes, builder.additions...)
	return builder.request, nil
}

func (b *requestBuilder) addEdit(edit *Edit) error {
	header, err := edit.parseHeader(b.apex)
	if err != nil {
		return err
	}
	changeType := ChangeType(strings.ToUpper(string(edit.ChangeType)))
	if err := validateChangeType(changeType, edit, header.Type); err != nil {
		return err
	}
	key := rrsetKey{catalog.Name(header.Name), header.Type}
	if b.isAssigned[key] || header.Type == dns.TypeANY && b.isAssigned[rrsetKey{name: key.name}] {
		return errors.New("duplicate RRset: only a DELETE or PRUNE may precede another change of the same RRset")
	}
	isAddition := changeType == Replace || changeType == Extend
	var records []zone.Record
	if changeType != Delete {
		if records, err = edit.parseContents(header, b.apex, isAddition); err != nil {
			return err
		}
	}
	if isAddition {
		b.isAssigned[key], b.isAssigned[rrsetKey{name: key.name}] = true, true
	}
	b.addChanges(changeType, header, records)
	return b.addConditions(edit, header)
}

var errSOARemoval = errors.New("the SOA record can only be replaced")

func validateChangeType(changeType ChangeType, edit *Edit, recordType uint16) error {
	switch {
	case !slices.Contains([]ChangeType{Replace, Delete, Extend, Prune}, changeType):
		return fmt.Errorf("changetype is %q, expected %s, %s, %s or %s", edit.ChangeType, Replace, Delete, Extend, Prune)
	case changeType != Delete && edit.Records == nil:
		return errors.New("records is missing")
	case changeType != Delete && recordType == dns.TypeANY:
		return fmt.Errorf("type ANY is valid only with changetype %s", Delete)
	case recordType == dns.TypeSOA && changeType != Replace && changeType != Delete:
		return errSOARemoval
	default:
		return nil
	}
}

func (b *requestBuilder) addChanges(changeType ChangeType, header zone.Record, records []zone.Record) {
	deletions := &b.request.Update.Changes
	if header.Type == dns.TypeANY {
		*deletions = append(*deletions, zone.Change{Kind: zone.DeleteName, Record: header})
	} else if changeType == Replace || changeType == Delete {
		*deletions = append(*deletions, zone.Change{Kind: zone.DeleteRRset, Record: header})
	}
	for _, record := range records {
		if changeType == Prune {
			*deletions = append(*deletions, zone.Change{Kind: zone.DeleteRecord, Record: record})
		} else {
			b.additions = append(b.additions, zone.Change{Kind: zone.AddRecord, Record: record})
		}
	}
}

func (b *requestBuilder) addConditions(edit *Edit, header zone.Record) error {
	if edit.IfAbsent {
		prerequisite := zone.Prerequisite{Kind: zone.RRsetAbsent, Record: header}
		if header.Type == dns.TypeANY {
			prerequisite.Kind = zone.NameNotInUse
		}
		b.request.Update.Prerequisites = append(b.request.Update.Prerequisites, prerequisite)
	}
	if edit.IfVersion == nil {
		return nil
	}
	version, err := parseVersion(*edit.IfVersion)
	b.request.Conditions = append(b.request.Conditions, update.Condition{Name: header.Name, Version: version})
	return err
}
