package update

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// A command that must keep every later update reads the zone's writes up to some position of each journal, and then has the leader check
// the rest of its journal. The journal has a note for each RRset that an update has written without changing it (zone.MakeNote).

// unwrittenHeaderSize is the offset of the inner mutation in an operationIfUnwritten.
const unwrittenHeaderSize = 1 + 8

// MakeUnwrittenCondition returns the condition that no update has written the stripe of name since routed and then journalEnds, a result of
// changelog.Log.VisitLatestWrites, were read. Before kv.Format5 it compares only the version.
func MakeUnwrittenCondition(state *catalog.State, served *catalog.Zone, routed *RoutedStripes, name []byte, journalEnds []uint64) Condition {
	condition := Condition{Name: name, Version: MakeVersion(state, served, routed.Layout, name, routed.GetResult(name).Version), IgnoresUseCount: true}
	if journalEnds != nil && state.GetFormat() >= kv.Format5 {
		key := state.MakeKey(served.ID, routed.Layout.Route(name).Stripe)
		condition.unwrittenSince = &journal.Mark{Key: key, Position: journalEnds[key.Shard(state.ShardCount)-1]}
	}
	return condition
}

// listMarks returns Condition.unwrittenSince by key.
func (r *Request) listMarks() (marks map[kv.Key]*journal.Mark) {
	for _, condition := range r.Conditions {
		if mark := condition.unwrittenSince; mark != nil {
			if marks == nil {
				marks = map[kv.Key]*journal.Mark{}
			}
			marks[mark.Key] = mark
		}
	}
	return marks
}

// encodeIfUnwritten returns mutation itself if mark is nil.
func encodeIfUnwritten(mark *journal.Mark, mutation []byte) []byte {
	if mark == nil {
		return mutation
	}
	return append(binary.BigEndian.AppendUint64([]byte{operationIfUnwritten}, mark.Position), mutation...)
}

// encodeNoted returns mutation itself if note is nil.
func encodeNoted(note, mutation []byte) []byte {
	if note == nil {
		return mutation
	}
	return append(wire.AppendField([]byte{operationNoted}, note), mutation...)
}

func evaluateIfUnwritten(entry kv.Entry, value []byte, version kv.Index, mutation []byte, owner *transaction.Owner) kv.Evaluation {
	if len(mutation) <= unwrittenHeaderSize || mutation[unwrittenHeaderSize] == operationIfUnwritten {
		return transaction.NewMalformed()
	}
	if !journal.IsUnwritten(entry, binary.BigEndian.Uint64(mutation[1:])) {
		return zone.RejectAsWritten()
	}
	return evaluateMutation(entry, value, version, mutation[unwrittenHeaderSize:], owner)
}

func evaluateNoted(entry kv.Entry, value []byte, version kv.Index, data []byte, owner *transaction.Owner) kv.Evaluation {
	reader := wire.MakeReader(data)
	note := reader.ReadField()
	mutation := reader.GetRest()
	if reader.IsInvalid() || !zone.IsStripe(note) || len(note) > zone.MaxNoteSize || len(mutation) == 0 || mutation[0] != operationSwap {
		return transaction.NewMalformed()
	}
	return attachNote(evaluateMutation(entry, value, version, mutation, owner), note)
}

// attachNote returns evaluation with note, unless it is a rejection.
func attachNote(evaluation kv.Evaluation, note []byte) kv.Evaluation {
	if len(evaluation.Output) == 0 {
		evaluation.Note = note
	}
	return evaluation
}

// makeNotes follows evaluate. It returns the note of each of changes, which includes the writes of members that cancel out.
func (j *joint) makeNotes(changes []zone.ValueChange, positions [][]int) (notes [][]byte) {
	if j.plans[0].state.GetFormat() < kv.Format5 {
		return nil
	}
	operations := make([][]zone.Operation, len(changes))
	for number, routed := range j.plans {
		for index, operation := range routed.operations {
			if position := positions[number][index]; j.members[number].err == nil && operation.HasChanges {
				operations[position] = append(operations[position], operation)
			}
		}
	}
	notes = slices.Grow(notes, len(changes))
	for index, change := range changes {
		notes = append(notes, zone.MakeNote(change.Old, change.New, operations[index]))
	}
	return notes
}
