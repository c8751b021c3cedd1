package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

// OperationTag is the first byte of the operations that Evaluate handles.
const OperationTag byte = 0xff

// maxHeadSize is the size beyond which appends fail until the head is compacted.
const maxHeadSize = kv.MaxValueSize / 2

// headKey is the key of the head in shard 0. If it does not exist, the log ends at genesis.
var headKey = kv.FirstKey(kv.CatalogZone)

// head is the root of the log: a checkpoint, then segments, then the newest commands. Checkpoint
// chunks and segments are immutable values under random keys, called blobs.
type head struct {
	// Checkpoint lists the chunks of a snapshot, whose version is that of each chunk. Empty: genesis.
	Checkpoint []blob
	// Segments lists encoded commandRanges that lead from the checkpoint to Tail.
	Segments []blob
	Tail     commandRange
}

type blob struct {
	_           struct{} `cbor:",toarray"`
	Key         kv.Key
	Size        int
	LastVersion kv.CatalogVersion
}

// headOperation either appends Command, or replaces part of the log by Blobs.
type headOperation struct {
	Command []byte `cbor:",omitempty"`
	// Blobs is one segment that starts at FirstVersion, or a checkpoint.
	Blobs        []blob `cbor:",omitempty"`
	IsCheckpoint bool   `cbor:",omitempty"`
	// FirstVersion is the start of the tail that the compaction was computed from. Every compaction
	// raises it, so it identifies Checkpoint and Segments too.
	FirstVersion kv.CatalogVersion `cbor:",omitempty"`
}

func decodeHead(value []byte) (*head, error) {
	decoded := &head{Tail: commandRange{FirstVersion: GenesisVersion + 1}}
	if len(value) == 0 {
		return decoded, nil
	}
	return decoded, decodeTagged(headFormat, value, decoded)
}

// Evaluate is the kv.Evaluator of the head. Because the leader appends to the log, concurrent
// commands never retry. The output is the log's version, or empty if nothing changed.
func Evaluate(_ kv.Entry, value []byte, _ kv.Index, operation []byte) kv.Evaluation {
	var request headOperation
	log, err := decodeHead(value)
	if err != nil || decodeTagged(OperationTag, operation, &request) != nil {
		return kv.Evaluation{}
	}
	if len(request.Blobs) > 0 {
		if !log.compact(&request) {
			return kv.Evaluation{}
		}
	} else {
		// A command that cannot be decoded would stop every reader of the log.
		if _, err := decodeCommand(request.Command); err != nil || len(value) > maxHeadSize || len(request.Command) > maxCommandSize {
			return kv.Evaluation{}
		}
		log.Tail.Commands = append(log.Tail.Commands, bytes.Clone(request.Command))
	}
	output := binary.BigEndian.AppendUint64(nil, uint64(log.Tail.getNextVersion()-1))
	return kv.Evaluation{Changed: true, Value: schema.EncodeTagged(headFormat, log), Output: output}
}

func (h *head) compact(request *headOperation) bool {
	lastVersion := request.Blobs[0].LastVersion
	if request.FirstVersion != h.Tail.FirstVersion || lastVersion < h.Tail.FirstVersion || lastVersion >= h.Tail.getNextVersion() {
		return false
	}
	if request.IsCheckpoint {
		h.Checkpoint, h.Segments = request.Blobs, nil
	} else {
		h.Segments = slices.Concat(h.Segments, request.Blobs)
	}
	h.Tail = commandRange{FirstVersion: lastVersion + 1, Commands: h.Tail.Commands[lastVersion+1-h.Tail.FirstVersion:]}
	return true
}
