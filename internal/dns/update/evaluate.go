package update

import (
	"bytes"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// The first bytes of the mutations that package transaction does not know. The values are part of the wire format.
const (
	// These mutations are followed by the SHA-256 of the expected value, by the new value, or by both.
	operationSwap  byte = 4
	operationCheck byte = 5
	operationPut   byte = 6
	// operationSplit is the mutation of mutationSplit, in the form of operationSwap.
	operationSplit byte = 13
	// operationApplyCounted is transaction.OperationApply for the child of a split point: is_split_point shard_counter_key zone_operation.
	operationApplyCounted byte = 14
	// operationAtVersion is followed by the expected version (8 bytes) and another mutation.
	operationAtVersion byte = 16
	// operationSerial is followed by the Value of a MutationSerial.
	operationSerial byte = 18
	// operationRenew is followed by the Value of a mutationRenew.
	operationRenew byte = 19
	// operationCountUse is followed by the key suffix of a use count, its expected value (8 bytes each) and another mutation.
	operationCountUse byte = 20
	// operationIfUnwritten is followed by a journal position (8 bytes) and another mutation. It needs kv.Format5.
	operationIfUnwritten byte = 21
	// operationNoted is followed by the size of a result of zone.MakeNote, that note, and an operationSwap. It needs kv.Format5.
	operationNoted byte = 22
	// operationRewrite stores the value again, so that it gets its hint.
	operationRewrite byte = 0xfd
)

var evaluator = transaction.Evaluator{
	MaxValueSize: zone.MaxStripeSize + mirror.HeaderSize, Mutate: evaluateMutation, ReleaseReservation: releaseReservation,
	RecordChange: recordChange, RecordNote: journal.RecordNote, RecordCommit: journal.RecordCommit, IsDerived: isDerived,
}

// isDerived reports whether a change affects only copies of records.
func isDerived(oldValue, newValue []byte) bool {
	if nsec.IsPage(newValue) {
		removed, added := nsec.OmitCommonEntries(oldValue, newValue)
		return len(removed)+len(added) == 0
	}
	return mirror.IsMirror(newValue)
}

func recordChange(entry kv.Entry, oldValue, newValue []byte, id kv.RequestID, author kv.AuthorID) {
	if nsec.IsPage(newValue) {
		oldValue, newValue = nsec.OmitCommonEntries(oldValue, newValue)
		author = 0 // The cluster maintains the records of a page.
	}
	journal.RecordChange(entry, oldValue, newValue, id, author)
}

// Evaluate is the kv.Evaluator of every shard, including the metadata group.
func Evaluate(entry kv.Entry, value []byte, version kv.Index, operation []byte) kv.Evaluation {
	if len(operation) > 0 && operation[0] == catalog.OperationTag {
		return catalog.Evaluate(entry, value, version, operation)
	}
	if len(operation) > 0 && operation[0] == journal.OperationTrim {
		return journal.EvaluateTrim(entry, value, operation)
	}
	if len(operation) > 0 && operation[0] == journal.OperationCopy {
		return journal.EvaluateCopy(entry, value, operation)
	}
	if len(operation) > 0 && operation[0] == deletionlimit.OperationCount {
		return deletionlimit.Evaluate(entry, value, operation)
	}
	if len(operation) == 1 && operation[0] == operationRewrite {
		// A lock is stored again at its release.
		return kv.Evaluation{Changed: zone.IsStripe(value), Value: bytes.Clone(value)}
	}
	return evaluator.Evaluate(entry, value, version, operation)
}

// MakeRewrite returns an item of a kv.WriteBatch that gives a stripe its hint and a new version, and changes no record.
func MakeRewrite(key kv.Key) kv.Item { return kv.Item{Key: key, Value: []byte{operationRewrite}} }

// MakeHint is the kv.HintMaker of every shard.
func MakeHint(value []byte) []byte { return transaction.MakeHint(value, zone.MakeHint) }
