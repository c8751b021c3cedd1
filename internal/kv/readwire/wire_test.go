package readwire

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

var (
	largestReply = kv.Reply{
		View:   kv.View{Epoch: math.MaxUint32, CatalogVersion: math.MaxUint64, AsOf: math.MaxUint64},
		Record: kv.Record{Kind: kv.Full, Version: math.MaxUint64, Data: make([]byte, 300)},
	}
	sampleRequests = []quorumread.Request{
		{ID: 1 << 63, Operation: quorumread.OperationWriteBack, Shard: math.MaxUint32, Key: kv.MaxKey, WriteBack: largestReply, SentAt: 9},
		{Operation: quorumread.OperationProbe, SentAt: 9},
		{ID: 7, Operation: quorumread.OperationRead, Shard: 1, Key: kv.FirstKey(4), SentAt: 9},
	}
	sampleResponses = []quorumread.Response{
		{ID: 5, Reply: largestReply, SentAt: 9},
		{ID: 6, Reply: kv.Reply{MayBeLost: true}, SentAt: 9},
		{ID: 2, Status: quorumread.StatusTooLarge, SentAt: 9},
	}
)

func encodeAll[Item any](version Version, items []Item, appendItem func(*Encoder, *Item)) []byte {
	e := Encoder{Version: version}
	for i := range items {
		appendItem(&e, &items[i])
	}
	return e.payload
}

func decodeAll[Item any](payload []byte, readItem func(*Decoder, *Item) bool) (items []Item, err error) {
	var item Item
	d := MakeDecoder(payload)
	for readItem(&d, &item) {
		items = append(items, item)
	}
	return items, d.Err()
}

func checkRoundTrip[Item any](
	t *testing.T, version Version, expected []Item, appendItem func(*Encoder, *Item), readItem func(*Decoder, *Item) bool,
) {
	t.Helper()
	if actual, err := decodeAll(encodeAll(version, expected, appendItem), readItem); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
	}
}

func TestPayloadRoundTrip(t *testing.T) {
	checkRoundTrip(t, Version1, sampleRequests, (*Encoder).AppendRequest, (*Decoder).ReadRequest)
	checkRoundTrip(t, Version1, sampleResponses, (*Encoder).AppendResponse, (*Decoder).ReadResponse)
	payload := encodeAll(Version1, sampleRequests[:1], (*Encoder).AppendRequest)
	if limit := headerSize + maxItemOverhead + len(largestReply.Data); len(payload) > limit {
		t.Errorf("payload size = %d, expected at most %d", len(payload), limit)
	}
	for size := headerSize + 1; size < len(payload); size++ {
		if requests, err := decodeAll(payload[:size], (*Decoder).ReadRequest); err == nil || len(requests) > 0 {
			t.Fatalf("a payload truncated to %d bytes was accepted", size)
		}
	}
	payload[0] = byte(Version3) + 1
	if _, err := decodeAll(payload, (*Decoder).ReadRequest); err == nil {
		t.Error("an unknown format version was accepted")
	}
}

var version2Responses = []quorumread.Response{
	{ID: 5, Reply: kv.Reply{View: largestReply.View, Record: largestReply.Record, Applied: 1 << 62}},
	{ID: 6, Reply: kv.Reply{Record: kv.Record{Data: []byte{}}, Applied: 90, AbsentSince: 70}},
	{ID: 7, Status: quorumread.StatusHint, Reply: kv.Reply{Record: kv.Record{Data: []byte("hint")}}},
}

func TestOnlyVersion2CarriesHintsAndIndexes(t *testing.T) {
	requests := []quorumread.Request{{ID: 1, Operation: quorumread.OperationRelay, NeedsHint: true}}
	checkRoundTrip(t, Version2, requests, (*Encoder).AppendRequest, (*Decoder).ReadRequest)
	checkRoundTrip(t, Version2, version2Responses, (*Encoder).AppendResponse, (*Decoder).ReadResponse)
	if payload := encodeAll(Version1, requests, (*Encoder).AppendRequest); payload[headerSize] != byte(quorumread.OperationRelay) {
		t.Errorf("operation = %#x in Version1, expected no flag", payload[headerSize])
	}
	responses, _ := decodeAll(encodeAll(Version1, version2Responses[1:2], (*Encoder).AppendResponse), (*Decoder).ReadResponse)
	if expected := []quorumread.Response{{ID: 6, Reply: kv.Reply{Record: kv.Record{Data: []byte{}}}}}; !reflect.DeepEqual(responses, expected) {
		t.Errorf("decoded %+v from Version1, expected %+v", responses, expected)
	}
}

func TestOnlyVersion2AcceptsFragments(t *testing.T) {
	for index := range kv.GroupSize {
		requests := []quorumread.Request{{ID: 1, AcceptsFragment: true, FragmentIndex: index}}
		checkRoundTrip(t, Version2, requests, (*Encoder).AppendRequest, (*Decoder).ReadRequest)
		if payload := encodeAll(Version1, requests, (*Encoder).AppendRequest); payload[headerSize] != byte(quorumread.OperationRead) {
			t.Errorf("operation = %#x in Version1, expected no flag", payload[headerSize])
		}
	}
	payload := encodeAll(Version2, []quorumread.Request{{AcceptsFragment: true, FragmentIndex: kv.GroupSize}}, (*Encoder).AppendRequest)
	if _, err := decodeAll(payload, (*Decoder).ReadRequest); err == nil {
		t.Errorf("fragment index %d was accepted", kv.GroupSize)
	}
}

var pendingResponses = []quorumread.Response{
	{ID: 6, Reply: kv.Reply{View: largestReply.View, Record: largestReply.Record, IsPending: true}},
	{ID: 10, Reply: kv.Reply{View: largestReply.View, Record: largestReply.Record}},
}

func TestOnlyVersion3ReportsTheRelayLimit(t *testing.T) {
	responses := []quorumread.Response{{ID: 1, Status: quorumread.StatusTooLarge, ExceedsRelayLimit: true}, {ID: 2, Status: quorumread.StatusTooLarge}}
	checkRoundTrip(t, Version3, responses, (*Encoder).AppendResponse, (*Decoder).ReadResponse)
	if payload := encodeAll(Version2, responses, (*Encoder).AppendResponse); payload[headerSize] != byte(quorumread.StatusTooLarge) {
		t.Errorf("status = %#x in Version2, expected no flag", payload[headerSize])
	}
}

func TestCellMessagesRoundTrip(t *testing.T) {
	requests := []quorumread.Request{
		{ID: 6, Shard: 3, Generation: math.MaxUint32, AcceptsFragment: true, FragmentIndex: 4},
		{ID: 11, Operation: quorumread.OperationRelay, Generation: 1, NeedsHint: true},
		{ID: 4, Shard: 3},
	}
	checkRoundTrip(t, Version3, slices.Concat(requests, cellRequests), (*Encoder).AppendRequest, (*Decoder).ReadRequest)
	checkRoundTrip(t, Version3, sampleRequests, (*Encoder).AppendRequest, (*Decoder).ReadRequest)
	checkRoundTrip(t, Version3, slices.Concat(pendingResponses, version2Responses), (*Encoder).AppendResponse, (*Decoder).ReadResponse)
}

var cellRequests = []quorumread.Request{
	{ID: 8, Shard: 3, Key: kv.FirstKey(9), Generation: 2, CachedVersion: math.MaxUint64},
	{ID: 16, Shard: 4, Key: kv.LastKey(9), Generation: 2},
}

func TestVersion3OmitsARepeatedContext(t *testing.T) {
	const expectedRequestSize, expectedResponseSize = 15, 5
	requestSize := len(encodeAll(Version3, cellRequests, (*Encoder).AppendRequest)) - len(encodeAll(Version3, cellRequests[:1], (*Encoder).AppendRequest))
	response := quorumread.Response{Reply: kv.Reply{View: kv.View{Epoch: 2, CatalogVersion: 900, AsOf: 7}, Applied: 7}}
	responses := []quorumread.Response{response, response}
	responseSize := len(encodeAll(Version3, responses, (*Encoder).AppendResponse)) - len(encodeAll(Version3, responses[:1], (*Encoder).AppendResponse))
	if requestSize != expectedRequestSize || responseSize != expectedResponseSize {
		t.Errorf("request size = %d, response size = %d; expected %d and %d", requestSize, responseSize, expectedRequestSize, expectedResponseSize)
	}
}

func FuzzRequests(f *testing.F) {
	f.Add(encodeAll(Version3, slices.Concat(cellRequests, sampleRequests), (*Encoder).AppendRequest))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if requests, _ := decodeAll(payload, (*Decoder).ReadRequest); len(requests) > 0 && GetVersion(payload) >= Version2 {
			checkRoundTrip(t, GetVersion(payload), requests, (*Encoder).AppendRequest, (*Decoder).ReadRequest)
		}
	})
}

func FuzzResponses(f *testing.F) {
	f.Add(encodeAll(Version3, pendingResponses, (*Encoder).AppendResponse))
	f.Add(encodeAll(Version1, sampleResponses, (*Encoder).AppendResponse))
	f.Add(encodeAll(Version2, version2Responses, (*Encoder).AppendResponse))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if responses, _ := decodeAll(payload, (*Decoder).ReadResponse); len(responses) > 0 {
			checkRoundTrip(t, GetVersion(payload), responses, (*Encoder).AppendResponse, (*Decoder).ReadResponse)
		}
	})
}
