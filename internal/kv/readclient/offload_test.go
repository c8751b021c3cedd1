//go:build !race

package readclient

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// offloadModel is a cell of 15 whose last server gets the queries. Each lookup is one read.
type offloadModel struct {
	*modelFleet
	t        *testing.T
	frontEnd *modelServer
	// starved servers run for 10 ms in every 100 ms, the second one 50 ms after the first.
	starved     []*modelServer
	queryRate   int
	nextQueryAt quorumread.MonotonicTime
	// arrivals holds the arrival time of each query, by token, or 0 once it is answered.
	arrivals   []quorumread.MonotonicTime
	executions map[uint64]Execution
	resultSize int
}

// executionBit marks the token of a read for another server.
const executionBit = 1 << 32

type offloadModelHandler struct {
	*modelServer
	model *offloadModel
}

func newOffloadModel(t *testing.T) *offloadModel {
	m := &offloadModel{modelFleet: newModel(15, true), t: t, queryRate: 6000, executions: map[uint64]Execution{}, resultSize: 500}
	m.lookupRate, m.frontEnd, m.nextQueryAt = 1, m.servers[len(m.servers)-1], m.now
	for _, s := range m.servers {
		s.loop.handler, s.loop.sources = offloadModelHandler{s, m}, []source{{poll: func() bool {
			s.nextLookupAt = m.now.Add(time.Second)
			return false
		}}}
	}
	m.frontEnd.loop.sources[0].poll = m.startQueries
	m.runStarved(500 * time.Millisecond)
	return m
}

func (m *offloadModel) getKey(token uint64) kv.Key {
	key := makeModelKey(int(token % modelKeyCount))
	m.storeValue(key)
	return key
}

func (m *offloadModel) makeResult(token uint64) []byte {
	result := make([]byte, m.resultSize)
	_, _ = rand.NewChaCha8([32]byte{byte(token), byte(token >> 8)}).Read(result[m.resultSize/2:])
	return result
}

func (m *offloadModel) startQueries() bool {
	loop := m.frontEnd.loop
	for ; m.nextQueryAt <= m.now; m.nextQueryAt = m.nextQueryAt.Add(time.Second / time.Duration(m.queryRate)) {
		token := uint64(len(m.arrivals))
		if loop.CountQuery(); token%uint64(max(m.queryRate/6000, 1)) != 0 {
			// The admission refuses the excess of a flood.
			m.arrivals = append(m.arrivals, 0)
			continue
		}
		if m.arrivals = append(m.arrivals, m.nextQueryAt); loop.MayOffload(m.getKey(token)) {
			loop.Offload(token, binary.AppendUvarint(nil, token))
		} else {
			loop.Start(m.getKey(token), token)
		}
	}
	m.frontEnd.nextLookupAt = m.nextQueryAt
	return false
}

func (m *offloadModel) recordAnswer(token uint64) {
	if m.arrivals[token] != 0 {
		m.latencies, m.arrivals[token] = append(m.latencies, m.now.Sub(m.arrivals[token])), 0
	}
}

func (h offloadModelHandler) Execute(execution Execution, request []byte) {
	token, _ := binary.Uvarint(request)
	h.model.executions[token] = execution
	h.loop.Start(h.model.getKey(token), token|executionBit)
}

func (h offloadModelHandler) CompleteOffload(token uint64, result []byte) {
	if len(result) == 0 {
		h.loop.Start(h.model.getKey(token), token)
		return
	}
	require.True(h.model.t, bytes.Equal(h.model.makeResult(token), result))
	h.model.recordAnswer(token)
}

func (h offloadModelHandler) Complete(token uint64, result *Result) {
	require.NoError(h.model.t, result.Err)
	if token&executionBit == 0 {
		h.model.recordAnswer(token)
	} else {
		h.loop.FinishExecution(h.model.executions[token&^executionBit], h.model.makeResult(token))
	}
}

// runStarved returns the lookups that were offloaded within duration, and those that returned to the front end. It requires that every
// query of more than 500 ms ago is answered.
func (m *offloadModel) runStarved(duration time.Duration) (offloadedCount, fallbackCount int) {
	client := m.frontEnd.loop.client
	offloadedBefore, fallbacksBefore := client.offloadedCount.Load(), client.offloadFallbackCount.Load()
	m.latencies = m.latencies[:0]
	for range duration / (100 * time.Millisecond) {
		for index := range 2 {
			if index < len(m.starved) {
				m.starved[index].busyUntil = m.now.Add(90 * time.Millisecond)
			}
			m.advance(50 * time.Millisecond)
		}
	}
	require.False(m.t, slices.ContainsFunc(m.arrivals, func(arrivedAt quorumread.MonotonicTime) bool {
		return arrivedAt != 0 && m.now.Sub(arrivedAt) > 500*time.Millisecond
	}))
	return int(client.offloadedCount.Load() - offloadedBefore), int(client.offloadFallbackCount.Load() - fallbacksBefore)
}

func (m *offloadModel) starveFrontEnd() {
	m.starved = append(m.starved, m.frontEnd)
	m.runStarved(2 * time.Second)
}

func TestOnlyAStarvedServerOffloads(t *testing.T) {
	t.Parallel()
	m := newOffloadModel(t)
	require.Zero(t, m.frontEnd.loop.client.offloadedCount.Load())

	m.starveFrontEnd()
	readCount := m.frontEnd.loop.reader.GetCounters()[quorumread.CountReads]
	m.frontEnd.receivedCount = 0
	offloadedCount, fallbackCount := m.runStarved(time.Second)
	require.InDelta(t, m.queryRate, offloadedCount, 100)
	require.Zero(t, fallbackCount)
	require.Equal(t, readCount, m.frontEnd.loop.reader.GetCounters()[quorumread.CountReads])
	require.Less(t, m.frontEnd.receivedCount, offloadedCount/3, "uncompressed, only two results fit a datagram")

	m.starved = nil
	m.runStarved(minOffloadPeriod + 500*time.Millisecond)
	offloadedCount, _ = m.runStarved(time.Second)
	require.Zero(t, offloadedCount)
	require.Empty(t, m.frontEnd.loop.offloader.lookups)
	for _, s := range m.servers[:len(m.servers)-1] {
		require.Empty(t, s.loop.requesters.inUse)
	}
}

func TestLookupsOfFailedExecutorsReturn(t *testing.T) {
	t.Parallel()
	m := newOffloadModel(t)
	m.starveFrontEnd()
	for _, s := range m.servers {
		s.isDown = s.domain == 0
	}
	_, fallbackCount := m.runStarved(time.Second)
	require.Positive(t, fallbackCount)
	offloadedCount, fallbackCount := m.runStarved(time.Second)
	require.InDelta(t, m.queryRate, offloadedCount, 100)
	require.Zero(t, fallbackCount)
}

func TestOffloadedLookupsSurviveLoss(t *testing.T) {
	t.Parallel()
	m := newOffloadModel(t)
	m.starveFrontEnd()
	m.lossRate = 0.01
	offloadedCount, fallbackCount := m.runStarved(200 * time.Millisecond)
	m.lossRate, m.starved = 0, nil
	_, laterFallbackCount := m.runStarved(time.Second)
	require.Positive(t, offloadedCount)
	require.Positive(t, fallbackCount+laterFallbackCount)
}

func TestResultAboveADatagramIsDeclined(t *testing.T) {
	t.Parallel()
	m := newOffloadModel(t)
	m.resultSize = modelPayloadLimit
	m.starveFrontEnd()
	offloadedCount, fallbackCount := m.runStarved(time.Second)
	require.Positive(t, offloadedCount)
	require.InDelta(t, offloadedCount, fallbackCount, float64(offloadedCount)/5)
}

func TestFloodedServerOffloadsNothing(t *testing.T) {
	t.Parallel()
	m := newOffloadModel(t)
	m.starveFrontEnd()
	m.queryRate = 60_000
	m.runStarved(500 * time.Millisecond)
	offloadedCount, _ := m.runStarved(time.Second)
	require.Zero(t, offloadedCount)
}

func TestStarvedServersExecuteNoLookups(t *testing.T) {
	t.Parallel()
	m := newOffloadModel(t)
	m.starved = m.servers[:1:1]
	m.starveFrontEnd()
	executedCount := m.servers[0].loop.client.executedCount.Load()
	offloadedCount, _ := m.runStarved(time.Second)
	require.Positive(t, offloadedCount)
	require.Equal(t, executedCount, m.servers[0].loop.client.executedCount.Load())
}
