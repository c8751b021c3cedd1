package signer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testCallDuration = 3 * time.Millisecond

var errTestRefusal = errors.New("refused")

// newEchoBatcher returns a batcher whose signature is the apex followed by the message. It refuses a call with an empty message.
func newEchoBatcher(callCount *atomic.Int64) *batcher {
	return &batcher{call: func(_ context.Context, request signRequest) (signatures [][]byte, _ error) {
		callCount.Add(1)
		time.Sleep(testCallDuration)
		for _, message := range request.Messages {
			if len(message) == 0 {
				return nil, errTestRefusal
			}
			signatures = append(signatures, slices.Concat(request.Apex, message))
		}
		return signatures, nil
	}}
}

// signAtRate makes 1,000 requests at 110 a second for zoneCount zones, and checks each result. It returns the number of calls.
func signAtRate(t *testing.T, zoneCount int, isRefused func(sequence int) bool) int64 {
	var callCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		b, random := newEchoBatcher(&callCount), rand.New(rand.NewPCG(1, 2))
		var callers sync.WaitGroup
		for sequence := range 1000 {
			request := signRequest{KeyName: KeyName{Apex: []byte{byte(sequence % zoneCount)}}}
			var expected [][]byte
			for index := range 1 + sequence%3 {
				message := fmt.Append(nil, sequence, index)
				request.Messages, expected = append(request.Messages, message), append(expected, slices.Concat(request.Apex, message))
			}
			var expectedErr error
			if isRefused(sequence) {
				request.Messages[0], expected, expectedErr = nil, nil, errTestRefusal
			}
			callers.Go(func() {
				signatures, err := b.sign(t.Context(), request)
				assert.ErrorIs(t, err, expectedErr)
				assert.Equal(t, expected, signatures)
			})
			time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / 110))
		}
		callers.Wait()
	})
	return callCount.Load()
}

func TestFrequentRequestsShareCalls(t *testing.T) {
	callCount := signAtRate(t, 1, func(int) bool { return false })
	t.Logf("%d calls for 1,000 requests", callCount)
	require.Less(t, callCount, int64(350))
}

func TestBatchesSeparateKeysAndRefusals(t *testing.T) {
	require.Less(t, signAtRate(t, 2, func(sequence int) bool { return sequence%50 == 0 }), int64(700))
}

func TestSequentialRequestsAreNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := newEchoBatcher(new(atomic.Int64)), time.Now()
		for range 100 {
			_, err := b.sign(t.Context(), signRequest{Messages: [][]byte{{1}}})
			require.NoError(t, err)
		}
		require.Equal(t, 100*testCallDuration, time.Since(start))
	})
}
