package shard

import (
	"cmp"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stripedns/stripedns/internal/kv"
)

// fillFields gives every exported field its own value that is not zero, so that a field which an
// encoding omits or swaps fails the round trip.
func fillFields(value reflect.Value, counter *uint64) {
	*counter++
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillFields(value.Elem(), counter)
	case reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).IsExported() {
				fillFields(value.Field(index), counter)
			}
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillFields(value.Index(index), counter)
		}
	case reflect.Bool:
		value.SetBool(true)
	case reflect.Int, reflect.Int32, reflect.Int64:
		value.SetInt(int64(*counter))
	default:
		value.SetUint(*counter%255 + 1)
	}
}

func makeFilled[T any]() *T {
	value := new(T)
	fillFields(reflect.ValueOf(value).Elem(), new(uint64))
	return value
}

func makeFilledEnvelope() *envelope {
	raftMessage := makeFilled[raftEntries]().makeMessage()
	all := makeFilled[message]()
	messages := []message{
		{raft: raftMessage}, {Notice: all.Notice}, {Report: all.Report, QuorumRoundTrip: all.QuorumRoundTrip},
		{Fetch: all.Fetch}, {Fetched: all.Fetched}, {Join: all.Join},
	}
	for index := range messages {
		messages[index].Shard, messages[index].From, messages[index].To = 7, RaftID(raftMessage.GetFrom()), RaftID(raftMessage.GetTo())
	}
	return &envelope{Sender: *makeFilled[diskPosition](), Messages: messages}
}

// raftEntries holds the values of a Raft message between servers.
type raftEntries struct {
	Numbers       [9]uint64
	Context, Data []byte
}

func (v *raftEntries) makeMessage() *raftpb.Message {
	n := &v.Numbers
	return &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: &n[0], To: &n[1], Term: &n[2], LogTerm: &n[3], Index: &n[4], Commit: &n[5],
		Reject: new(true), RejectHint: &n[6], Context: v.Context,
		Entries: []*raftpb.Entry{
			{Term: &n[2], Index: &n[7], Type: raftpb.EntryNormal.Enum(), Data: v.Data},
			{Term: &n[3], Index: &n[8], Type: raftpb.EntryConfChangeV2.Enum(), Data: v.Context},
		},
	}
}

func TestEveryFieldSurvivesItsEncoding(t *testing.T) {
	request, err := DecodeRequest(makeFilled[Request]().Encode())
	require.NoError(t, err)
	require.Equal(t, makeFilled[Request](), request)

	response, err := DecodeResponse(makeFilled[Response]().Encode())
	require.NoError(t, err)
	require.Equal(t, makeFilled[Response](), response)

	var c command
	require.NoError(t, c.decode(makeFilled[command]().encode()))
	require.Equal(t, makeFilled[command](), &c)

	for format := kv.MinFormat; format <= kv.LatestFormat; format++ {
		var actual envelope
		sent, expected := makeFilledEnvelope(), makeFilledEnvelope()
		require.NoError(t, decodeEnvelope(appendEnvelope(nil, format, sent.Sender, sent.Messages), &actual))
		require.True(t, proto.Equal(expected.Messages[0].raft, actual.Messages[0].raft), "Raft message %v", actual.Messages[0].raft)
		expected.Format, expected.Messages[0].raft, actual.Messages[0].raft = format, nil, nil
		require.Equal(t, expected, &actual)
	}
}

func TestEnvelopeOfAnUnsupportedFormatIsRefused(t *testing.T) {
	for _, format := range []kv.Format{kv.MinFormat - 1, kv.LatestFormat + 1} {
		require.ErrorIs(t, decodeEnvelope(appendEnvelope(nil, format, diskPosition{}, nil), &envelope{}), ErrFormat)
	}
}

func FuzzDecodeCompact(f *testing.F) {
	sent := makeFilledEnvelope()
	f.Add(appendEnvelope(nil, kv.LatestFormat, sent.Sender, sent.Messages))
	f.Add(makeFilled[Request]().Encode())
	f.Add((&Request{LeaderDeadline: LeaderDeadline{Leader: 1, Deadline: 1}}).Encode())
	f.Add(makeFilled[Response]().Encode())
	f.Add(makeFilled[command]().encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeLogValue(data)
		_, _ = DecodeResponse(data)
		_ = decodeEnvelope(data, &envelope{})
		_ = new(decodedEntry).decode(1, data)
		kind := PeekWriteKind(data)
		if request, err := DecodeRequest(data); err == nil {
			require.Equal(t, cmp.Or(request.Write, &kv.Write{}).Kind, kind)
			again, err := DecodeRequest(request.Encode())
			require.NoError(t, err)
			require.Equal(t, request, again)
		}
	})
}

func TestRepeatedDiskPositionsAreEncodedOnce(t *testing.T) {
	first, changed := makeFilled[notice](), makeFilled[notice]()
	changed.DiskPositions[1].Counter++
	messages := []message{
		{Notice: first}, {Report: makeFilled[report]()}, {Notice: first}, {Notice: changed}, {Notice: changed}, {Notice: &notice{}}, {Notice: changed},
	}
	var actual envelope
	encoded := appendEnvelope(nil, kv.LatestFormat, diskPosition{}, messages)
	require.NoError(t, decodeEnvelope(encoded, &actual))
	require.Equal(t, messages, actual.Messages)
	var separate compactWriter
	for index := range messages {
		separate.putMessage(&messages[index], nil)
	}
	const omittedPositionCount, positionSize = 4, 4
	headerSize := len(appendEnvelope(nil, kv.LatestFormat, diskPosition{}, nil))
	require.Len(t, encoded, headerSize+len(separate.Writer)-omittedPositionCount*positionSize)
}
