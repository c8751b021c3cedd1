package history

import (
	"cmp"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Kind is the type of an operation on a register.
type Kind string

// The operations on a register. A write of ValueID 0 is a deletion.
const (
	// Read observes the value.
	Read Kind = "read"
	// Swap observes the value and writes New, so that a lost or repeated write shows.
	Swap Kind = "swap"
	// CompareAndSwap writes New if the value is Observed.
	CompareAndSwap Kind = "compare-and-swap"
	// Store writes New.
	Store Kind = "store"
)

// Operation is one client operation on one key.
type Operation struct {
	Interval
	Kind          Kind
	Observed, New ValueID
	// IsRejected says that a CompareAndSwap changed nothing.
	IsRejected bool
	// Version is the key's version after the operation; 0 if the response has none.
	Version kv.Index
}

type register struct {
	value ValueID
	// version is that of value, or 0 if not known yet. highestVersion is the highest so far.
	version, highestVersion kv.Index
	// deletionRank is that of the last ranked operation so far.
	deletionRank int
}

// rankedOperation has a deletionRank from 1 if it is an unconditional deletion with an unknown outcome, and otherwise 0.
type rankedOperation struct {
	Operation
	deletionRank int
}

// rankUnknownDeletions numbers the unconditional deletions with an unknown outcome in call order. They have the same effect and no
// return time, so any linearization stays valid when they are permuted into that order. The search therefore tries only
// that order: n+1 prefixes of n deletions instead of 2^n subsets.
func rankUnknownDeletions(operations []Operation) []rankedOperation {
	slices.SortStableFunc(operations, func(a, b Operation) int { return cmp.Compare(a.Call, b.Call) })
	ranked, deletionCount := make([]rankedOperation, len(operations)), 0
	for index, operation := range operations {
		ranked[index].Operation = operation
		if !operation.IsComplete() && operation.Kind == Swap && operation.New == 0 {
			deletionCount++
			ranked[index].deletionRank = deletionCount
		}
	}
	return ranked
}

// reduceUnknown bounds the search, which is exponential in the writes with an unknown outcome.
// Such a write precedes the first observation of its value. If there is none it is left out, with
// any rejection whose version no other operation explains.
func reduceUnknown(operations []*Operation) (reduced []Operation) {
	firstObservations, isExplained := map[ValueID]int64{}, map[kv.Index]bool{0: true}
	for _, operation := range operations {
		if operation.IsComplete() && !operation.IsRejected {
			isExplained[operation.Version] = true
			if first := firstObservations[operation.Observed]; first == 0 || operation.Return < first {
				firstObservations[operation.Observed] = operation.Return
			}
		}
	}
	for _, operation := range operations {
		copied := *operation
		if !copied.IsComplete() && copied.New != 0 {
			copied.Deadline = firstObservations[copied.New]
		}
		isDeletion := copied.Kind != Read && copied.New == 0
		if isExplained[copied.Version] && (copied.IsComplete() || copied.Deadline != 0 || isDeletion) {
			reduced = append(reduced, copied)
		}
	}
	return reduced
}

// CheckRegister verifies the history of one key: the values are linearizable, each has one version,
// and versions increase.
func CheckRegister(operations []*Operation) error {
	return Check(register{}, rankUnknownDeletions(reduceUnknown(operations)), func(state register, operation rankedOperation) (bool, register) {
		if operation.deletionRank != 0 {
			if operation.deletionRank != state.deletionRank+1 {
				return false, state
			}
			state.deletionRank++
		}
		isMatch := state.value == operation.Observed
		if operation.IsComplete() && operation.Kind != Store && isMatch == operation.IsRejected {
			return false, state
		}
		if operation.Kind != Read && (operation.Kind != CompareAndSwap || isMatch) {
			state.value, state.version = operation.New, 0
		}
		switch version := operation.Version; {
		case version == 0 || version == state.version:
			return true, state
		case state.value == 0 || state.version != 0 || version <= state.highestVersion:
			return false, state
		default:
			return true, register{state.value, version, version, state.deletionRank}
		}
	})
}
