package readserver

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// recordingRequester accepts every relayed read.
type recordingRequester struct {
	responses  []quorumread.Response
	relayCount int
}

func (r *recordingRequester) Respond(borrowed *quorumread.Response) {
	response := *borrowed
	response.Data = bytes.Clone(response.Data)
	r.responses = append(r.responses, response)
}

func (r *recordingRequester) StartRelay(*quorumread.Request) bool {
	r.relayCount++
	return true
}

// newTestWorker serves shard 1, with one full copy of dataSize bytes at the lowest key of zone 1.
func newTestWorker(t *testing.T, dataSize int) *Worker {
	tables := ramtable.NewTables()
	table := tables.Create(1)
	t.Cleanup(func() { tables.Drop(1) })
	table.Lock()
	defer table.Unlock()
	table.Put(kv.FirstKey(1), kv.Record{Kind: kv.Full, Version: 1, Data: make([]byte, dataSize)})
	table.SetView(kv.View{AsOf: 1}, true)
	return NewResponder(tables).NewWorker()
}

func TestResponsesToOneDatagramAreBounded(t *testing.T) {
	const requestCount, dataSize = 100, 6000
	var requests readwire.Encoder
	for range requestCount {
		requests.AppendRequest(&quorumread.Request{Shard: 1, Key: kv.FirstKey(1)})
	}
	var requester recordingRequester
	newTestWorker(t, dataSize).Serve(requests.GetPayload(), transport.MaxPayloadLimit, &requester)
	require.Len(t, requester.responses, requestCount)
	totalSize := 0
	for _, response := range requester.responses {
		require.Equal(t, len(response.Data) == 0, response.Status == quorumread.StatusTooLarge)
		totalSize += len(response.Data)
	}
	require.InDelta(t, requestCount<<10, totalSize, requestCount<<8, "data bytes")
}

func TestFullCopyAboveThePayloadLimitIsServedAsFragment(t *testing.T) {
	const dataSize = 3000
	requests := readwire.Encoder{Version: readwire.Version2}
	requests.AppendRequest(&quorumread.Request{Shard: 1, Key: kv.FirstKey(1), AcceptsFragment: true, FragmentIndex: 4})
	var requester recordingRequester
	newTestWorker(t, dataSize).Serve(requests.GetPayload(), transport.MinPayloadLimit, &requester)
	require.Len(t, requester.responses, 1)
	require.Equal(t, quorumread.StatusFragment, requester.responses[0].Status)
	require.Len(t, requester.responses[0].Data, dataSize/kv.DataFragments)
}

func TestAdmissionShedsHeavyRequesterOnlyInOverload(t *testing.T) {
	for age, expectsShedding := range map[time.Duration]bool{overloadAge / 2: false, 2 * overloadAge: true} {
		var a admission
		var shedCounts [10]int
		for step := range 1000 {
			a.advance(time.Unix(1, 0).Add(time.Duration(step) * time.Millisecond))
			for requester, size := range [len(shedCounts)]int{9000, 100, 100, 100, 100, 100, 100, 100, 100, 100} {
				if !a.admit(uint64(requester), size, age) {
					shedCounts[requester]++
				}
			}
		}
		if shedCounts != [len(shedCounts)]int{shedCounts[0]} || shedCounts[0] > 500 != expectsShedding {
			t.Errorf("age %v: shed counts = %v", age, shedCounts)
		}
		if a.admit(1, 100, 2*maxRequestAge) {
			t.Error("a datagram older than maxRequestAge was admitted")
		}
	}
}

func TestAdmissionServesPartnersInOverload(t *testing.T) {
	var a admission
	for step := range 1000 {
		a.advance(time.Unix(1, 0).Add(time.Duration(step) * time.Millisecond))
		for requester := range uint64(26) {
			size := 100
			if requester < 2 {
				size = 2400
			}
			require.True(t, a.admit(requester, size, 2*overloadAge), "requester %d at step %d", requester, step)
		}
	}
}

func FuzzWorker(f *testing.F) {
	var requests readwire.Encoder
	for operation := range quorumread.OperationCount {
		requests.AppendRequest(&quorumread.Request{Operation: operation, Shard: 1, Key: kv.FirstKey(1)})
	}
	f.Add(requests.GetPayload())
	f.Fuzz(func(t *testing.T, payload []byte) {
		expectedCount := 0
		for items := readwire.MakeDecoder(payload); items.ReadRequest(&quorumread.Request{}); {
			expectedCount++
		}
		var requester recordingRequester
		newTestWorker(t, 10).Serve(payload, transport.MinPayloadLimit, &requester)
		require.Equal(t, expectedCount, len(requester.responses)+requester.relayCount)
	})
}
