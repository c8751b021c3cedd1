package history

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout = time.Minute
	// unobserved stands for any value that no lookup returned.
	unobserved Value = math.MaxUint32
)

// An update with an unknown outcome may apply at any later time, and each one that stays open doubles
// the search. So none is given to porcupine as open. If its value was read, it applied before the first
// such read returned. Otherwise it can only explain one later absence (a Delete) or one later rejection,
// and the model counts how many of those it has used.

type modelState struct {
	value                            Value
	usedDeleteCount, usedUpdateCount int
}

type modelInput struct {
	Operation
	// These count the unobserved updates with unknown outcomes that were called before Return.
	unknownDeleteCount, unknownUpdateCount int
}

func applyOperation(state modelState, input modelInput) (bool, modelState) {
	switch {
	case input.Outcome == Rejected:
		if state.value != input.Expected {
			return true, state
		}
		state.value = unobserved
		state.usedUpdateCount++
		return state.usedUpdateCount <= input.unknownUpdateCount, state
	case input.IsRead():
		return observeValue(state, input, input.Value)
	case input.Kind == CompareAndSwap:
		isPossible, next := observeValue(state, input, input.Expected)
		next.value = input.Value
		return isPossible, next
	default:
		state.value = input.Value
		return true, state
	}
}

func observeValue(state modelState, input modelInput, value Value) (bool, modelState) {
	if state.value == value || value != Absent {
		return state.value == value, state
	}
	state.value = Absent
	state.usedDeleteCount++
	return state.usedDeleteCount <= input.unknownDeleteCount, state
}

var registerModel = porcupine.Model{
	Init: func() any { return modelState{} },
	Step: func(state, input, _ any) (bool, any) { return applyOperation(state.(modelState), input.(modelInput)) },
}

// checkLinearizable checks the operations of one register, which are sorted by Call.
func checkLinearizable(operations []Operation) error {
	firstReadTimes := map[Value]time.Duration{}
	for _, operation := range operations {
		first, exists := firstReadTimes[operation.Value]
		if operation.IsRead() && operation.Outcome == Succeeded && operation.Value != Absent && (!exists || operation.Return < first) {
			firstReadTimes[operation.Value] = operation.Return
		}
	}
	var decided []Operation
	var deleteCalls, updateCalls []time.Duration
	for _, operation := range operations {
		firstReadTime, isObserved := firstReadTimes[operation.Value]
		switch {
		case operation.Outcome == Succeeded || operation.Outcome == Rejected:
			decided = append(decided, operation)
		case operation.IsRead() || operation.Outcome == NotDelivered || operation.Outcome == NotApplied:
		case isObserved:
			operation.Return = firstReadTime
			decided = append(decided, operation)
		default:
			updateCalls = append(updateCalls, operation.Call)
			if operation.Kind == Delete {
				deleteCalls = append(deleteCalls, operation.Call)
			}
		}
	}
	events := make([]porcupine.Operation, len(decided))
	for i, operation := range decided {
		input := modelInput{Operation: operation}
		input.unknownDeleteCount, _ = slices.BinarySearch(deleteCalls, operation.Return+1)
		input.unknownUpdateCount, _ = slices.BinarySearch(updateCalls, operation.Return+1)
		events[i] = porcupine.Operation{Input: input, Call: int64(operation.Call), Return: int64(operation.Return)}
	}
	return searchLinearization(events)
}

func searchLinearization(events []porcupine.Operation) error {
	if len(events) == 0 {
		return nil
	}
	switch porcupine.CheckOperationsTimeout(registerModel, events, searchTimeout) {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		_, information := porcupine.CheckOperationsVerbose(registerModel, events, searchTimeout)
		var longest []int
		for _, prefix := range information.PartialLinearizations()[0] {
			if len(prefix) > len(longest) {
				longest = prefix
			}
		}
		return fmt.Errorf("%w near %+v", ErrNotLinearizable, events[min(len(longest), len(events)-1)].Input)
	default:
		return ErrUndecided
	}
}
