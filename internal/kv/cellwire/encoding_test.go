package cellwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

var sampleInvalidation = Invalidation{Index: 9, Keys: []kv.KeyDigest{1, 1 << 63}, Ending: []kv.Generation{7}, CatalogVersion: 3, Attachment: []byte("commands")}

func listSampleMessages() []Message {
	log, entries := Log{Shard: 300, DamagedAt: 5}, Range{Term: 2, After: 8, Last: 11}
	cursor := Cursor{Table: 1 << 60, ScanCursor: ramtable.ScanCursor{ResizeCount: 4, BucketIndex: 900}}
	return []Message{
		&Invalidate{Log: log, Range: entries, SentAt: 12, Entries: sampleInvalidation.Encode()},
		&Values{Log: log, After: 8, Last: kv.Position{Term: 2, Index: 9}, SentAt: 13, Floor: 4, Fence: 77, CatalogVersion: 3, Active: []kv.Generation{1, 7}, Records: []byte("records")},
		&Held{Log: log, Range: entries, Nonce: 77, AsOf: 6, NeedsFence: true, IsFilling: true, Echo: 12, Pressure: RefusesGrowth},
		&FillRequest{Log: log, Nonce: 5, Base: 6, Keys: []kv.Key{kv.FirstKey(2), kv.MaxKey}, Cursor: cursor, Delay: 8},
		&FillRequest{Log: log, Nonce: 5, Keys: []kv.Key{kv.MaxKey}, Digest: DigestRequest{FirstBin: 3, EndBin: ramtable.BinCount, Secret: [2]uint64{1, 1 << 63}, MinApplied: 7}},
		&FillRequest{Log: log, Nonce: 5, Base: 9, Since: 4, ListsDeletions: true},
		&FillReply{Log: log, Nonce: 5, Status: FillLacksDeletions},
		&FillReply{Log: log, Nonce: 5, Records: []byte("records"), TableBytes: 70, IsLoaded: true, Sum: 1 << 63, EndBin: 4},
		&FillReply{Log: log, Nonce: 5, Status: FillBehind, Applied: 7, CatalogFloor: 2, Records: []byte("records"), Next: cursor, IsLast: true, Pause: 3, KeyCount: 9},
	}
}

func encodeMessages(messages []Message) (payload []byte) {
	for _, message := range messages {
		payload = Append(payload, message)
	}
	return payload
}

func TestMessagesSurviveTheEncoding(t *testing.T) {
	actual, err := Decode(encodeMessages(listSampleMessages()))
	require.NoError(t, err)
	require.Equal(t, listSampleMessages(), actual)
	entries, err := actual[0].(*Invalidate).DecodeEntries()
	require.NoError(t, err)
	require.Equal(t, []Invalidation{sampleInvalidation}, entries)
}

func TestTruncatedMessageIsMalformed(t *testing.T) {
	for _, message := range listSampleMessages() {
		payload := Append(nil, message)
		for size := 2; size < len(payload); size++ {
			_, err := Decode(payload[:size])
			require.ErrorIs(t, err, ErrMalformed, "%T cut to %d of %d bytes", message, size, len(payload))
		}
	}
}

func TestFillPayloadHasNoOtherMessage(t *testing.T) {
	const firstFillIndex = 3
	messages := listSampleMessages()
	require.True(t, IsFillPayload(encodeMessages(messages[firstFillIndex:])))
	for _, other := range messages[:firstFillIndex] {
		require.False(t, IsFillPayload(Append(encodeMessages(messages[firstFillIndex:]), other)), "%T", other)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeMessages(listSampleMessages()))
	f.Fuzz(func(t *testing.T, payload []byte) {
		messages, err := Decode(payload)
		if err != nil || len(messages) == 0 {
			return
		}
		for _, message := range messages {
			if invalidate, isInvalidate := message.(*Invalidate); isInvalidate {
				_, _ = invalidate.DecodeEntries() // It must not panic.
			}
		}
		again, err := Decode(encodeMessages(messages))
		require.NoError(t, err)
		require.Equal(t, messages, again)
	})
}
