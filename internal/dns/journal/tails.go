package journal

import (
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// maxSightingCount is at least 10 s of a busy leader's kv.JournalTail.Timestamps.
const maxSightingCount = 512

// tails holds what the leaders have sent with their resumptions, until Orderer.ReadEvents takes it. It is safe for concurrent use.
type tails struct {
	mutex sync.Mutex
	// epoch counts the calls of reset, and sequence the received counters.
	epoch, sequence uint64
	shards          map[kv.ShardID]*shardTail
	news
}

// news is the result of tails.takeNews.
type news struct {
	// pauses holds those that have succeeded.
	pauses []pauseResult
	// counters has no Value for a shard whose counter must be read. The others include the events before those indexes.
	counters []kv.ReadResult
	records  map[kv.Key][]byte
	// recordsSize counts the bytes of records.
	recordsSize int
}

// pauseResult has slices that are indexed by the shard ID minus 1.
type pauseResult struct {
	// indexes holds the index at which each log ended.
	indexes []kv.Index
	// ends holds a position after the events up to that index, or 0 if the leader has sent no counter.
	ends []uint64
}

type shardTail struct {
	counter kv.ReadResult
	// receivedAt is the tails.sequence of counter.
	receivedAt uint64
	// sightings ascend in both fields.
	sightings []sighting
}

// sighting says that no event from the log index end on was acknowledged at time.
type sighting struct {
	end  kv.Index
	time time.Time
}

// moment is the start of a request.
type moment struct{ epoch, sequence uint64 }

func (t *tails) getMoment() moment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return moment{t.epoch, t.sequence}
}

// reset also discards the replies to every earlier request.
func (t *tails) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.epoch, t.news = t.epoch+1, news{}
	for _, shard := range t.shards {
		shard.counter = kv.ReadResult{}
	}
}

// addTail takes the result of a request that was sent at sentAt. The zero value of tail says that the counter is unknown.
// sightedAt is the sighting.time of that counter.
func (t *tails) addTail(journals *Journals, id kv.ShardID, tail kv.JournalTail, sentAt moment, sightedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sentAt.epoch != t.epoch {
		return
	}
	if t.shards == nil {
		t.shards = map[kv.ShardID]*shardTail{}
	}
	if t.shards[id] == nil {
		t.shards[id] = &shardTail{}
	}
	shard := t.shards[id]
	if tail.Version == shard.counter.Version && tail.Value == nil {
		tail.Value = shard.counter.Value
	}
	// Of two concurrent requests the higher version counts. Otherwise the later request does, so that a loss of data shows.
	isNewer := shard.counter.Version != 0 && tail.Version >= shard.counter.Version
	if isNewer || tail.Version == 0 || sentAt.sequence >= shard.receivedAt {
		t.sequence++
		shard.counter, shard.receivedAt = kv.ReadResult{Value: tail.Value, Version: tail.Version}, t.sequence
	}
	for _, timestamp := range tail.Timestamps {
		shard.addSighting(sighting{timestamp.Index, sightedAt.Add(-timestamp.Age)})
	}
	if tail.Version != 0 {
		shard.addSighting(sighting{tail.Version + 1, sightedAt})
	}
	for _, record := range tail.Records {
		if t.recordsSize += len(record.Value); t.recordsSize > journals.MaxMemory {
			break
		}
		if t.records == nil {
			t.records = map[kv.Key][]byte{}
		}
		t.records[record.Key] = record.Value
	}
}

// countSightings returns the number of sightings whose end is at most index.
func (s *shardTail) countSightings(index kv.Index) int {
	return sort.Search(len(s.sightings), func(position int) bool { return s.sightings[position].end > index })
}

// addSighting drops next if another sighting implies it, and otherwise those that it implies.
func (s *shardTail) addSighting(next sighting) {
	end := s.countSightings(next.end)
	if end > 0 && !s.sightings[end-1].time.Before(next.time) {
		return
	}
	start := end
	if start > 0 && s.sightings[start-1].end == next.end {
		start--
	}
	for end < len(s.sightings) && !s.sightings[end].time.After(next.time) {
		end++
	}
	s.sightings = slices.Replace(s.sightings, start, end, next)
	s.sightings = s.sightings[max(len(s.sightings)-maxSightingCount, 0):]
}

// addPause follows the addTail of every shard.
func (t *tails) addPause(indexes []kv.Index, sentAt moment) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sentAt.epoch != t.epoch {
		return
	}
	ends := make([]uint64, len(indexes))
	for id, shard := range t.shards {
		if end, isValid := parseCounter(shard.counter.Value); isValid {
			ends[id-1] = end
		}
	}
	t.pauses = append(t.pauses, pauseResult{indexes, ends})
}

// countPauses returns the number of pauses that takeNews would return.
func (t *tails) countPauses() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.pauses)
}

// takeNews returns the pauses and records since its last call, and the latest counters.
func (t *tails) takeNews(shardCount int) (taken news) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken, t.news = t.news, news{}
	taken.counters = make([]kv.ReadResult, shardCount)
	for id, shard := range t.shards {
		taken.counters[id-1] = shard.counter
	}
	return taken
}

// putBack undoes a takeNews, or the part of it that is in taken.
func (t *tails) putBack(taken news) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if taken.records == nil {
		taken.records = map[kv.Key][]byte{}
	}
	maps.Copy(taken.records, t.records)
	t.news = news{pauses: append(taken.pauses, t.pauses...), records: taken.records, recordsSize: taken.recordsSize + t.recordsSize}
}

// GetEarliestTime returns the last time at which event is known to have been unacknowledged, or the zero value.
func (o *Orderer) GetEarliestTime(event *Event) time.Time {
	t := &o.pauser.tails
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if shard := t.shards[event.Shard]; shard != nil {
		if count := shard.countSightings(event.Version); count > 0 {
			return shard.sightings[count-1].time
		}
	}
	return time.Time{}
}
