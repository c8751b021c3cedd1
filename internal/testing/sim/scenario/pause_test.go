package scenario

import (
	"bytes"
	"context"
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

func (c *cluster) submit(write kv.Write) (result kv.WriteResult) {
	c.t.Helper()
	c.await("the response to a write", c.start(c.reader, func() bool {
		result = c.reader.Write(context.Background(), write)[0]
		return result.Err == nil
	}))
	return result
}

func (c *cluster) resume(token kv.Index) kv.WriteResult {
	c.t.Helper()
	return c.submit(kv.Write{Kind: kv.WriteResume, Shard: dataShard, ExpectedVersion: token})
}

func (c *cluster) expectFailedResume(token kv.Index) {
	c.t.Helper()
	if result := c.resume(token); result.Outcome != kv.VersionMismatch {
		c.t.Fatalf("%s the outcome is %d after a write during the pause, expected VersionMismatch", violationPrefix, result.Outcome)
	}
	c.verify()
}

// A pause has no log entry, so only its deadline stops a copy that the network delays or replays.
func TestLateCopyOfAPauseDelaysNoWrite(t *testing.T) {
	c := newCluster(t)
	c.setLink(c.A, c.B, world.Disconnected)
	pause := kv.NewArbitratedPause(dataShard, kv.MaxPauseTimeout, kv.Arbiter{Server: c.B.ID, Token: 1})
	request := &shard.Request{Shard: dataShard, Since: math.MaxUint64, Write: &pause, Deadline: 1}
	c.A.Call(func(host *shard.Host) { host.Submit(request, func(*shard.Response) {}) })
	if !c.RunUntil(roundTrips, c.startWrite()) {
		t.Errorf("a pause that arrived after its deadline delays the write")
	}
	c.verify()
}

func TestOverlappingPausesKeepTheirOwnIndexes(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	lastIndex, nextArbiter := getStatus(c.A).Applied, kv.ParseArbiter(new(c.advanceArbiter(arbiter.Token)))
	nextToken := c.submit(kv.NewArbitratedPause(dataShard, kv.MaxPauseTimeout, nextArbiter)).Version
	c.write()
	require.Equal(t, kv.Applied, c.advanceArbiter(nextArbiter.Token).Outcome)
	c.expectResumeAt(nextToken, getStatus(c.A).Applied)
	c.expectResumeAt(token, lastIndex)
}

// The query about a write reaches the arbiter only after the period, so the write must not be visible before.
func TestEntryAfterTheInstantCommitsAfterIt(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	c.setLink(c.A, c.GetServer(arbiter.Server), world.Buffering)
	lastIndex, write := getStatus(c.A).Applied, c.startWrite()
	if c.RunFor(roundTrips); getStatus(c.A).Applied != lastIndex {
		t.Fatalf("%s the leader has applied index %d before the instant, expected %d", violationPrefix, getStatus(c.A).Applied, lastIndex)
	}
	require.Equal(t, kv.Applied, c.advanceArbiter(arbiter.Token).Outcome)
	c.connect(c.A, c.GetServer(arbiter.Server))
	c.await("the write", write)
	c.expectResumeAt(token, lastIndex)
}

// Every message of the leader takes longer than the timeout of the pause.
func TestSlowLeaderFailsNoPause(t *testing.T) {
	const timeout = 40 * time.Millisecond
	c := newClusterWithGroups(t, 1, []kv.Group{firstGroup})
	arbiter := kv.ParseArbiter(new(c.advanceArbiter(0)))
	token := c.submit(kv.NewArbitratedPause(dataShard, timeout, arbiter)).Version
	c.setLinks([]*world.Server{c.A}, c.Servers, world.Buffering)
	write := c.start(c.reader, func() bool {
		return c.reader.Write(context.Background(), kv.Write{Kind: kv.WritePublish, Shard: dataShard, CatalogVersion: 1})[0].Err == nil
	})
	c.RunFor(3 * timeout)
	c.connect(c.Servers...)
	c.await("the write", write)
	require.Equal(t, kv.Applied, c.advanceArbiter(arbiter.Token).Outcome)
	c.expectResumeAt(token, getStatus(c.A).Applied)
}

// The second reply to a resumption arrives after its sender has taken the first.
func TestResendOfAResumptionTakesNoRecord(t *testing.T) {
	c := newCluster(t)
	counterKey := kv.MakeShardKey(kv.JournalZone, dataShard, 1, 0)
	resumption := kv.Write{Kind: kv.WriteResume, Shard: dataShard, Key: counterKey}
	request := &shard.Request{ID: kv.RequestID{1}, Shard: dataShard, Since: getStatus(c.A).Applied, Write: &resumption}
	send := func() {
		c.A.Call(func(host *shard.Host) { host.Submit(request, func(*shard.Response) {}) })
		c.RunFor(roundTrips)
	}
	send()
	records := []kv.Item{{Key: counterKey.WithSuffix(20), Value: []byte{byte(kv.TagJournal)}}}
	c.submit(kv.Write{Kind: kv.WriteLoad, Shard: dataShard, Items: records})
	send()
	if actual := kv.ParseJournalTail(c.submit(resumption).Output).Records; !reflect.DeepEqual(actual, records) {
		t.Fatalf("%s the next tail has the records %v, expected %v", violationPrefix, actual, records)
	}
	c.verify()
}

// The first resumption of a leader dates the earlier acknowledgements too, and the next one does not repeat them.
func TestResumptionDatesTheAcknowledgements(t *testing.T) {
	c := newCluster(t)
	counterKey := kv.MakeShardKey(kv.JournalZone, dataShard, 1, 0)
	resumption := kv.Write{Kind: kv.WriteResume, Shard: dataShard, Key: counterKey}
	index := c.submit(kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: counterKey, Data: []byte{byte(kv.TagJournal)}}).Version
	c.RunFor(2 * time.Second)
	timestamps := kv.ParseJournalTail(c.submit(resumption).Output).Timestamps
	require.NotEmpty(t, timestamps)
	last := timestamps[len(timestamps)-1]
	require.LessOrEqual(t, last.Index, index)
	require.InDelta(t, 2.1, last.Age.Seconds(), 0.1)
	require.Empty(t, kv.ParseJournalTail(c.submit(resumption).Output).Timestamps)
	c.verify()
}

// The leader has only a fragment of the record.
func TestFetchReturnsAReducedRecord(t *testing.T) {
	c := newCluster(t)
	key, value := kv.MakeShardKey(kv.JournalZone, dataShard, 1, 20), bytes.Repeat([]byte{byte(kv.TagJournal)}, 5000)
	c.submit(kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, Data: value})
	c.RunFor(time.Minute)
	result := c.submit(kv.Write{Kind: kv.WriteFetch, Shard: dataShard, ReadKeys: []kv.Key{key.WithSuffix(21), key}})
	require.Equal(t, []kv.Item{{Key: key, Value: value}}, kv.ParseJournalTail(result.Output).Records)
	c.verify()
}

// The shard is paused nearly all the time while its preferred leader returns.
func TestLeadershipTransferWaitsForTheResumption(t *testing.T) {
	c, _, _ := startArbitratedPause(t)
	c.isolate(c.A)
	c.write()
	c.connect(c.Servers...)
	c.RunFor(time.Second)
	require.NotEqual(t, c.A.ID, c.getLeader().ID)
	for pauseCount := 0; c.getLeader() != c.A; pauseCount++ {
		require.Less(t, pauseCount, 200, "the leadership has not returned")
		arbiter := kv.ParseArbiter(new(c.advanceArbiter(0)))
		token := c.submit(kv.NewArbitratedPause(dataShard, kv.MaxPauseTimeout, arbiter)).Version
		for range 12 {
			c.write()
			c.RunFor(50 * time.Millisecond)
		}
		c.advanceArbiter(arbiter.Token)
		if result := c.resume(token); result.Outcome != kv.Applied {
			t.Fatalf("%s resumption %d has the outcome %d, expected Applied", violationPrefix, pauseCount, result.Outcome)
		}
	}
	c.verify()
}

func TestResumeDetectsAnotherLeader(t *testing.T) {
	c, _, token := startArbitratedPause(t)
	c.isolate(c.A)
	c.write()
	c.expectFailedResume(token)
}

func (c *cluster) advanceArbiter(token kv.Index) kv.WriteResult {
	c.t.Helper()
	return c.submit(kv.Write{Kind: kv.WriteAdvanceArbiter, Shard: arbiterShard, ExpectedVersion: token})
}

// expectResumeAt requires that the pause of token ends at the expected index.
func (c *cluster) expectResumeAt(token, expected kv.Index) {
	c.t.Helper()
	if result := c.resume(token); result.Outcome != kv.Applied || result.Version != expected {
		c.t.Fatalf("%s the result is %+v, expected Applied with version %d", violationPrefix, result, expected)
	}
	c.verify()
}

const arbiterShard kv.ShardID = 2

// startArbitratedPause returns a cluster whose data shard is paused, with another server than its leader as the arbiter.
func startArbitratedPause(t *testing.T) (c *cluster, arbiter kv.Arbiter, token kv.Index) {
	c = newClusterWithGroups(t, 1, []kv.Group{firstGroup})
	arbiter = kv.ParseArbiter(new(c.advanceArbiter(0)))
	require.NotContains(t, []kv.ServerID{0, c.A.ID}, arbiter.Server)
	return c, arbiter, c.submit(kv.NewArbitratedPause(dataShard, kv.MaxPauseTimeout, arbiter)).Version
}

func (c *cluster) expectPromptWrite() {
	c.t.Helper()
	if !c.RunUntil(roundTrips, c.startWrite()) {
		c.t.Fatalf("%s the write is not acknowledged after %v", violationPrefix, roundTrips)
	}
}

// The client waits 2 s for another shard's leader.
func TestWriteDoesNotWaitForTheEndOfAnArbitratedPause(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	for range 4 {
		c.expectPromptWrite()
		c.RunFor(kv.MaxPauseTimeout)
	}
	require.Equal(t, kv.Applied, c.advanceArbiter(arbiter.Token).Outcome)
	c.expectResumeAt(token, getStatus(c.A).Applied)
}

// The pause is resent after its end.
func TestWriteAfterThePeriodEndsThePause(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	c.write()
	lastIndex := getStatus(c.A).Applied
	require.Equal(t, kv.Applied, c.advanceArbiter(arbiter.Token).Outcome)
	require.Equal(t, kv.VersionMismatch, c.advanceArbiter(arbiter.Token).Outcome)
	c.expectPromptWrite()
	c.submit(kv.NewArbitratedPause(dataShard, kv.MaxPauseTimeout, arbiter))
	c.expectPromptWrite()
	c.expectResumeAt(token, lastIndex)
}

// The arbiter's answer about one write is delayed until the period has ended and a second write has arrived.
func TestArbiterAnswersOnlyForEarlierWrites(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	server := c.GetServer(arbiter.Server)
	c.setLink(server, c.A, world.Buffering)
	first := c.startWrite()
	c.RunFor(roundTrips)
	require.Equal(t, kv.Applied, c.advanceArbiter(arbiter.Token).Outcome)
	c.setLink(c.A, server, world.Buffering)
	lastIndex, second := getStatus(c.A).Applied, c.startSwap(c.otherReader, c.registers.NewValueID())
	c.RunFor(roundTrips)
	c.setLink(server, c.A, world.Connected)
	c.await("the first write", first)
	c.RunFor(roundTrips)
	c.connect(c.A, server)
	c.await("the second write", func() bool { return second() || getStatus(c.A).Applied > lastIndex+1 })
	c.expectResumeAt(token, lastIndex+1)
}

func TestWriteWithoutAnAnswerOfTheArbiterFailsThePause(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	c.setLink(c.A, c.GetServer(arbiter.Server), world.Disconnected)
	c.write()
	c.expectFailedResume(token)
}

func TestWriteWithSkipsArbiterNeedsNoAnswer(t *testing.T) {
	c, arbiter, token := startArbitratedPause(t)
	c.setLink(c.A, c.GetServer(arbiter.Server), world.Disconnected)
	c.submit(kv.Write{Kind: kv.WritePublish, Shard: dataShard, CatalogVersion: 1, SkipsArbiter: true})
	c.connect(c.A, c.GetServer(arbiter.Server))
	c.expectResumeAt(token, getStatus(c.A).Applied)
}
