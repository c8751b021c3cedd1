package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// tailLifetime is how long after a kv.WriteResume the leader collects a tail for the next one.
	tailLifetime = 5 * time.Second
	// maxTailSize bounds the records of one tail. The writer reads further ones from a quorum.
	maxTailSize = kv.MaxValueSize
	// maxFetchCount bounds the keys of a kv.WriteFetch that the leader looks at.
	maxFetchCount = 1024
	// A leader records the time of one acknowledgement in each timestampInterval, and keeps the last maxTimestampCount.
	timestampInterval = 25 * time.Millisecond
	maxTimestampCount = 256
)

// tailCollector builds the kv.JournalTail of the next kv.WriteResume from the writes that the leader acknowledges.
type tailCollector struct {
	tail kv.JournalTail
	// key is that of the last kv.WriteResume. size counts the bytes of tail.Records.
	key       kv.Key
	size      int
	expiresAt time.Duration
	// sentIndex is the entry of that write. A resend gets no tail, since the writer probably ignores its second reply.
	sentIndex kv.Index
	// isAbridging says that the writer lacks the values, and will have the leader read its records again.
	isAbridging bool
	// timestamps outlasts expiresAt, so that the first tail of a leader or for a writer has them too.
	timestamps []acknowledgementTime
}

type acknowledgementTime struct {
	index kv.Index
	time  time.Duration
}

func (c *tailCollector) addTimestamp(index kv.Index, now time.Duration) {
	last := len(c.timestamps) - 1
	if last < 0 || index > c.timestamps[last].index && now-c.timestamps[last].time >= timestampInterval {
		c.timestamps = append(c.timestamps[max(len(c.timestamps)+1-maxTimestampCount, 0):], acknowledgementTime{index, now})
	}
}

func (c *tailCollector) takeTimestamps(now time.Duration) (ages []kv.AcknowledgementAge) {
	for _, timestamp := range c.timestamps {
		ages = append(ages, kv.AcknowledgementAge{Index: timestamp.index, Age: now - timestamp.time})
	}
	c.timestamps = c.timestamps[:0]
	return ages
}

// collectTail takes each write directly before its acknowledgement, in the order of the log.
func (p *writePipeline) collectTail(w *write) {
	c := &p.tail
	if p.env.now >= c.expiresAt {
		*c = tailCollector{timestamps: c.timestamps}
	}
	if w.Write.Kind == kv.WriteFetch {
		w.result.Output = p.encodeTail(w, &kv.JournalTail{Records: w.records})
	} else if w.Write.AsksForJournalTail() && w.index > c.sentIndex {
		if c.key != w.Write.Key || c.tail.Value == nil {
			c.tail.Version, c.tail.Value = p.store.table.Get(w.Write.Key).Version, nil
		}
		c.tail.Timestamps = c.takeTimestamps(p.env.now)
		w.result.Output = p.encodeTail(w, &c.tail)
		c.key, c.expiresAt, c.tail.Records, c.size = w.Write.Key, p.env.now+tailLifetime, nil, 0
		c.isAbridging, c.sentIndex = len(w.Write.Data) > 0, w.index
	}
	if len(w.changes) > 0 {
		c.addTimestamp(w.index, p.env.now)
	}
	for _, change := range w.changes {
		switch {
		case c.expiresAt == 0 || change.Key.Zone() != kv.JournalZone:
		case change.Key == c.key:
			c.tail.Version, c.tail.Value = w.index, change.Value
		case len(change.Value) > 0 && w.Write.Kind != kv.WriteCompareAndSwap && c.size+len(change.Value) <= maxTailSize:
			c.tail.Records, c.size = append(c.tail.Records, change), c.size+kv.KeySize+len(change.Value)
			if c.isAbridging && !p.cache.contains(change.Key) {
				p.cache.add(change.Key, w.index, change.Value)
			}
		}
	}
}

func (p *writePipeline) encodeTail(w *write, tail *kv.JournalTail) []byte {
	if abridge := p.env.options.AbridgeTail; abridge != nil && len(w.Write.Data) > 0 {
		abridge(tail.Records, w.Write.Data)
	}
	return tail.Encode()
}

// fetchRecords sets w.records for a kv.WriteFetch, or returns false if w has to wait for fragments.
func (p *writePipeline) fetchRecords(w *write) (isComplete bool) {
	p.evaluating, w.records, isComplete = w, nil, true
	totalSize := 0
	for _, key := range w.Write.ReadKeys[:min(len(w.Write.ReadKeys), maxFetchCount)] {
		if key.Zone() != kv.JournalZone {
			continue
		}
		if version, size := p.GetVersion(key); version != 0 && totalSize+size <= maxTailSize {
			value := p.GetValue(key, version)
			w.records, totalSize, isComplete = append(w.records, kv.Item{Key: key, Value: key.RemoveHint(value)}), totalSize+size, isComplete && value != nil
		}
	}
	p.evaluating = nil
	return isComplete
}
