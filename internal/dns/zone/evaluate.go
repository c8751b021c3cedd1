package zone

import (
	"bytes"
	"slices"
	"sort"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
)

// Evaluate applies Operation.Data to the value of its stripe, wholly or not at all.
// The Output is for ParseVerdict, and is empty on success.
func Evaluate(value []byte, version kv.Index, operation []byte) kv.Evaluation {
	newValue, verdict := evaluateOperation(value, version, operation)
	if verdict.Reason != Accepted || bytes.Equal(newValue, value) {
		return verdict.makeUnchanged()
	}
	return kv.Evaluation{Changed: true, Value: newValue}
}

// RejectForCounters returns the evaluation that takes the place of a change that has ReasonNeedsCounters.
func RejectForCounters() kv.Evaluation {
	return newVerdict(ReasonNeedsCounters, rankNeedsFrontEnd).makeUnchanged()
}

func (v Verdict) makeUnchanged() kv.Evaluation {
	return kv.Evaluation{Output: v.encode(), Code: uint8(v.RCode), IsBlocked: v.Reason.NeedsFrontEnd() || v.Reason.NeedsNewRoute()}
}

func evaluateOperation(value []byte, version kv.Index, data []byte) ([]byte, Verdict) {
	operation, isValid := decodeOperation(data)
	e := editor{operationHeader: operation.operationHeader, Stripe: Stripe{Name: operation.stripe}}
	if isValid && len(value) > 0 {
		var err error
		e.Stripe, err = new(Decoder).Decode(value, e.apex)
		isValid = err == nil && bytes.Equal(e.Name, e.stripe)
	}
	switch {
	case !isValid:
		return nil, newVerdict(ReasonMalformed, 0)
	case e.isAnchor:
	case e.Marker.Exists:
		return nil, newVerdict(ReasonSplit, 0)
	case e.allowsSplits && len(operation.changes) > 0 && e.ShouldSplit(len(value), 0, e.keepsDelegations):
		return nil, newVerdict(ReasonOversized, 0)
	}
	if verdict := e.checkPrerequisites(operation.prerequisites, version); verdict.Reason != Accepted || len(operation.changes) == 0 {
		return value, verdict
	}
	if e.isSigned {
		return e.applyUnsigned(operation.changes, value)
	}
	newValue, reason := e.applyChanges(operation.changes, len(value) > 0)
	if reason == Accepted && getContentVersion(e.StoredAt) != 0 && !bytes.Equal(newValue, value) {
		e.StoredAt = FixedSerial // The encoding has the same length, so it cannot fail now.
		newValue, _ = e.AppendValue(newValue[:0], e.apex)
	}
	return newValue, newVerdict(reason, rankChange)
}

// editor holds a stripe while an operation changes it. Its records stay sorted.
type editor struct {
	operationHeader
	Stripe
}

// findRange returns the records for which compare, which follows the sort order, is 0.
func (e *editor) findRange(compare func(*Record) int) (start, end int) {
	start = sort.Search(len(e.Records), func(index int) bool { return compare(&e.Records[index]) >= 0 })
	end = sort.Search(len(e.Records), func(index int) bool { return compare(&e.Records[index]) > 0 })
	return start, max(start, end)
}

func (e *editor) findNode(name []byte) (start, end int) {
	return e.findRange(func(record *Record) int { return compareNames(record.Name, name) })
}

func (e *editor) findRRset(member *Record) (start, end int) {
	return e.findRange(func(record *Record) int { return compareRRsets(record, member) })
}

func (e *editor) findRecord(expected *Record) (start, end int) {
	return e.findRange(func(record *Record) int { return CompareRecords(record, expected) })
}

func (e *editor) isApex(name []byte) bool { return len(name) == len(e.apex) }

func (e *editor) checkPrerequisites(prerequisites []rankedPrerequisite, version kv.Index) Verdict {
	var expected []Record
	for index := range prerequisites {
		prerequisite := &prerequisites[index]
		if prerequisite.Kind == RRsetEquals {
			expected = append(expected, prerequisite.Record)
		} else if reason := e.checkPrerequisite(&prerequisite.Prerequisite, version); reason != Accepted {
			return newVerdict(reason, prerequisite.index)
		}
	}
	slices.SortFunc(expected, func(a, b Record) int { return CompareRecords(&a, &b) })
	expected = slices.CompactFunc(expected, areEqual)
	for len(expected) > 0 {
		start, end := e.findRRset(&expected[0])
		count := sort.Search(len(expected), func(index int) bool { return compareRRsets(&expected[index], &expected[0]) > 0 })
		if !slices.EqualFunc(e.Records[start:end], expected[:count], e.matchesServed) {
			return newVerdict(ReasonRRsetDiffers, rankRRsetEquals)
		}
		expected = expected[count:]
	}
	return newVerdict(Accepted, rankAccepted)
}

func areEqual(a, b Record) bool { return CompareRecords(&a, &b) == 0 }

// matchesServed compares expected with the stored record as a query would now return it.
func (e *editor) matchesServed(stored, expected Record) bool {
	if stored.Type == typeSOA {
		stored = (&SOA{Data: stored.Data, StoredAt: e.StoredAt}).ToRecord(stored.Name, e.now)
	}
	return areEqual(stored, expected)
}

func (e *editor) checkPrerequisite(prerequisite *Prerequisite, version kv.Index) Reason {
	nodeStart, nodeEnd := e.findNode(prerequisite.Name)
	rrsetStart, rrsetEnd := e.findRRset(&prerequisite.Record)
	switch kind := prerequisite.Kind; {
	case kind == NameInUse && nodeStart == nodeEnd:
		return ReasonNameAbsent
	case kind == NameNotInUse && nodeStart < nodeEnd:
		return ReasonNameInUse
	case kind == RRsetExists && rrsetStart == rrsetEnd:
		return ReasonRRsetAbsent
	case kind == RRsetAbsent && rrsetStart < rrsetEnd:
		return ReasonRRsetExists
	case kind == VersionEquals && !matchesVersion(e.StoredAt, version, prerequisite.Version):
		return ReasonVersionDiffers
	default:
		return Accepted
	}
}

// applyChanges implements RFC 2136, section 3.4.2, and returns the new value.
func (e *editor) applyChanges(changes []Change, hadValue bool) ([]byte, Reason) {
	hadApexNS := e.countApexNS() > 0
	for index := range changes {
		if change := &changes[index]; change.Kind != AddRecord {
			e.deleteRecords(change)
		} else if isAdded := e.addRecord(change.Record); !isAdded && e.isStrict {
			return nil, ReasonConflict
		}
	}
	if hadApexNS && e.countApexNS() == 0 {
		return nil, ReasonApexRecords
	}
	// An emptied anchor keeps a value, and so a version. A lookup that reads it before and after
	// another stripe could not otherwise tell that it was written and emptied in between.
	if len(e.Records) == 0 && (!e.isAnchor || !hadValue) {
		return nil, Accepted
	}
	value, err := e.AppendValue(make([]byte, 0, 128), e.apex)
	// addRecord keeps every rule of CheckRecords except the size limit.
	if err != nil || CheckStoredRecords(e.Records, e.apex) != nil {
		return nil, ReasonTooLarge
	}
	return value, Accepted
}

func (e *editor) countApexNS() int {
	start, end := e.findRRset(&Record{Name: e.apex, Type: typeNS})
	return end - start
}

func (e *editor) deleteRecords(change *Change) {
	var start, end int
	switch change.Kind {
	case DeleteRecord:
		start, end = e.findRecord(&change.Record)
	case DeleteRRset:
		start, end = e.findRRset(&change.Record)
	default:
		start, end = e.findNode(change.Name)
	}
	if e.isApex(change.Name) {
		keepsNS := change.Kind == DeleteName || !e.isStrict && (change.Kind == DeleteRRset || e.countApexNS() == 1)
		kept := slices.DeleteFunc(e.Records[start:end], func(record Record) bool {
			return record.Type != typeSOA && (record.Type != typeNS || !keepsNS)
		})
		start += len(kept)
	}
	e.Records = slices.Delete(e.Records, start, end)
}

// A WKS record replaces the one with the same address and protocol, which are its first bytes (RFC 2136, section 1.1.5).
const typeWKS, wksKeySize = 11, 5

// addRecord returns false if the record is ignored.
func (e *editor) addRecord(record Record) bool {
	if record.Type == typeSOA {
		return e.replaceSOA(record)
	}
	nodeStart, nodeEnd := e.findNode(record.Name)
	for _, other := range e.Records[nodeStart:nodeEnd] {
		if other.Type != record.Type && areConflicting(record.Type, other.Type, e.isApex(record.Name)) {
			return false
		}
	}
	start, end := e.findRRset(&record)
	if record.Type != dns.TypeRRSIG {
		for index := start; index < end; index++ {
			e.Records[index].TTL = record.TTL
		}
	}
	if record.Type == typeWKS {
		kept := slices.DeleteFunc(e.Records[start:end], func(other Record) bool {
			return bytes.HasPrefix(other.Data, record.Data[:min(len(record.Data), wksKeySize)])
		})
		e.Records = slices.Delete(e.Records, start+len(kept), end)
	}
	if !isSingleton(record.Type) {
		start, end = e.findRecord(&record)
	} else if e.isStrict && start < end && CompareRecords(&e.Records[start], &record) != 0 {
		return false // Only RFC 2136 lets an addition replace a record.
	}
	e.Records = slices.Replace(e.Records, start, end, record)
	return true
}

// replaceSOA compares with the stored serial, because the served one may have advanced since the
// client read it. The served serial never decreases.
func (e *editor) replaceSOA(record Record) bool {
	start, end := e.findRRset(&record)
	if start == end {
		return false
	}
	stored := SOA{Data: e.Records[start].Data, StoredAt: e.StoredAt}
	serial := readSerial(record.Data)
	if !e.isStrict && !IsSerialNewer(serial, readSerial(stored.Data)) {
		return false
	}
	if !stored.FollowsClock() && !IsSerialNewer(serial, readSerial(stored.Data)) && SumHashes([]Record{record}) == SumHashes(e.Records[start:end]) {
		return true // Nothing changes, so the serial stays.
	}
	if served := stored.GetSerial(e.now); !IsSerialNewer(serial, served) {
		record.Data = CopyWithSerial(record.Data, served+1)
	}
	e.Records[start] = record
	e.RemoveZoneDigest(e.apex)
	if stored.FollowsClock() {
		e.StoredAt = e.now
	}
	return true
}
