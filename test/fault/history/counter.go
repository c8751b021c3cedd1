package history

import (
	"cmp"
	"fmt"
	"slices"
)

// CheckCounter is Check for one register whose updates set rising values, each after the acknowledgement of the last.
// It needs no search, so any number of lookups may overlap.
func CheckCounter(operations []Operation) error {
	slices.SortFunc(operations, func(a, b Operation) int { return cmp.Compare(a.Call, b.Call) })
	if err := cmp.Or(checkValues(operations), checkVersions(operations)); err != nil {
		return err
	}
	byCall := slices.DeleteFunc(slices.Clone(operations), func(operation Operation) bool { return operation.Outcome != Succeeded })
	byReturn := slices.SortedFunc(slices.Values(byCall), func(a, b Operation) int { return cmp.Compare(a.Return, b.Return) })
	var newest Operation
	for _, operation := range byCall {
		for ; byReturn[0].Return < operation.Call; byReturn = byReturn[1:] {
			if byReturn[0].Value > newest.Value {
				newest = byReturn[0]
			}
		}
		if operation.Value < newest.Value {
			return fmt.Errorf("%w: %+v after %+v", ErrNotLinearizable, operation, newest)
		}
	}
	return nil
}
