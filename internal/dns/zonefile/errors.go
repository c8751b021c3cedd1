package zonefile

import (
	"errors"
	"fmt"
	"sync"
)

// ErrInvalidChain means that a zone has a signed SOA record, but no complete NSEC or NSEC3 chain.
var ErrInvalidChain = errors.New("the zone's DNSSEC records are incomplete")

// Error is a fault in the content of a zone.
type Error struct {
	// Location is such as "example.zone: line 7" or "record 7"; empty for a fault of the whole zone.
	Location string
	Err      error
}

func (e *Error) Error() string {
	if e.Location == "" {
		return e.Err.Error()
	}
	return e.Location + ": " + e.Err.Error()
}

func (e *Error) Unwrap() error { return e.Err }

// position numbers the lines of the input from 1, through all included files, or else its records.
type position uint64

// lineRun maps the positions from start onward to consecutive lines of one file.
type lineRun struct {
	start     position
	fileName  string
	firstLine int
}

// lineMap lists the runs in order. It is empty if the input is not text.
type lineMap []lineRun

func (m lineMap) describe(at position) string {
	for index := len(m) - 1; index >= 0; index-- {
		if run := m[index]; run.start <= at {
			location := fmt.Sprintf("line %d", run.firstLine+int(at-run.start))
			if run.fileName != "" {
				location = run.fileName + ": " + location
			}
			return location
		}
	}
	return fmt.Sprintf("record %d", at)
}

// fault is an Error before its positions are translated.
type fault struct {
	at position
	// conflictsWith is an earlier position that is involved, or 0.
	conflictsWith position
	err           error
}

func (f *fault) Error() string { return f.err.Error() }

func (f *fault) toError(lines lineMap) *Error {
	err := f.err
	if f.conflictsWith != 0 {
		err = fmt.Errorf("%w; see also %s", err, lines.describe(f.conflictsWith))
	}
	return &Error{Location: lines.describe(f.at), Err: err}
}

// faultTracker keeps the earliest fault that parallel workers report, so that the error is reproducible.
type faultTracker struct {
	mutex    sync.Mutex
	earliest *fault
}

// merge records err and returns nil if it is a fault. It returns any other error.
func (t *faultTracker) merge(err error) error {
	candidate, isFault := errors.AsType[*fault](err)
	if !isFault {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.earliest == nil || candidate.at < t.earliest.at {
		t.earliest = candidate
	}
	return nil
}

// getError returns the earliest fault, if any.
func (t *faultTracker) getError() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.earliest == nil {
		return nil
	}
	return t.earliest
}
