package changelog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
)

// The sequencer delegates the history of a very busy zone to the shards. It then receives only an abstract of each change, and
// tells each leader which changes to copy from its journal into a part. The zone's batches list those parts. The changes of the apex
// stay in the batches, because they include the serials.
//
// A head can precede the parts of the cursor's round, and a reader then waits for them. The parts of all earlier rounds are complete.

const (
	// defaultDelegationRate is in bytes of changes a second. A delegated round waits for a write to every shard, and its readers
	// read from every shard, so lower rates are better served by segments; see journal/pause-series.md.
	defaultDelegationRate = 4 << 20
	// rateInterval is the time over which the rate of a zone is measured.
	rateInterval = time.Second
	// maxPartsInFlight bounds the copies that one leader makes at once, each of which can fetch hundreds of records from its group.
	maxPartsInFlight = 4
	// maxDelegatedZones keeps the request to each leader small.
	maxDelegatedZones = 8
	// partTimeout spans a change of the sequencer.
	partTimeout = 8 * time.Second
)

// part is a journal copy of some changes of a batch.
type part struct {
	_     struct{} `cbor:",toarray"`
	Shard kv.ShardID
	Size  int
}

// partPlan is a part that has yet to be written.
type partPlan struct {
	part
	positions []uint64
}

// rateMeter finds the zones whose history is worth delegating.
type rateMeter struct {
	// sizes holds the bytes of each zone's changes since startedAt.
	sizes     map[kv.ZoneID]int
	startedAt time.Time
	delegated []kv.ZoneID
}

// getJournals returns journals that may abridge the changes of the delegated zones.
func (s *Sequencer) getJournals(delegated []kv.ZoneID) journal.Journals {
	journals, state := s.log.getJournals(), s.log.Catalog.GetState()
	for _, id := range delegated {
		if served := state.FindZoneByID(id); served != nil {
			journals.AbridgedZones = append(journals.AbridgedZones, journal.AbridgedZone{ApexKey: s.log.makeApexKey(served), Apex: served.Layout.Apex})
		}
	}
	return journals
}

// delegateBacklog has the leaders abridge the further changes of each zone whose unpublished events amount to one rateInterval at the
// rate. Until the end of their round, those would otherwise arrive whole.
func (s *Sequencer) delegateBacklog(events []journal.Event) {
	if s.log.Catalog.GetState().GetFormat() < kv.Format4 {
		return
	}
	sizes, previousCount := map[kv.ZoneID]int{}, len(s.rates.delegated)
	for index := range events {
		if id := events[index].Key.Zone(); !slices.Contains(s.rates.delegated, id) {
			sizes[id] += events[index].GetBacklogSize()
		}
	}
	if s.addDelegated(sizes); len(s.rates.delegated) > previousCount {
		s.orderer.SetAbridgedZones(s.getJournals(s.rates.delegated).AbridgedZones)
	}
}

// addDelegated takes the bytes of each zone's changes within one rateInterval.
func (s *Sequencer) addDelegated(sizes map[kv.ZoneID]int) {
	m, limit := &s.rates, int(float64(s.options.DelegationRate)*rateInterval.Seconds())
	for _, id := range slices.Sorted(maps.Keys(sizes)) {
		if sizes[id] >= limit && !slices.Contains(m.delegated, id) && len(m.delegated) < maxDelegatedZones {
			m.delegated = append(slices.Clip(m.delegated), id)
		}
	}
}

// chooseDelegated takes the events of a new round, and returns its cursor.Delegated. A zone is delegated once its changes amount to
// one rateInterval at the rate, which a backlog does at once. It stays delegated down to half the rate.
func (s *Sequencer) chooseDelegated(published []journal.Event) []kv.ZoneID {
	m, now, isDelegated := &s.rates, s.options.Now(), map[kv.ZoneID]bool{}
	if s.log.Catalog.GetState().GetFormat() < kv.Format4 {
		return nil
	}
	if m.sizes == nil {
		m.sizes, m.startedAt = map[kv.ZoneID]int{}, now
	}
	for index := range published {
		event := &published[index]
		if m.sizes[event.Key.Zone()] += event.GetBacklogSize(); event.IsAbridged() {
			isDelegated[event.Key.Zone()] = true
		}
	}
	elapsed := now.Sub(m.startedAt).Abs()
	if elapsed >= rateInterval {
		m.delegated = slices.DeleteFunc(slices.Clone(m.delegated), func(id kv.ZoneID) bool {
			return float64(m.sizes[id]) < float64(s.options.DelegationRate)*elapsed.Seconds()/2
		})
	}
	if s.addDelegated(m.sizes); elapsed >= rateInterval {
		m.sizes, m.startedAt = map[kv.ZoneID]int{}, now
	}
	for _, id := range m.delegated {
		isDelegated[id] = true
	}
	return slices.Sorted(maps.Keys(isDelegated))
}

// addToParts takes the events of each shard in the order of its journal.
func (e *roundEffect) addToParts(event *journal.Event, size int) {
	index, isFound := e.lastParts[event.Shard]
	if !isFound || e.parts[index].Size+size > maxBatchSize || len(e.parts[index].positions) == journal.MaxCopyCount {
		if e.lastParts == nil {
			e.lastParts = map[kv.ShardID]int{}
		}
		index, e.lastParts[event.Shard] = len(e.parts), len(e.parts)
		e.parts = append(e.parts, partPlan{part: part{Shard: event.Shard}})
	}
	last := &e.parts[index]
	last.Size, last.positions = last.Size+size, append(last.positions, event.Position)
}

// appendParts adds the batches that list plans to the tail.
func (h *head) appendParts(round *cursor, plans []partPlan) {
	size := 0
	for index := range plans {
		if size += plans[index].Size; index == 0 || size > maxBatchSize {
			h.Tail = append(h.Tail, batch{Number: h.BatchCount, Time: round.Time, FirstPart: round.FirstPart + uint64(index)})
			h.BatchCount, size = h.BatchCount+1, plans[index].Size
		}
		last := &h.Tail[len(h.Tail)-1]
		last.Parts = append(last.Parts, plans[index].part)
	}
}

func (l *Log) makePartKey(id kv.ZoneID, shard kv.ShardID, suffix uint64) kv.Key {
	return kv.MakeShardKey(id.GetChangelogZone(), shard, l.Catalog.GetState().ShardCount, suffix)
}

// listPartKeys returns the key of each part of listing.
func (l *Log) listPartKeys(id kv.ZoneID, listing *batch) (keys []kv.Key) {
	for index, listed := range listing.Parts {
		keys = append(keys, l.makePartKey(id, listed.Shard, listing.FirstPart+uint64(index)))
	}
	return keys
}

// storeParts has the leaders write the parts of the round. Its keys belong to one cursor, so every attempt writes the same values.
func (z *zoneRound) storeParts(ctx context.Context) error {
	getSize, size := func(plan partPlan) int { return plan.Size }, 0
	for _, plan := range z.effect.parts {
		size += getSize(plan)
	}
	return z.storeInAdmittedClass(size, func(class kv.WriteClass) error {
		firstSuffix := z.round.FirstPart
		for _, plans := range splitForClass(z.effect.parts, class, getSize) {
			if err := z.copyParts(ctx, plans, firstSuffix, class); err != nil {
				return err
			}
			firstSuffix += uint64(len(plans))
		}
		return nil
	})
}

func (z *zoneRound) copyParts(ctx context.Context, plans []partPlan, firstSuffix uint64, class kv.WriteClass) error {
	var steps [][]kv.Write
	partCounts := map[kv.ShardID]int{}
	for index, plan := range plans {
		step := partCounts[plan.Shard] / maxPartsInFlight
		if partCounts[plan.Shard]++; step == len(steps) {
			steps = append(steps, nil)
		}
		steps[step] = append(steps[step], journal.NewCopy(z.log.makePartKey(z.zone.ID, plan.Shard, firstSuffix+uint64(index)), plan.positions, class))
	}
	for _, writes := range steps {
		if err := z.log.writeInBatches(ctx, writes, checkSwap); err != nil {
			return err
		}
	}
	return nil
}

// mayLackParts reports whether the stored head lists the parts of the round, which an interrupted attempt may not have written.
func (z *zoneRound) mayLackParts() bool {
	return z.hasEvents && z.head.Round == z.round.Round && !z.head.IsInterrupted && slices.Contains(z.round.Delegated, z.zone.ID)
}

// planParts adds events to z.effect, and leaves the head unchanged.
func (z *zoneRound) planParts(events []journal.Event) error {
	return new(head).appendEvents(z.round, z.zone, z.log.makeApexKey(z.zone), events, &z.effect)
}

// repeatParts stores the parts that the head of an interrupted attempt may list in vain.
func (z *zoneRound) repeatParts(ctx context.Context) error {
	if !z.mayLackParts() {
		return nil
	}
	if err := z.planParts(z.events); err != nil {
		return err
	}
	z.defersParts = true
	return z.storeParts(ctx)
}

// discardParts deletes the parts of a round that no head will list. After a failure they stay until the zone is purged.
func (z *zoneRound) discardParts(ctx context.Context) {
	listing := batch{FirstPart: z.round.FirstPart}
	for _, plan := range z.effect.parts {
		listing.Parts = append(listing.Parts, plan.part)
	}
	_ = z.log.deleteKeys(ctx, z.log.listPartKeys(z.zone.ID, &listing))
}

// deleteKeys makes one write for each shard, or for each kv.MaxBatchItems of its keys.
func (l *Log) deleteKeys(ctx context.Context, keys []kv.Key) error {
	var writes []kv.Write
	for _, key := range slices.SortedFunc(slices.Values(keys), kv.Key.Compare) {
		shard := key.Shard(l.Catalog.GetState().ShardCount)
		if last := len(writes) - 1; last < 0 || writes[last].Shard != shard || len(writes[last].Items) == kv.MaxBatchItems {
			writes = append(writes, kv.Write{Kind: kv.WriteLoad, Class: kv.ClassSystem, Shard: shard, SkipsArbiter: true})
		}
		last := &writes[len(writes)-1]
		last.Items = append(last.Items, kv.Item{Key: key})
	}
	return l.writeInBatches(ctx, writes, func(result *kv.WriteResult) error { return result.Err })
}

// readParts returns batches with a batch of changes after the listing of each part. It returns ErrNoHistory if a part is trimmed,
// and ErrNotSealed if one is not written in time.
func (h *History) readParts(ctx context.Context, batches []*batch) ([]*batch, error) {
	var whole, missing []*batch
	var keys []kv.Key
	for _, current := range batches {
		whole, keys = append(whole, current), append(keys, h.log.listPartKeys(h.zone.ID, current)...)
		for range current.Parts {
			missing = append(missing, &batch{Number: current.Number, Time: current.Time})
			whole = append(whole, missing[len(missing)-1])
		}
	}
	journals, poll := h.log.getJournals(), h.log.newPoller(partTimeout)
	journals.MaxBytes = math.MaxInt // The caller has bounded the batches.
	for mayBePending := true; len(keys) > 0; {
		results, err := journals.ReadValues(ctx, keys)
		if err != nil {
			return nil, fmt.Errorf("read the zone's history: %w", err)
		}
		missingCount := 0
		for index, result := range results {
			var isValid bool
			if missing[index].Changes, isValid = journal.ParseCopy(result.Value); !isValid {
				missing[missingCount], keys[missingCount], missingCount = missing[index], keys[index], missingCount+1
			}
		}
		if missing, keys = missing[:missingCount], keys[:missingCount]; missingCount == 0 {
			break
		} else if !mayBePending {
			return nil, fmt.Errorf("a part of batch %d of zone %s is trimmed or malformed: %w", missing[0].Number, h.zone.Name, ErrNoHistory)
		}
		current, err := h.log.readCursor(ctx)
		if err != nil {
			return nil, err
		}
		if mayBePending = current.Time == missing[0].Time && current.Generation == h.head.Generation; mayBePending {
			if err := cmp.Or(h.checkServed(ctx, results[0].CatalogVersion), poll.sleep(ctx)); err != nil {
				return nil, err
			}
		}
	}
	return whole, nil
}
