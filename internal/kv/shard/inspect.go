package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// StoredState is the decoded content of a disk.
type StoredState struct {
	Marker   Marker
	Replicas map[kv.ShardID]*StoredReplica
	// ObservedCounters holds the highest counter that this server saw of each other disk.
	ObservedCounters map[Incarnation]uint64
}

// StoredReplica is what a disk holds of one shard.
type StoredReplica struct {
	Phase      Phase
	ID         RaftID
	Membership Membership
	Applied    kv.Index
	// Records includes the writes that a restart would replay from the log.
	Records map[kv.Key]kv.Record
	// Logged lists the writes of the log entries after Applied, without their data.
	Logged []kv.KeyedRecord

	logStart kv.Index
}

// InspectDisk decodes a whole disk into memory, without a Host. The simulator checks its
// durability invariants on the result.
func InspectDisk(reader Reader) (*StoredState, error) {
	stored := &StoredState{Replicas: map[kv.ShardID]*StoredReplica{}, ObservedCounters: map[Incarnation]uint64{}}
	server, err := readServerState(reader)
	if err != nil {
		return nil, err
	}
	stored.Marker = server.Marker
	err = scanStates(reader, prefixPeerPosition, func(_ []byte, record *highestPositions) {
		stored.ObservedCounters[record[0].Incarnation] = record[0].Counter
	})
	if err != nil {
		return nil, err
	}
	err = scanStates(reader, prefixReplica, func(suffix []byte, state *replicaState) {
		stored.Replicas[kv.ShardID(binary.BigEndian.Uint32(suffix))] = &StoredReplica{
			Phase: state.Phase, ID: state.ID, Membership: state.Membership, Applied: state.Applied, Records: map[kv.Key]kv.Record{},
			logStart: state.LogStart,
		}
	})
	if err != nil {
		return nil, err
	}
	for shard, replica := range stored.Replicas {
		if err := replica.load(reader, shard); err != nil {
			return nil, fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	return stored, nil
}

func (s *StoredReplica) load(reader Reader, shard kv.ShardID) error {
	err := scanRecords(reader, shard, kv.Key{}, kv.MaxKey, func(key kv.Key, record kv.Record) bool {
		record.Data = bytes.Clone(record.Data)
		s.Records[key] = record
		return true
	})
	if err != nil {
		return err
	}
	entries, _, err := readLog(reader, shard, s.logStart)
	var decoded decodedEntry
	isReplaying := false
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) == 0 {
			continue
		}
		if err := decoded.decode(kv.Index(entry.GetIndex()), entry.GetData()); err != nil {
			return err
		}
		isReplaying = isReplaying || decoded.isDeferred
		for _, write := range decoded.records {
			if write.Version > s.Applied {
				write.Data = nil
				s.Logged = append(s.Logged, write)
			} else if isReplaying && write.Version > s.Records[write.Key].Version {
				write.Data = bytes.Clone(write.Data)
				s.Records[write.Key] = write.Record
			}
		}
	}
	return err
}

// DescribePayload returns one line of text for each message in a payload of Options.Send.
func DescribePayload(payload []byte) ([]string, error) {
	if cellwire.IsPayload(payload) {
		return cellwire.Describe(payload)
	}
	var received envelope
	if err := decodeEnvelope(payload, &received); err != nil {
		return nil, err
	}
	lines := make([]string, len(received.Messages))
	for i := range received.Messages {
		lines[i] = received.Messages[i].describe()
	}
	return lines, nil
}

func (m *message) describe() string {
	if m.raft != nil {
		text := raft.DescribeMessage(m.raft, func(data []byte) string { return fmt.Sprintf("%d bytes", len(data)) })
		return fmt.Sprintf("shard %d %s", m.Shard, strings.Join(strings.Fields(text), " "))
	}
	if reply := m.Page; reply != nil {
		// Formatting the reply would print the address of its page, which differs between runs.
		return fmt.Sprintf("shard %d Page {Nonce:%d Slot:%d} %.320s", m.Shard, reply.Nonce, reply.Slot, fmt.Sprintf("%+v", reply.Page))
	}
	fields := reflect.ValueOf(m).Elem()
	for i := fields.NumField() - 1; i > 0; i-- {
		name := fields.Type().Field(i).Name
		if field := fields.Field(i); !field.IsZero() && name != "QuorumRoundTrip" {
			text := strings.ReplaceAll(fmt.Sprintf("%+v", field), "_:{} ", "")
			return fmt.Sprintf("shard %d %s %.320s", m.Shard, name, text)
		}
	}
	return "empty"
}
