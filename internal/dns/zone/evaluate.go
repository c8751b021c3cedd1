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
	newValue, verdict := evaluateOperation(value, version, operation, nil)
	return verdict.makeEvaluation(value, newValue)
}

// EvaluateWithNote is Evaluate, and also returns the result of MakeNote if the operation succeeds.
func EvaluateWithNote(value []byte, version kv.Index, operation []byte) (_ kv.Evaluation, note []byte) {
	newValue, verdict := evaluateOperation(value, version, operation, &note)
	return verdict.makeEvaluation(value, newValue), note
}

func (v Verdict) makeEvaluation(oldValue, newValue []byte) kv.Evaluation {
	if v.Reason != Accepted || bytes.Equal(newValue, oldValue) {
		return v.makeUnchanged()
	}
	return kv.Evaluation{Changed: true, Value: newValue}
}

// RejectAsWritten returns the evaluation of an operation that has ReasonWritten.
func RejectAsWritten() kv.Evaluation { return newVerdict(ReasonWritten, 0).makeUnchanged() }

// RejectForCounters returns the evaluation that takes the place of a change that has ReasonNeedsCounters.
func RejectForCounters() kv.Evaluation {
	return newVerdict(ReasonNeedsCounters, rankNeedsFrontEnd).makeUnchanged()
}

func (v Verdict) makeUnchanged() kv.Evaluation {
	return kv.Evaluation{Output: v.encode(), Code: uint8(v.RCode), IsBlocked: v.Reason.NeedsFrontEnd() || v.Reason.NeedsNewRoute()}
}

// evaluateOperation sets *note unless note is nil.
func evaluateOperation(value []byte, version kv.Index, data []byte, note *[]byte) ([]byte, Verdict) {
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
	case e.isSplitPoint:
	case e.SplitRecord.Exists:
		return nil, newVerdict(ReasonSplit, 0)
	case e.allowsSplits && len(operation.changes) > 0 && e.ShouldSplit(len(value), 0):
		return nil, newVerdict(ReasonOversized, 0)
	}
	if verdict := e.checkPrerequisites(operation.prerequisites, version); verdict.Reason != Accepted || len(operation.changes) == 0 {
		return value, verdict
	}
	oldRecords := e.Records
	newValue, verdict := e.applyOperation(operation.changes, value)
	if note != nil && verdict.Reason == Accepted {
		*note = e.makeNote(operation.changes, oldRecords)
	}
	return newValue, verdict
}

func (e *editor) applyOperation(changes []Change, value []byte) ([]byte, Verdict) {
	if e.isSigned {
		return e.applyUnsigned(changes, value)
	}
	newValue, reason := e.applyChanges(changes, len(value) > 0)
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
	hadApexNS, oldRecords := e.countApexNS() > 0, e.Records
	if !e.mergeChanges(changes) {
		return nil, ReasonConflict
	}
	if hadApexNS && e.countApexNS() == 0 {
		return nil, ReasonApexRecords
	}
	if e.becomesUntransferable(oldRecords) {
		return nil, ReasonUntransferable
	}
	// An emptied split point keeps a value, and so a version. A lookup that reads it before and after
	// another stripe could not otherwise tell that it was written and emptied in between.
	if len(e.Records) == 0 && (!e.isSplitPoint || !hadValue) {
		return nil, Accepted
	}
	value, err := e.AppendValue(make([]byte, 0, 128), e.apex)
	// nodeEdit.addRecord keeps every rule of CheckRecords except the size limit.
	if err != nil || CheckStoredRecords(e.Records, e.apex) != nil {
		return nil, ReasonTooLarge
	}
	return value, Accepted
}

func (e *editor) countApexNS() int {
	start, end := e.findRRset(&Record{Name: e.apex, Type: typeNS})
	return end - start
}

// mergeChanges applies the changes of each name in their order, and reorders changes. Those of different names are independent.
// It returns false if a strict operation has a conflicting addition.
func (e *editor) mergeChanges(changes []Change) bool {
	slices.SortStableFunc(changes, func(a, b Change) int { return compareNames(a.Name, b.Name) })
	merged, copiedCount := make([]Record, 0, len(e.Records)+len(changes)), 0
	for len(changes) > 0 {
		name := changes[0].Name
		start, end := e.findNode(name)
		node := newNodeEdit(e.Records[start:end], e.isApex(name))
		for ; len(changes) > 0 && bytes.Equal(changes[0].Name, name); changes = changes[1:] {
			if !e.applyChange(node, &changes[0]) && e.isStrict {
				return false
			}
		}
		merged, copiedCount = node.appendRecords(append(merged, e.Records[copiedCount:start]...)), end
	}
	e.Records = append(merged, e.Records[copiedCount:]...)
	return true
}

// applyChange returns false if an addition is ignored.
func (e *editor) applyChange(node *nodeEdit, change *Change) bool {
	switch {
	case change.Kind != AddRecord:
		node.deleteRecords(change, e.isStrict)
		return true
	case change.Type == typeSOA:
		return e.replaceSOA(node, change.Record)
	default:
		return node.addRecord(&change.Record, e.isStrict)
	}
}

// replaceSOA compares with the stored serial, because the served one may have advanced since the
// client read it. The served serial never decreases.
func (e *editor) replaceSOA(node *nodeEdit, record Record) bool {
	present := node.findSOA()
	if present == nil {
		return false
	}
	stored := SOA{Data: present.Data, StoredAt: e.StoredAt}
	serial := readSerial(record.Data)
	if !e.isStrict && !IsSerialNewer(serial, readSerial(stored.Data)) {
		return false
	}
	if !stored.FollowsClock() && !IsSerialNewer(serial, readSerial(stored.Data)) && SumHashes([]Record{record}) == SumHashes([]Record{*present}) {
		return true // Nothing changes, so the serial stays.
	}
	if served := stored.GetSerial(e.now); !IsSerialNewer(serial, served) {
		record.Data = CopyWithSerial(record.Data, served+1)
	}
	node.replaceRRset(&record)
	node.deleteRRset(dns.TypeZONEMD) // See Stripe.RemoveZoneDigest.
	if stored.FollowsClock() {
		e.StoredAt = e.now
	}
	return true
}
