package transaction

import (
	"bytes"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// The hint of a lock with a change names its status record, so that a lookup can read both in one round:
//
//	lockHintMark status_key[4:] value_hints
//
// No hint of a plain value may start with lockHintMark.
const (
	lockHintMark = 0
	lockHintSize = 1 + kv.KeySize - 4
)

// MakeHint returns the hint of a lock or a plain value. makePlainHint returns at most kv.MaxHintSize-lockHintSize bytes,
// and its results must stay readable when they are concatenated.
func MakeHint(value []byte, makePlainHint kv.HintMaker) []byte {
	held, err := parseLock(value, 0)
	if err != nil {
		return nil
	}
	oldHint := makePlainHint(held.oldValue)
	if !held.hasChange() {
		return oldHint
	}
	newHint := makePlainHint(held.newValue)
	if bytes.Equal(oldHint, newHint) || lockHintSize+len(oldHint)+len(newHint) > kv.MaxHintSize {
		newHint = nil
	}
	return slices.Concat([]byte{lockHintMark}, held.owners[0].statusKey[4:], oldHint, newHint)
}

// SplitHint returns the parts of a result of MakeHint, which may be malformed.
func SplitHint(hint []byte) (statusKey kv.Key, hasStatusKey bool, plainHint []byte) {
	if len(hint) < lockHintSize || hint[0] != lockHintMark {
		return kv.Key{}, false, hint
	}
	statusKey = kv.FirstKey(kv.TransactionZone)
	copy(statusKey[4:], hint[1:])
	return statusKey, true, hint[lockHintSize:]
}

// IsUndecided reports whether value, which may have further bytes at its end, is a lock whose visible value depends on a status record.
func IsUndecided(value []byte) bool {
	if !isLock(value) {
		return false
	}
	held, err := parseLock(value, 0)
	return err == nil && held.hasChange()
}

// PendingChange is a lock whose visible value depends on a status record.
type PendingChange struct{ held lock }

// ParsePendingChange returns nil unless result is a well-formed lock with a change. It copies what it keeps.
func ParsePendingChange(result *kv.ReadResult) *PendingChange {
	if !isLock(result.Value) {
		return nil
	}
	held, err := parseLock(bytes.Clone(result.Value), result.Version)
	if err != nil || !held.hasChange() {
		return nil
	}
	return &PendingChange{held}
}

// GetStatusKey returns the key of the status record.
func (c *PendingChange) GetStatusKey() kv.Key { return c.held.owners[0].statusKey }

// Decision is what a status record says about a PendingChange.
type Decision uint8

const (
	// Unknown means that the record has not been written yet, or has been deleted or lost. If a later read finds the
	// same change again, Read decides.
	Unknown Decision = iota
	// Uncommitted means that the old value held when the lock was taken, and until the status was read.
	Uncommitted
	// Committed means that the new value held from the commit, and until the lock was read.
	Committed
)

// GetDecision takes the value of GetStatusKey. The lock and the status may have been read in any order.
func (c *PendingChange) GetDecision(status []byte) (Decision, error) {
	switch current, err := getPhaseOf(&c.held.owners[0], status); {
	case err != nil || current == phaseDeleted:
		return Unknown, err
	case current == phaseCommitted:
		return Committed, nil
	default:
		return Uncommitted, nil
	}
}

// HasSameOwner reports whether both changes belong to one attempt of a transaction.
func (c *PendingChange) HasSameOwner(other *PendingChange) bool {
	return c.held.owners[0] == other.held.owners[0]
}

// GetVisible returns the value that clients see. decision is not Unknown.
func (c *PendingChange) GetVisible(decision Decision) (result kv.ReadResult) {
	result.Value, result.Version = c.held.getVisible(decision == Committed)
	return result
}
