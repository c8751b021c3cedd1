package changelog_test

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// leaderStore answers pauses as leaders do: they end when the arbiter advances, and each resumption returns a kv.JournalTail.
type leaderStore struct {
	*kvtest.Store
	// mutex guards the fields below, and keeps an update of the same virtual time out of the instant of a pause.
	mutex sync.Mutex
	// resumptions holds the result of each shard by the token of the period.
	resumptions map[kv.Index][]kv.WriteResult
	// nextRecords holds the first record that each shard has not sent.
	nextRecords map[kv.ShardID]uint64
	// onPeriodEnd, unless nil, may change the results of a pause.
	onPeriodEnd func(resumptions []kv.WriteResult)
}

func newLeaderStore(store *kvtest.Store) *leaderStore {
	return &leaderStore{Store: store, resumptions: map[kv.Index][]kv.WriteResult{}, nextRecords: map[kv.ShardID]uint64{}}
}

func (s *leaderStore) Write(ctx context.Context, writes ...kv.Write) (results []kv.WriteResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, write := range writes {
		result := kv.WriteResult{Outcome: kv.Applied, Version: write.ExpectedVersion}
		switch write.Kind {
		case kv.WritePause:
		case kv.WriteResume:
			result = s.resumptions[write.ExpectedVersion][write.Shard-1]
			result.Output = s.readTail(context.WithoutCancel(ctx), write.Shard, write.Key, write.Data)
		case kv.WriteFetch:
			var tail kv.JournalTail
			records, _ := s.Read(context.WithoutCancel(ctx), write.ReadKeys...)
			for index, record := range records {
				if record.Value != nil {
					tail.Records = append(tail.Records, kv.Item{Key: write.ReadKeys[index], Value: record.Value})
				}
			}
			journal.AbridgeTail(tail.Records, write.Data)
			result.Output = tail.Encode()
		case kv.WriteAdvanceArbiter:
			s.endPeriod(ctx, write.ExpectedVersion)
			fallthrough
		default:
			result = s.Store.Write(ctx, write)[0]
		}
		results = append(results, result)
	}
	return results
}

func (s *leaderStore) endPeriod(ctx context.Context, period kv.Index) {
	for shard := kv.ShardID(1); int(shard) <= s.GetShardCount(); shard++ {
		token := s.Store.Write(ctx, kv.NewArbitratedPause(shard, 0, kv.Arbiter{}))[0].Version
		s.resumptions[period] = append(s.resumptions[period], s.Store.Write(ctx, kv.Write{Kind: kv.WriteResume, Shard: shard, ExpectedVersion: token})...)
	}
	if s.onPeriodEnd != nil {
		s.onPeriodEnd(s.resumptions[period])
	}
}

func (s *leaderStore) readTail(ctx context.Context, shard kv.ShardID, counterKey kv.Key, request []byte) []byte {
	const recordCapacity, ringSize, firstRingSuffix = 64, 1024, 1 << 63
	counters, _ := s.Read(ctx, counterKey)
	tail := kv.JournalTail{Version: counters[0].Version, Value: counters[0].Value}
	end := binary.BigEndian.Uint64(tail.Value[2:]) / recordCapacity
	for number := s.nextRecords[shard]; number >= journal.FirstRecord && number < end; number++ {
		key := counterKey.WithSuffix(firstRingSuffix + number%ringSize)
		records, _ := s.Read(ctx, key)
		tail.Records = append(tail.Records, kv.Item{Key: key, Value: records[0].Value})
	}
	s.nextRecords[shard] = end
	journal.AbridgeTail(tail.Records, request)
	return tail.Encode()
}

// forgetTails makes each leader send no record with its next resumption, like one that has just been elected.
func (s *leaderStore) forgetTails() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.nextRecords)
}
