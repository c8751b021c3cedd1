package admission

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// HotSlotCount is the number of marks for keys and for shards, which share them by their low bits.
	HotSlotCount = 1 << 12
	// HotSeconds is how long a mark outlasts the last query that was refused for it.
	HotSeconds = 2
	// A slot is busy if it has minBusyCount queries of a sample of HotSlotCount more than 1.25 times the mean.
	minBusyCount = 32
)

// hotSample finds the keys, or else the shards, that cause an overload: those that are busy, if together they get most
// queries. The popular names of ordinary traffic are busy too, but get far fewer.
type hotSample struct {
	keyCounts, shardCounts [HotSlotCount]uint16
	queryCount             int
	// kernelDropTotal is the number of the kernel's drops, other than OverShare, when the sample began.
	kernelDropTotal uint64
}

// findHotMark adds query to the sample, and returns the mark that makes it hot, or nil.
func (g *Gate) findHotMark(query *Query) *atomic.Uint32 {
	state, sample, key := g.policy.state, &g.sample, query.Key
	keySlot := binary.BigEndian.Uint16(key[kv.KeySize-2:]) % HotSlotCount
	sample.keyCounts[keySlot]++
	if mark := &state.HotKeys[keySlot]; mark.Load() > g.second {
		return mark
	}
	shardSlot := key.Shard(g.policy.options.ShardCount) % HotSlotCount
	if !query.IsNarrow {
		sample.shardCounts[shardSlot]++
	}
	if mark := &state.HotShards[shardSlot]; mark.Load() > g.second {
		return mark
	}
	return nil
}

// advanceSample counts a query of any kind, and sets the marks once the sample is complete.
func (g *Gate) advanceSample() {
	p, sample := g.policy, &g.sample
	sample.queryCount++
	if sample.queryCount < HotSlotCount {
		return
	}
	drops := p.options.GetKernelDrops()
	kernelDropTotal := drops[UnknownName] + drops[UnknownSource] + drops[Invalid]
	totalCount := HotSlotCount + int(kernelDropTotal-sample.kernelDropTotal)
	if !g.markBusySlots(&p.state.HotKeys, &sample.keyCounts, HotSlotCount, totalCount) {
		g.markBusySlots(&p.state.HotShards, &sample.shardCounts, p.options.ShardCount, totalCount)
	}
	*sample = hotSample{kernelDropTotal: kernelDropTotal}
}

func (g *Gate) markBusySlots(marks *[HotSlotCount]atomic.Uint32, counts *[HotSlotCount]uint16, usedSlotCount, totalCount int) bool {
	threshold, busyCount := uint16(HotSlotCount*5/4/usedSlotCount+minBusyCount), 0
	for _, count := range counts {
		if count > threshold {
			busyCount += int(count)
		}
	}
	if 2*busyCount <= totalCount {
		return false
	}
	for slot, count := range counts {
		if count > threshold {
			marks[slot].Store(g.second + HotSeconds)
		}
	}
	return true
}
