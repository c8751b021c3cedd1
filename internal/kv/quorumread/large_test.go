package quorumread

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

const siteRoundTrip = 40 * time.Millisecond

// newDegradedNetwork returns a group at distant sites whose servers 4 and 5 are down. Server i+1 has a full copy of
// scenarioKey with versions[i].
func newDegradedNetwork(t *testing.T, maxDataSize int, versions ...kv.Index) *testNetwork {
	n := newTestNetwork(t, kv.GroupSize)
	n.maxDataSize, n.members[4].lossPercent, n.members[5].lossPercent = maxDataSize, 100, 100
	for i, version := range versions {
		server := kv.ServerID(i + 1)
		n.members[server].delay = siteRoundTrip
		n.putRecord(server, scenarioKey, makeTestRecord(server, scenarioKey, kv.Full, version))
		n.setView(server, kv.View{AsOf: version}, true)
	}
	// The lookups of an absent key measure the round trip, and find the failed servers.
	for range 100 {
		n.startLookup(makeTestKey(1000))
		n.runFor(siteRoundTrip)
	}
	n.runFor(DefaultTimeout)
	n.lookups = nil
	return n
}

// fragmentDataSize admits a fragment of makeTestValue, but not its full copy.
const fragmentDataSize = 20

func TestLargeFullCopiesAreReadInOneRoundTrip(t *testing.T) {
	n := newDegradedNetwork(t, fragmentDataSize, 5, 5, 5)
	token := n.startLookup(scenarioKey)
	n.runFor(DefaultTimeout)
	require.Equal(t, kv.Index(5), n.lookups[token].Version)
	require.Less(t, n.lookups[token].latency, 2*siteRoundTrip)
	require.Zero(t, n.reader.counters[CountStreamRequests])
	n.checkIdle()
}

func TestLargeFullCopyIsWrittenBack(t *testing.T) {
	n := newDegradedNetwork(t, fragmentDataSize, 5, 6, 5)
	token := n.startLookup(scenarioKey)
	n.runFor(DefaultTimeout)
	require.Equal(t, kv.Index(6), n.lookups[token].Version)
	for server := range kv.ServerID(kv.Quorum) {
		reply, _ := n.members[server+1].tables.Get(testShard).Read(scenarioKey, nil)
		require.Equal(t, makeTestRecord(server+1, scenarioKey, kv.Full, 6), reply.Record)
	}
	n.checkIdle()
}

func TestDamagedLargeFullCopyIsReplacedByAnother(t *testing.T) {
	n := newDegradedNetwork(t, fragmentDataSize, 5, 5, 5)
	damaged := makeTestRecord(2, scenarioKey, kv.Full, 5)
	for i := range damaged.Data {
		damaged.Data[i] ^= byte(i)
	}
	n.putRecord(2, scenarioKey, damaged)
	token := n.startLookup(scenarioKey)
	n.runFor(DefaultTimeout)
	require.Equal(t, kv.Index(5), n.lookups[token].Version)
	n.checkIdle()
}

func TestLargeValuesAreStreamedFromThreeMembers(t *testing.T) {
	const lookupCount = 1000
	n := newTestNetwork(t, kv.GroupSize)
	n.maxDataSize = 1
	for server, member := range n.members {
		member.delay = siteRoundTrip
		n.putRecord(server, scenarioKey, makeTestRecord(server, scenarioKey, kv.Fragment, 1))
	}
	for range lookupCount {
		n.startLookup(scenarioKey)
		n.runFor(siteRoundTrip / 4)
	}
	n.runFor(DefaultTimeout)
	require.Less(t, int(n.reader.counters[CountStreamRequests]), lookupCount*kv.Quorum*11/10)
	n.checkIdle()
}

func TestOverloadedStreamsKeepTheirRate(t *testing.T) {
	const offeredRate, streamRate, seconds = 2000, 800, 10
	n := newDegradedNetwork(t, 1, 5, 5, 5)
	n.streamInterval = time.Second / streamRate
	for range offeredRate * seconds {
		n.startLookup(scenarioKey)
		n.runFor(time.Second / offeredRate)
	}
	n.runFor(2 * DefaultTimeout)
	answerCount := 0
	for _, lookup := range n.lookups {
		if lookup.Err == nil {
			answerCount++
		} else {
			require.ErrorIs(t, lookup.Err, kv.ErrOverloaded)
		}
	}
	require.Greater(t, answerCount, streamRate*seconds*9/10)
	n.checkIdle()
}

// Server 1 replies at once with its large copy, as a local member does, and the reads then wait for the others.
func TestLargeRepliesOfWaitingReadsAreBounded(t *testing.T) {
	const copySize, admittedCount = 100 << 10, 10
	n := newTestNetwork(t, kv.GroupSize)
	n.reader.config.MaxHeldBytes = admittedCount * copySize
	for server := range kv.ServerID(kv.GroupSize - 1) {
		n.members[server+2].lossPercent = 100
	}
	n.reader.config.LocalServer = 1
	n.putRecord(1, scenarioKey, kv.Record{Kind: kv.Full, Version: 1, Data: make([]byte, copySize)})
	for range 2 { // The second pass shows that ended reads return their bytes.
		for range 10 * admittedCount {
			n.startLookup(scenarioKey)
			n.runFor(time.Millisecond)
		}
		require.Equal(t, admittedCount, n.reader.GetLookupCount())
		require.ErrorIs(t, n.lookups[len(n.lookups)-1].Err, kv.ErrOverloaded)
		smallToken := n.startLookup(makeTestKey(1000))
		n.runFor(2 * DefaultTimeout)
		require.ErrorIs(t, n.lookups[smallToken].Err, kv.ErrNoQuorum, "a small read is not shed")
		n.checkIdle()
	}
}

// Server 1 is the only running member of every group but the last, which is healthy.
func TestFailedGroupsDoNotShedLargeReadsOfOtherGroups(t *testing.T) {
	const copySize, admittedCount, readsPerGroup = 100 << 10, 16, 100
	for _, failedCount := range []int{1, 3 * reserveGroupCount} {
		n := newTestNetwork(t, kv.GroupSize*(failedCount+1))
		n.reader.config.MaxHeldBytes, n.reader.config.LocalServer = admittedCount*copySize, 1
		n.groups, n.expectedValue = make([]kv.Group, failedCount+1), make([]byte, copySize)
		keys := make([]kv.Key, len(n.groups))
		for keyIndex := 0; slices.Contains(keys, kv.Key{}); keyIndex++ {
			keys[makeTestKey(keyIndex).Shard(len(keys))-1] = makeTestKey(keyIndex)
		}
		for index, key := range keys {
			for slot := range kv.GroupSize {
				server := kv.ServerID(1)
				if slot > 0 {
					server = kv.ServerID(index*kv.GroupSize + slot + 1)
				}
				if slot > 0 && index < failedCount {
					n.members[server].lossPercent = 100
				}
				n.groups[index].Servers[slot] = server
				n.putRecord(server, key, kv.Record{Kind: kv.Full, Version: 1, Data: erasure.Seal(key, 1, n.expectedValue)})
			}
		}
		for _, key := range keys[:failedCount] {
			for range readsPerGroup {
				n.startLookup(key)
				n.runFor(100 * time.Microsecond)
			}
		}
		n.runFor(time.Millisecond) // The last reads get their local reply.
		require.GreaterOrEqual(t, n.reader.GetLookupCount(), admittedCount)
		require.LessOrEqual(t, n.reader.GetLookupCount(), 2*admittedCount, "the reserve is bounded")
		token := n.startLookup(keys[failedCount])
		n.runFor(2 * DefaultTimeout)
		require.NoError(t, n.lookups[token].Err, "with %d failed groups", failedCount)
		require.Empty(t, n.reader.heldByGroup)
	}
}

// Servers 1 and 2 answer datagrams, but no request on a stream.
func TestMembersWithoutTCPDoNotDelayLargeValues(t *testing.T) {
	n := newTestNetwork(t, kv.GroupSize)
	n.maxDataSize, n.reader.config.EstimateStreamWait = 1, nil
	for server, member := range n.members {
		member.delay = siteRoundTrip
		n.putRecord(server, scenarioKey, makeTestRecord(server, scenarioKey, kv.Fragment, 1))
	}
	n.members[1].streamFreeAt, n.members[2].streamFreeAt = n.now.Add(time.Hour), n.now.Add(time.Hour)
	for range 1000 {
		n.startLookup(scenarioKey)
		n.runFor(10 * time.Millisecond)
	}
	n.runFor(2 * DefaultTimeout)
	require.Less(t, getP99(n.lookups[500:]), 3*siteRoundTrip, "a datagram and a stream request take two round trips")
}

// A requester behind NAT gets no data by datagram from a member that it cannot reach by TCP.
func TestMembersThatWithholdDataWithoutTCPCostNoMoreThanDeadOnes(t *testing.T) {
	const lookupCount = 1000
	n := newTestNetwork(t, kv.GroupSize)
	for server, member := range n.members {
		member.delay = siteRoundTrip
		for keyIndex := range lookupCount {
			n.putRecord(server, makeTestKey(keyIndex), makeTestRecord(server, makeTestKey(keyIndex), kv.Fragment, 1))
		}
	}
	runLookups := func() []testLookup {
		for keyIndex := range lookupCount {
			n.startLookup(makeTestKey(keyIndex))
			n.runFor(5 * time.Millisecond)
		}
		n.runFor(DefaultTimeout)
		return n.lookups[len(n.lookups)-lookupCount:]
	}
	blocked := []*testMember{n.members[1], n.members[2]}
	for _, member := range blocked {
		member.withholdsData, member.streamFreeAt = true, n.now.Add(time.Hour)
	}
	runLookups()
	streamCount := n.reader.counters[CountStreamRequests]
	require.Less(t, getP99(runLookups()), siteRoundTrip*3/2)
	require.Equal(t, streamCount, n.reader.counters[CountStreamRequests])

	for _, member := range blocked {
		member.withholdsData, member.streamFreeAt, member.readCount = false, 0, 0
	}
	runLookups()
	for _, member := range blocked {
		require.Greater(t, member.readCount, lookupCount/4, "reads after the stream has returned")
	}
}
