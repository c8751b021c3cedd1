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
)

// tailCollector builds the kv.JournalTail of the next kv.WriteResume from the writes that the leader acknowledges.
type tailCollector struct {
	tail kv.JournalTail
	// key is that of the last kv.WriteResume. size counts the bytes of tail.Records.
	key       kv.Key
	size      int
	expiresAt time.Duration
	// isAbridging says that the writer lacks the values, and will have the leader read its records again.
	isAbridging bool
}

// collectTail takes each write directly before its acknowledgement, in the order of the log.
func (p *writePipeline) collectTail(w *write) {
	c := &p.tail
	if p.env.now >= c.expiresAt {
		*c = tailCollector{}
	}
	if w.Write.AsksForJournalTail() {
		if c.key != w.Write.Key || c.tail.Value == nil {
			c.tail.Version, c.tail.Value = p.store.table.Get(w.Write.Key).Version, nil
		}
		if abridge := p.env.options.AbridgeTail; abridge != nil && len(w.Write.Data) > 0 {
			abridge(c.tail.Records, w.Write.Data)
		}
		w.result.Output = c.tail.Encode()
		c.key, c.expiresAt, c.tail.Records, c.size = w.Write.Key, p.env.now+tailLifetime, nil, 0
		c.isAbridging = len(w.Write.Data) > 0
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
