package shard

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

func TestLaterFormatVersionIsRefused(t *testing.T) {
	encoded := encode(&replicaState{Phase: Following, ID: 3})
	encoded[0]++
	if _, err := decode[replicaState](encoded); !errors.Is(err, ErrFormat) {
		t.Errorf("error %v, expected ErrFormat", err)
	}
}

func TestWritesPastTheLimitsAreInvalid(t *testing.T) {
	largest, hinted := make([]byte, kv.MaxValueSize), []byte{byte(kv.TagHinted), 0}
	for name, test := range map[string]struct {
		write   kv.Write
		isValid bool
	}{
		"largest value": {kv.Write{Kind: kv.WriteCompareAndSwap, Data: largest}, true},
		"large value":   {kv.Write{Kind: kv.WriteCompareAndSwap, Data: make([]byte, kv.MaxValueSize+1)}, false},
		"large load":    {kv.Write{Kind: kv.WriteLoad, Items: []kv.Item{{Value: largest}, {Value: largest}}}, false},
		"hinted value":  {kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.FirstKey(100), Data: hinted}, false},
		"hinted load":   {kv.Write{Kind: kv.WriteLoad, Items: []kv.Item{{Key: kv.FirstKey(100), Value: hinted}}}, false},
		"catalog value": {kv.Write{Kind: kv.WriteCompareAndSwap, Key: kv.FirstKey(kv.CatalogZone), Data: hinted}, true},
		"no kind":       {kv.Write{}, false},
	} {
		if err := ValidateWrite(&test.write); (err == nil) != test.isValid {
			t.Errorf("%s: error %v, expected validity %t", name, err, test.isValid)
		}
	}
}

// checkRoundTrip requires that whatever decodes as a T encodes to something that decodes the same.
func checkRoundTrip[T any](t *testing.T, data []byte) {
	value, err := decode[T](data)
	if err != nil {
		return
	}
	first, err := decode[T](encode(value))
	if err != nil {
		t.Fatalf("%T does not decode after encoding: %v", value, err)
	}
	if second, err := decode[T](encode(first)); err != nil || !reflect.DeepEqual(first, second) {
		t.Errorf("%+v and error %v after a round trip, expected %+v", second, err, first)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encode(&envelope{Messages: []message{{Shard: 1, Notice: &notice{Term: 2}}, {Join: &join{ID: 9}}}}))
	f.Add(encode(&Request{Shard: 1, Write: &kv.Write{Kind: kv.WriteLoad, Items: []kv.Item{{Value: []byte{1}}}}}))
	f.Add(encode(&Response{Kind: Acknowledged}))
	f.Add(encode(&command{Pin: 4}))
	f.Add(encode(&replicaState{Phase: Following}))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip[envelope](t, data)
		checkRoundTrip[Request](t, data)
		checkRoundTrip[Response](t, data)
		checkRoundTrip[command](t, data)
		checkRoundTrip[replicaState](t, data)
	})
}

// The expected bytes are those of the first release, which must be able to read them.
func TestValuesWithoutAddedFieldsHaveTheirFormat1Encoding(t *testing.T) {
	for _, test := range []struct {
		encoded  []byte
		expected string
	}{
		{
			encode(&command{Pin: 4}),
			"0186500000000000000000000000000000000084000000f6f60400f6",
		},
		{
			encode(&replicaState{Phase: Following, RetiredAt: 9}),
			"018f0200870000008582000082000082000082000082000000820000820000f4000000000000000000500000000000000000000000000000000009",
		},
		{
			encode(&snapshotState{Requests: []appliedRequest{{Index: 3}}}),
			"01848700000085820000820000820000820000820000008200008200000000818350000000000000000000000000000000000384000000f6",
		},
		{
			encode(&Request{Shard: 1, Write: &kv.Write{}}),
			"01855000000000000000000000000000000000010000a0",
		},
		{
			encode(&Response{Kind: Acknowledged}),
			"01875000000000000000000000000000000000000100000084000000f6",
		},
		{
			encode(&envelope{Messages: []message{{Notice: &notice{}, Report: &report{}, Fetched: &fetched{}, Join: &join{}}}}),
			"0182840000000081a40587000000f4f400f606870000f4f40000f4088200f60983000000",
		},
		{
			encode(&envelope{Messages: []message{{Changes: &changes{}, Page: &pageReply{Page: &pagemerge.Page{}}}}}),
			"0182840000000081a20c860000f60000f60e84000084f65000000000000000000000000000000000000000",
		},
	} {
		if actual := hex.EncodeToString(test.encoded); actual != test.expected {
			t.Errorf("encoding %s, expected %s", actual, test.expected)
		}
	}
}
