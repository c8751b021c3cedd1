package transaction

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxSharedOwners bounds the size of a lock. Further transactions wait as for an exclusive owner.
	maxSharedOwners = 512
	// maxWaiters bounds the queue of a lock.
	maxWaiters = 32
)

// Owner identifies one attempt of a transaction, and says how a conflict with it ends:
//
//	status_key[4:] sequence:u64 started_at:i64 created_at:i64 timeout_ms:u32
type Owner struct {
	// statusKey is the key of the home participant, whose record holds the decision.
	statusKey kv.Key
	// sequence is compared with the abort floor of the home shard.
	sequence uint64
	// startedAt is the arrival of the request in Unix nanoseconds. It is the priority in a conflict,
	// and is the same in every attempt.
	startedAt int64
	// createdAt is the start of this attempt in Unix nanoseconds.
	createdAt int64
	// timeout is the age from which anyone may abort this attempt, in whole milliseconds.
	timeout time.Duration
}

const lockOwnerSize = kv.KeySize - 4 + 3*8 + 4

// GetKey returns a key that no other running attempt has.
func (o *Owner) GetKey() kv.Key { return o.statusKey }

func (o *Owner) appendTo(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(append(dst, o.statusKey[4:]...), o.sequence)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, uint64(o.startedAt)), uint64(o.createdAt))
	return binary.BigEndian.AppendUint32(dst, uint32(o.timeout/time.Millisecond))
}

// parseLockOwner requires at least lockOwnerSize bytes.
func parseLockOwner(data []byte) Owner {
	owner := Owner{statusKey: kv.FirstKey(kv.TransactionZone)}
	data = data[copy(owner.statusKey[4:], data):]
	owner.sequence = binary.BigEndian.Uint64(data)
	owner.startedAt, owner.createdAt = int64(binary.BigEndian.Uint64(data[8:])), int64(binary.BigEndian.Uint64(data[16:]))
	owner.timeout = time.Duration(binary.BigEndian.Uint32(data[24:])) * time.Millisecond
	return owner
}

// parseLockOwners requires a multiple of lockOwnerSize bytes.
func parseLockOwners(data []byte) []Owner {
	owners := make([]Owner, 0, len(data)/lockOwnerSize+1)
	for encoded := range slices.Chunk(data, lockOwnerSize) {
		owners = append(owners, parseLockOwner(encoded))
	}
	return owners
}

// isOlderThan orders transactions totally.
func (o *Owner) isOlderThan(other *Owner) bool {
	return cmp.Or(cmp.Compare(o.startedAt, other.startedAt), o.statusKey.Compare(other.statusKey)) < 0
}

// isAbandoned treats a clock that is far ahead like one that is far behind.
func (o *Owner) isAbandoned(now time.Time) bool {
	return now.Sub(time.Unix(0, o.createdAt)).Abs() > o.timeout
}

// lock is the stored value of a key that transactions hold or wait for:
//
//	TagLock format flags old_version:u64 new_version:u64 owner_count:u16 old_size:u32 [author:u32 [note_size:u32 note]] owner... waiter... old_value new_value
//
// A plain value is a lock with no owner and no waiter.
type lock struct {
	// owners has one element if isExclusive is set.
	owners      []Owner
	isExclusive bool
	// waiters lists the oldest transactions that were blocked here, oldest first. No younger one can take the key before them.
	waiters []Owner
	// The old value is the committed one, unless the exclusive owner has committed a change.
	oldVersion kv.Index
	oldValue   []byte
	// newVersion is the index of the exclusive owner's write if that changes the value, and otherwise 0.
	newVersion kv.Index
	newValue   []byte
	// author is that of newValue.
	author kv.AuthorID
	// note is the kv.Evaluation.Note of the exclusive owner's mutation.
	note []byte
}

const (
	lockHeaderSize = 3 + 8 + 8 + 2 + 4
	// authoredLockFormat replaces recordFormat in a lock that has an author.
	authoredLockFormat = 2
	// notedLockFormat replaces both in a lock that has a note. Its author may be 0. It needs kv.Format5.
	notedLockFormat = 3
	noteHeaderSize  = 4

	flagExclusive = 1 << 0
	// The other bits of the flags count the waiters.
	waiterCountShift = 1
)

func isLock(value []byte) bool { return len(value) > 0 && value[0] == byte(kv.TagLock) }

// parseLock returns slices of value, which has the given version.
func parseLock(value []byte, version kv.Index) (lock, error) {
	if !isLock(value) {
		return lock{oldVersion: version, oldValue: value}, nil
	}
	hasNote := len(value) >= lockHeaderSize+kv.AuthorIDSize+noteHeaderSize && value[1] == notedLockFormat
	hasAuthor := hasNote || len(value) >= lockHeaderSize+kv.AuthorIDSize && value[1] == authoredLockFormat
	if !hasAuthor && (len(value) < lockHeaderSize || value[1] != recordFormat) {
		return lock{}, ErrCorruptRecord
	}
	held := lock{
		isExclusive: value[2]&flagExclusive != 0,
		oldVersion:  kv.Index(binary.BigEndian.Uint64(value[3:])),
		newVersion:  kv.Index(binary.BigEndian.Uint64(value[11:])),
	}
	ownerCount, oldSize, rest := int(binary.BigEndian.Uint16(value[19:])), int(binary.BigEndian.Uint32(value[21:])), value[lockHeaderSize:]
	if hasAuthor {
		held.author, rest = kv.AuthorID(binary.BigEndian.Uint32(rest)), rest[kv.AuthorIDSize:]
	}
	if hasNote {
		noteEnd := noteHeaderSize + int(binary.BigEndian.Uint32(rest))
		if noteEnd > len(rest) || !held.isExclusive {
			return lock{}, ErrCorruptRecord
		}
		held.note, rest = rest[noteHeaderSize:noteEnd], rest[noteEnd:]
	}
	ownersSize := ownerCount * lockOwnerSize
	valuesOffset := ownersSize + int(value[2]>>waiterCountShift)*lockOwnerSize
	if valuesOffset+oldSize > len(rest) || held.isExclusive && ownerCount != 1 || held.newVersion != 0 && !held.isExclusive {
		return lock{}, ErrCorruptRecord
	}
	if held.owners = parseLockOwners(rest[:ownersSize]); valuesOffset > ownersSize {
		held.waiters = parseLockOwners(rest[ownersSize:valuesOffset])
	}
	held.oldValue, held.newValue = rest[valuesOffset:valuesOffset+oldSize], rest[valuesOffset+oldSize:]
	return held, nil
}

// encode returns the plain value if no transaction holds or waits for the key.
func (l *lock) encode() []byte {
	if len(l.owners)+len(l.waiters) == 0 {
		return bytes.Clone(l.oldValue)
	}
	ownersSize := (len(l.owners) + len(l.waiters)) * lockOwnerSize
	value := make([]byte, 0, lockHeaderSize+kv.AuthorIDSize+noteHeaderSize+len(l.note)+ownersSize+len(l.oldValue)+len(l.newValue))
	value = append(value, byte(kv.TagLock), recordFormat, flagExclusive*encodeBool(l.isExclusive)|byte(len(l.waiters))<<waiterCountShift)
	value = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(value, uint64(l.oldVersion)), uint64(l.newVersion))
	value = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(value, uint16(len(l.owners))), uint32(len(l.oldValue)))
	if l.author != 0 || len(l.note) > 0 {
		value[1] = authoredLockFormat
		value = binary.BigEndian.AppendUint32(value, uint32(l.author))
	}
	if len(l.note) > 0 {
		value[1] = notedLockFormat
		value = append(binary.BigEndian.AppendUint32(value, uint32(len(l.note))), l.note...)
	}
	for index := range l.owners {
		value = l.owners[index].appendTo(value)
	}
	for index := range l.waiters {
		value = l.waiters[index].appendTo(value)
	}
	return append(append(value, l.oldValue...), l.newValue...)
}

// hasChange reports whether the visible value depends on the decision of the exclusive owner.
func (l *lock) hasChange() bool { return l.newVersion != 0 }

// getVisible returns the value and version that clients see. The release stores either value under
// a still higher version, so versions only increase and none has two values.
func (l *lock) getVisible(isCommitted bool) ([]byte, kv.Index) {
	value, version := l.oldValue, l.oldVersion
	if isCommitted && l.hasChange() {
		value, version = l.newValue, l.newVersion
	}
	if len(value) == 0 {
		return nil, 0
	}
	return value, version
}

// listBlockers returns the transactions that must be decided before requester can take the key.
func (l *lock) listBlockers(requester *Owner, isExclusive bool) []Owner {
	switch olderCount := l.countOlderWaiters(requester); {
	case olderCount > 0:
		return l.waiters[olderCount-1 : olderCount]
	case isExclusive || l.isExclusive || len(l.owners) >= maxSharedOwners:
		return l.owners
	default:
		return nil
	}
}

func (l *lock) countOlderWaiters(owner *Owner) (count int) {
	for count < len(l.waiters) && l.waiters[count].isOlderThan(owner) {
		count++
	}
	return count
}

// addWaiter inserts owner by its age. If the queue has at least limit waiters, the youngest leaves it.
func (l *lock) addWaiter(owner *Owner, limit int) (isChanged bool) {
	limit, index := max(limit, len(l.waiters)), l.countOlderWaiters(owner)
	if index == limit || slices.Contains(l.waiters, *owner) {
		return false
	}
	l.waiters = slices.Insert(l.waiters, index, *owner)
	l.waiters = l.waiters[:min(len(l.waiters), limit)]
	return true
}

func (l *lock) removeWaiter(owner *Owner) (isChanged bool) {
	index := slices.Index(l.waiters, *owner)
	if index >= 0 {
		l.waiters = slices.Delete(l.waiters, index, index+1)
	}
	return index >= 0
}

// release removes owner, and reports whether it held or waited for the key.
func (l *lock) release(owner *Owner, isCommitted bool, releaseReservation func([]byte, *Owner, bool) []byte) bool {
	if l.removeWaiter(owner) {
		return true
	}
	index := slices.Index(l.owners, *owner)
	if index < 0 {
		return false
	}
	l.oldValue, l.oldVersion = l.getVisible(isCommitted)
	l.oldValue = releaseReservation(l.oldValue, owner, isCommitted)
	l.owners, l.isExclusive, l.newValue, l.newVersion, l.author, l.note = slices.Delete(l.owners, index, index+1), false, nil, 0, 0, nil
	return true
}
