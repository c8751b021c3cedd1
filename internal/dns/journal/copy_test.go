package journal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// A tail of any content is parsed, abridged and encoded again without a panic, and its input stays unchanged.
func FuzzJournalTail(f *testing.F) {
	event := journal.Event{Key: kv.FirstKey(1).WithSuffix(1), Old: []byte{byte(kv.TagStripe), 0}}
	record := event.AppendChange([]byte{byte(kv.TagJournal), 2, 7})
	apexKey := kv.FirstKey(1)
	f.Add((&kv.JournalTail{Version: 3, Records: []kv.Item{{Value: record}}}).Encode(), append(apexKey[:], 1, 0))
	f.Fuzz(func(t *testing.T, encoded, request []byte) {
		before := string(encoded)
		tail := kv.ParseJournalTail(encoded)
		journal.AbridgeTail(tail.Records, request)
		require.Len(t, kv.ParseJournalTail(tail.Encode()).Records, len(tail.Records))
		require.Equal(t, before, string(encoded))
	})
}

// The journal has 100 changes of zone 1. A copy is either canceled or well formed.
func FuzzCopy(f *testing.F) {
	partKey := kv.MakeShardKey(kv.ZoneID(1).GetChangelogZone(), 1, 1, 1)
	f.Add(journal.NewCopy(partKey, []uint64{journal.FirstRecord * 64, journal.FirstRecord*64 + 64}, kv.ClassClient).Data[1:])
	f.Fuzz(func(t *testing.T, positions []byte) {
		store := kvtest.NewStore(1, func(entry kv.Entry, value []byte, _ kv.Index, operation []byte) kv.Evaluation {
			if len(operation) > 0 {
				return journal.EvaluateCopy(entry, value, operation)
			}
			for range 100 {
				journal.RecordChange(entry, nil, append([]byte{byte(kv.TagStripe)}, make([]byte, 40)...), kv.RequestID{}, 0)
			}
			return kv.Evaluation{}
		})
		require.NoError(t, journal.Journals{Store: store, ShardCount: 1}.Create(t.Context()))
		results := store.Write(t.Context(), kv.Write{Kind: kv.WriteEvaluate, Key: kv.FirstKey(1)},
			kv.Write{Kind: kv.WriteEvaluate, Key: partKey, Data: append([]byte{journal.OperationCopy}, positions...)})
		stored, err := store.Read(t.Context(), partKey)
		require.NoError(t, err)
		changes, isValid := journal.ParseCopy(stored[0].Value)
		require.Equal(t, results[1].Outcome == kv.Applied, isValid)
		_, err = journal.ParseEvents(changes)
		require.NoError(t, err)
	})
}
