package transaction

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxReportedBlockers is the number of owners that fit an output.
const maxReportedBlockers = (kv.MaxOutputSize - 1) / lockOwnerSize

// lockMode is the argument of an operationAcquire. The values are part of the wire format.
type lockMode byte

const (
	lockShared lockMode = iota
	// lockExclusive drops the note of the mutation, because earlier releases cannot read a lock that holds one.
	lockExclusive
	// lockExclusiveWithNote needs kv.Format5.
	lockExclusiveWithNote
)

// encodeOwned returns an operation of the form: kind owner argument data.
func encodeOwned(kind byte, owner *Owner, argument byte, data []byte) []byte {
	operation := owner.appendTo(append(make([]byte, 0, 2+lockOwnerSize+len(data)), kind))
	return append(append(operation, argument), data...)
}

func encodeRelease(owner *Owner, isCommitted bool) []byte {
	return encodeOwned(operationRelease, owner, encodeBool(isCommitted), nil)
}

// encodeNoOperation returns an operation that changes no value. It lets a write name a key of a zone, without
// which no change of that zone's catalog entry makes the write stale.
func encodeNoOperation() []byte { return encodeRelease(&Owner{}, false) }

// encodeAcquire returns an operationAcquire. Its data is: release_count:u8 (owner is_committed)... mutation.
func encodeAcquire(owner *Owner, mode lockMode, mutation []byte, releases []release) []byte {
	operation := owner.appendTo(append(make([]byte, 0, 3+lockOwnerSize+len(mutation)), operationAcquire))
	operation = append(operation, byte(mode), byte(len(releases)))
	for _, decided := range releases {
		operation = append(decided.owner.appendTo(operation), encodeBool(decided.isCommitted))
	}
	return append(operation, mutation...)
}

// parseBlockers returns the owners that an outputLocked names, or nil.
func parseBlockers(output []byte) []Owner {
	if len(output) == 0 || output[0] != outputLocked || (len(output)-1)%lockOwnerSize != 0 {
		return nil
	}
	return parseLockOwners(output[1:])
}

func newLocked(blockers []Owner) kv.Evaluation {
	output := []byte{outputLocked}
	for index := range min(len(blockers), maxReportedBlockers) {
		output = blockers[index].appendTo(output)
	}
	return kv.Evaluation{Output: output, IsBlocked: true}
}

// evaluateOwned evaluates the operations that encodeOwned returns.
func (r *Evaluator) evaluateOwned(entry kv.Entry, value []byte, version kv.Index, operation []byte) kv.Evaluation {
	if len(operation) < 2+lockOwnerSize {
		return NewMalformed()
	}
	owner, argument, data := parseLockOwner(operation[1:]), operation[1+lockOwnerSize], operation[2+lockOwnerSize:]
	if operation[0] != operationAcquire && operation[0] != operationRelease {
		return r.evaluateParticipant(entry, value, operation[0], &owner, argument, data)
	}
	held, err := parseLock(value, version)
	switch {
	case err != nil || len(held.oldValue) > r.MaxValueSize:
		return NewMalformed()
	case operation[0] == operationAcquire:
		return r.evaluateAcquire(entry, &held, &owner, lockMode(argument), data)
	default:
		return r.evaluateRelease(entry, &held, &owner, argument != 0)
	}
}

// evaluateAcquire takes the lock even if the mutation fails or changes nothing, so that the results of
// all the mutations of a transaction hold at one instant.
func (r *Evaluator) evaluateAcquire(entry kv.Entry, held *lock, owner *Owner, mode lockMode, data []byte) kv.Evaluation {
	const releaseSize = lockOwnerSize + 1
	isExclusive := mode != lockShared
	if len(data) == 0 || len(data) <= 1+int(data[0])*releaseSize {
		return NewMalformed()
	}
	releases, mutation, isChanged := data[1:1+int(data[0])*releaseSize], data[1+int(data[0])*releaseSize:], false
	for release := range slices.Chunk(releases, releaseSize) {
		isChanged = r.releaseLock(entry, held, new(parseLockOwner(release)), release[lockOwnerSize] != 0) || isChanged
	}
	if blockers := held.listBlockers(owner, isExclusive); len(blockers) > 0 {
		evaluation := newLocked(blockers)
		// Shared locks gain nothing from a queue, since they can all be granted at once.
		waiterLimit := 1
		if isExclusive {
			waiterLimit = maxWaiters
		}
		if held.addWaiter(owner, waiterLimit) || isChanged {
			evaluation.Changed, evaluation.Value = true, held.encode()
		}
		return evaluation
	}
	held.removeWaiter(owner)
	author, mutation := splitAuthor(mutation)
	evaluation := r.Mutate(entry, held.oldValue, held.oldVersion, mutation, owner)
	if mutation[0] == OperationReserve && evaluation.Changed {
		held.oldValue, evaluation.Changed = evaluation.Value, false
	}
	held.owners, held.isExclusive = append(held.owners, *owner), isExclusive
	if isExclusive && evaluation.Changed {
		held.newValue, held.newVersion, held.author = evaluation.Value, entry.GetIndex(), author
	}
	output := evaluation.Output
	switch _, version := held.getVisible(true); {
	case len(output) > 0:
	case !held.hasChange():
		output = binary.BigEndian.AppendUint64([]byte{outputVersion}, uint64(version))
	case version == 0:
		output = []byte{outputDeleted}
	case r.IsDerived(held.oldValue, held.newValue):
		output = []byte{outputDerived}
	}
	if mode == lockExclusiveWithNote && len(evaluation.Note) > 0 {
		held.note, output = evaluation.Note, append([]byte{outputNoted}, output...)
	}
	return kv.Evaluation{Changed: true, Value: held.encode(), Output: output}
}

// releaseLock is lock.release, and journals a committed change and note.
func (r *Evaluator) releaseLock(entry kv.Entry, held *lock, owner *Owner, isCommitted bool) bool {
	if isCommitted && len(held.note) > 0 && held.owners[0] == *owner {
		r.RecordNote(entry, held.note, owner.getJournalID())
	}
	if isCommitted && held.hasChange() && held.owners[0] == *owner && !r.IsDerived(held.oldValue, held.newValue) {
		r.RecordChange(entry, held.oldValue, held.newValue, owner.getJournalID(), held.author)
	}
	// The key may pass to the next owner without being stored plainly. A condition of owner must not hold for a retry then.
	// The index of entry itself can become the version of the next owner's change.
	if isCommitted && held.isExclusive && !held.hasChange() && held.owners[0] == *owner {
		held.oldVersion = max(held.oldVersion, entry.GetIndex()-1)
	}
	return held.release(owner, isCommitted, r.ReleaseReservation)
}

// evaluateRelease outputs one byte, 1, if the key holds a plain value because of it.
func (r *Evaluator) evaluateRelease(entry kv.Entry, held *lock, owner *Owner, isCommitted bool) kv.Evaluation {
	if !r.releaseLock(entry, held, owner, isCommitted) {
		return kv.Evaluation{}
	}
	evaluation := kv.Evaluation{Changed: true, Value: held.encode()}
	if !isLock(evaluation.Value) {
		evaluation.Output = []byte{1}
	}
	return evaluation
}

// evaluateUnlocked evaluates a mutation outside a transaction.
func (r *Evaluator) evaluateUnlocked(entry kv.Entry, value []byte, version kv.Index, mutation []byte) kv.Evaluation {
	author, mutation := splitAuthor(mutation)
	evaluation := r.mutateUnlocked(entry, value, version, mutation)
	if evaluation.Changed && !r.IsDerived(value, evaluation.Value) {
		r.RecordChange(entry, value, evaluation.Value, kv.RequestID{}, author)
	}
	return evaluation
}

// mutateUnlocked applies a mutation that takes effect with its log entry, and journals its note.
func (r *Evaluator) mutateUnlocked(entry kv.Entry, value []byte, version kv.Index, mutation []byte) kv.Evaluation {
	evaluation := r.Mutate(entry, value, version, mutation, nil)
	if len(evaluation.Note) > 0 {
		r.RecordNote(entry, evaluation.Note, kv.RequestID{})
	}
	return evaluation
}

// reportLock answers a writer that is not a transaction.
func reportLock(value []byte) kv.Evaluation {
	held, err := parseLock(value, 0)
	held.owners = slices.Insert(held.owners, 0, held.waiters[:min(len(held.waiters), 1)]...)
	if err != nil || len(held.owners) == 0 {
		return NewMalformed()
	}
	return newLocked(held.owners)
}

// evaluateParticipant evaluates an operation on a participant's record.
func (r *Evaluator) evaluateParticipant(entry kv.Entry, value []byte, kind byte, owner *Owner, argument byte, data []byte) kv.Evaluation {
	current, err := getPhaseOf(owner, value)
	if err != nil || entry.GetKey().Zone() != kv.TransactionZone {
		return kv.Evaluation{Output: []byte{outputMalformed}, CancelsWrite: true}
	}
	record := participantView(value)
	switch {
	case kind == operationJoin:
		return evaluateJoin(entry, value, owner, data)
	case kind == operationAbort && current == phaseDeleted:
		if getAbortFloor(entry) < owner.sequence {
			entry.Put(getAbortFloorKey(entry.GetKey()), encodeAbortFloor(owner.sequence))
		}
		return kv.Evaluation{Output: []byte{byte(current)}}
	case kind == operationAbort && current == phasePending:
		return kv.Evaluation{Changed: true, Value: record.encodeWithPhase(phaseAborted), Output: []byte{byte(phaseAborted)}}
	case kind == operationAbort:
		return kv.Evaluation{Output: []byte{byte(current)}}
	case kind == operationLeave && current != phaseDeleted:
		return kv.Evaluation{Changed: true}
	case kind == operationLeave:
		return kv.Evaluation{}
	case current == phaseUnprepared && phase(argument) == phaseUnprepared:
		return kv.Evaluation{}
	case current == phaseUnprepared && phase(argument) == phasePending:
		return kv.Evaluation{Changed: true, Value: record.encodeWithPhase(phasePending)}
	case current != phasePending || phase(argument) < phasePending || phase(argument) > phaseAborted:
		return kv.Evaluation{CancelsWrite: true}
	case phase(argument) == phasePending:
		return kv.Evaluation{}
	default:
		if changeCount, _ := binary.Uvarint(data); phase(argument) == phaseCommitted {
			r.RecordCommit(entry, record.getZone(), owner.getJournalID(), uint32(changeCount))
		}
		return kv.Evaluation{Changed: true, Value: record.encodeWithPhase(phase(argument))}
	}
}

// evaluateJoin creates a participant's record. If the abort floor forbids that, it outputs the floor.
func evaluateJoin(entry kv.Entry, value []byte, owner *Owner, encoded []byte) kv.Evaluation {
	_, err := viewParticipant(encoded)
	if err != nil || len(value) > 0 || len(encoded) > kv.MaxValueSize {
		return kv.Evaluation{CancelsWrite: true}
	}
	if entry.GetKey() == owner.statusKey {
		if floor := getAbortFloor(entry); owner.sequence <= floor {
			return kv.Evaluation{Output: binary.BigEndian.AppendUint64(nil, floor), CancelsWrite: true}
		}
	}
	return kv.Evaluation{Changed: true, Value: encoded}
}
