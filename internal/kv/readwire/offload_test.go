package readwire

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/peer/transport"
)

func TestOffloadPayloadsKeepTheirItemsAndTheirLimit(t *testing.T) {
	const payloadLimit = transport.MinPayloadLimit
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	var all OffloadItems
	for id := range uint64(2000) {
		data := make([]byte, min(random.IntN(payloadLimit+100), GetMaxOffloadSize(payloadLimit))>>random.IntN(3))
		_, _ = source.Read(data[:len(data)>>random.IntN(4)])
		all.Append(id<<(id%54), data)
	}
	var codec OffloadCodec
	var requests, responses OffloadItems
	for items := all; len(items) > 0; {
		payload := codec.EncodeRequests(&items, payloadLimit)
		require.True(t, IsOffload(payload) && GetVersion(payload) == 0 && len(payload) <= payloadLimit)
		requests = append(requests, GetOffloadRequests(payload)...)
	}
	for items := all; len(items) > 0; {
		payload := codec.EncodeResponses(&items, true, payloadLimit)
		require.True(t, IsOffload(payload) && len(payload) <= payloadLimit)
		decoded, isAccepting, err := codec.DecodeResponses(payload)
		require.True(t, isAccepting && err == nil)
		responses = append(responses, decoded...)
	}
	require.Equal(t, all, requests)
	require.Equal(t, all, responses)
}

func FuzzOffloadPayload(f *testing.F) {
	var codec OffloadCodec
	f.Add(append([]byte(nil), codec.EncodeResponses(&OffloadItems{1, 2, 3, 4}, true, 100)...))
	f.Add(append([]byte(nil), codec.EncodeResponses(&OffloadItems{}, false, 100)...))
	f.Add([]byte{offloadTag})
	f.Fuzz(func(_ *testing.T, payload []byte) {
		if !IsOffload(payload) {
			return
		}
		responses, _, _ := new(OffloadCodec).DecodeResponses(payload)
		for _, items := range []OffloadItems{GetOffloadRequests(payload), responses} {
			for ok := true; ok; {
				_, _, ok = items.Take()
			}
		}
	})
}
