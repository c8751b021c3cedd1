package shard

import (
	"encoding/hex"
	"errors"
	"reflect"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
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
	f.Add(encode(&message{Shard: 1, Join: &join{ID: 9}}))
	f.Add(encode(&replicaState{Phase: Following}))
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip[message](t, data)
		checkRoundTrip[replicaState](t, data)
	})
}

// The expected bytes are those that the first release has stored.
func TestValuesWithoutAddedFieldsHaveTheirFormat1Encoding(t *testing.T) {
	for _, test := range []struct {
		encoded  []byte
		expected string
	}{
		{
			encode(&replicaState{Phase: Following, RetiredAt: 9}),
			"018f0200870000008582000082000082000082000082000000820000820000f4000000000000000000500000000000000000000000000000000009",
		},
		{
			encode(&snapshotState{Requests: []appliedRequest{{Index: 3}}}),
			"01848700000085820000820000820000820000820000008200008200000000818350000000000000000000000000000000000384000000f6",
		},
	} {
		if actual := hex.EncodeToString(test.encoded); actual != test.expected {
			t.Errorf("encoding %s, expected %s", actual, test.expected)
		}
	}
}
