package transaction

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// phase is the state of a transaction. The values are part of the disk format.
type phase uint8

const (
	phasePending phase = iota + 1
	phaseCommitted
	phaseAborted
	// phaseDeleted is not stored. It stands for a status record that does not exist.
	phaseDeleted
	// phaseUnprepared precedes phasePending in a participant that has changes and is not the home (loss.go). It needs kv.Format5.
	phaseUnprepared
)

// participant is the part of a transaction that one write locks: some keys of one shard. Its record
// is stored in that shard, in kv.TransactionZone, from before the first lock until after the last
// release. A sweep of that zone therefore finds the locks that a crashed front end has left.
//
//	TagParticipant format phase owner key_count:u32 key... other_key...
//
// The record of the home participant is also the transaction's status record.
type participant struct {
	// key is that of the record. It is zero if a status record of an earlier release lists the participant's keys instead.
	key   kv.Key
	owner Owner
	// phase is the transaction's decision in the home participant, and phaseUnprepared or phasePending in the others.
	phase phase
	// keys is not empty.
	keys []kv.Key
	// others lists, in the home participant, the records of the further participants that hold exclusive locks or reservations.
	// Earlier releases listed the locked keys of a small transaction instead.
	others []kv.Key
	// derivedCount is the number of keys whose lock is known to have had outputDerived. It is not stored.
	derivedCount int
}

const participantHeaderSize = 3 + lockOwnerSize + 4

func (p *participant) isHome() bool { return p.key == p.owner.statusKey }

func (p *participant) needsRecord() bool { return p.key != kv.Key{} }

func (p *participant) getZone() kv.ZoneID { return p.keys[0].Zone() }

func (p *participant) encode() []byte {
	value := make([]byte, 0, participantHeaderSize+(len(p.keys)+len(p.others))*kv.KeySize)
	value = p.owner.appendTo(append(value, byte(kv.TagParticipant), recordFormat, byte(p.phase)))
	value = binary.BigEndian.AppendUint32(value, uint32(len(p.keys)))
	for _, keys := range [][]kv.Key{p.keys, p.others} {
		for _, key := range keys {
			value = append(value, key[:]...)
		}
	}
	return value
}

// participantView is a valid encoded participant.
type participantView []byte

// viewParticipant validates a record without decoding its keys.
func viewParticipant(value []byte) (participantView, error) {
	if len(value) < participantHeaderSize || (len(value)-participantHeaderSize)%kv.KeySize != 0 ||
		value[0] != byte(kv.TagParticipant) || value[1] != recordFormat || value[2] == 0 || phase(value[2]) == phaseDeleted || phase(value[2]) > phaseUnprepared {
		return nil, ErrCorruptRecord
	}
	if keyCount := participantView(value).countKeys(); keyCount == 0 || participantHeaderSize+keyCount*kv.KeySize > len(value) {
		return nil, ErrCorruptRecord
	}
	return value, nil
}

func (v participantView) getPhase() phase    { return phase(v[2]) }
func (v participantView) getOwner() Owner    { return parseLockOwner(v[3:]) }
func (v participantView) getZone() kv.ZoneID { return kv.Key(v[participantHeaderSize:]).Zone() }
func (v participantView) countKeys() int {
	return int(binary.BigEndian.Uint32(v[participantHeaderSize-4:]))
}

func (v participantView) encodeWithPhase(next phase) []byte {
	value := slices.Clone(v)
	value[2] = byte(next)
	return value
}

func (v participantView) decode(key kv.Key) *participant {
	keys := make([]kv.Key, 0, (len(v)-participantHeaderSize)/kv.KeySize)
	for encoded := range slices.Chunk(v[participantHeaderSize:], kv.KeySize) {
		keys = append(keys, kv.Key(encoded))
	}
	return &participant{key: key, owner: v.getOwner(), phase: v.getPhase(), keys: keys[:v.countKeys()], others: keys[v.countKeys():]}
}

// getPhaseOf returns the phase of owner, given the value of its status key. phaseDeleted means that
// the transaction has either finished or not created its status record yet.
func getPhaseOf(owner *Owner, value []byte) (phase, error) {
	if len(value) == 0 {
		return phaseDeleted, nil
	}
	view, err := viewParticipant(value)
	if err != nil {
		return 0, fmt.Errorf("key %s: %w", owner.statusKey, err)
	}
	if view.getOwner() != *owner {
		return phaseDeleted, nil
	}
	return view.getPhase(), nil
}

// readPhases returns the phase of each owner, and the highest catalog version of the reads.
func readPhases(ctx context.Context, store kv.Store, owners []Owner) (map[Owner]phase, kv.CatalogVersion, error) {
	phases := make(map[Owner]phase, len(owners))
	var distinct []Owner
	var keys []kv.Key
	for _, owner := range owners {
		if _, isListed := phases[owner]; !isListed {
			phases[owner], distinct, keys = 0, append(distinct, owner), append(keys, owner.statusKey)
		}
	}
	results, err := store.Read(ctx, keys...)
	if err != nil {
		return nil, 0, fmt.Errorf("read transaction status: %w", err)
	}
	var catalogVersion kv.CatalogVersion
	for index, result := range results {
		if phases[distinct[index]], err = getPhaseOf(&distinct[index], result.Value); err != nil {
			return nil, 0, err
		}
		catalogVersion = max(catalogVersion, result.CatalogVersion)
	}
	return phases, catalogVersion, nil
}

// readParticipants returns the records that exist at keys.
func readParticipants(ctx context.Context, store kv.Store, keys ...kv.Key) (participants []*participant, err error) {
	results, err := store.Read(ctx, keys...)
	if err != nil {
		return nil, fmt.Errorf("read transaction participants: %w", err)
	}
	for index, result := range results {
		if len(result.Value) == 0 {
			continue
		}
		view, err := viewParticipant(result.Value)
		if err != nil {
			return nil, fmt.Errorf("key %s: %w", keys[index], err)
		}
		participants = append(participants, view.decode(keys[index]))
	}
	return participants, nil
}

// getAbortFloorKey returns the key, in the shard of statusKey, that holds the highest sequence of a
// transaction that was aborted before it had a status record. No status record with that or a lower
// sequence can be created, so the locks of all participants can be written in the same round as it.
func getAbortFloorKey(statusKey kv.Key) kv.Key { return statusKey.WithSuffix(0) }

// IsParticipantKey reports whether a key of kv.TransactionZone is an argument for FinishAbandoned.
func IsParticipantKey(key kv.Key) bool { return key != getAbortFloorKey(key) }

func encodeAbortFloor(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(kv.TagAbortFloor), recordFormat}, sequence)
}

func getAbortFloor(entry kv.Entry) uint64 {
	value, _ := entry.Get(getAbortFloorKey(entry.GetKey()))
	if len(value) != 2+8 {
		return 0
	}
	return binary.BigEndian.Uint64(value[2:])
}
