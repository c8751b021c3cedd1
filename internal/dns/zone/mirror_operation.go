package zone

import "slices"

// MakeMirrorOperation returns the Operation.Data that repeats the changes of data in a copy of their stripe, without the
// prerequisites. It reports false if they include the SOA record, because its serial can differ in the copy.
func MakeMirrorOperation(data []byte) (mirrored []byte, isRepeatable bool) {
	operation, isValid := decodeOperation(data)
	mirrored = operation.encode()
	mirrored[1] |= flagMirror
	for index := range operation.changes {
		mirrored = appendChange(mirrored, &operation.changes[index], operation.stripe)
	}
	return mirrored, isValid && !slices.ContainsFunc(operation.changes, func(change Change) bool { return change.Type == typeSOA })
}

// IsMirrorOperation reports whether data is a result of MakeMirrorOperation.
func IsMirrorOperation(data []byte) bool { return len(data) > 1 && data[1]&flagMirror != 0 }
