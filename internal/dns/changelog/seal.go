package changelog

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// change holds the records of a stripe's old and new value. Some may be in both.
type change struct{ removed, added []zone.Record }

func decodeChange(decoder *zone.Decoder, event *journal.Event, served *catalog.Zone) (change, error) {
	var records [2][]zone.Record
	for index, value := range [][]byte{event.Old, event.New} {
		if len(value) > 0 {
			stripe, err := decoder.Decode(value, served.Layout.Apex)
			if err != nil {
				return change{}, fmt.Errorf("%w: change of key %s: %w", errMalformed, event.Key, err)
			}
			records[index] = slices.Clip(stripe.Records)
		}
	}
	return change{records[0], records[1]}, nil
}

// findSeal returns nil unless the serial changes.
func (c *change) findSeal() *seal {
	if from, to := zone.FindSOA(c.removed), zone.FindSOA(c.added); from != nil && to != nil && from.GetSerial() != to.GetSerial() {
		return &seal{From: from.GetSerial(), To: to.GetSerial()}
	}
	return nil
}

// roundEffect is what the events of one round do to a zone's serial.
type roundEffect struct {
	closing         *seal
	hasPlainChanges bool
	// hasNotes says that an event is a zone.MakeNote, and hasOtherEvents that one is not.
	hasNotes, hasOtherEvents bool
	parts                    []partPlan
	// lastParts holds the index of the last of parts in each shard.
	lastParts map[kv.ShardID]int
}

// appendEvents adds the zone's events of a round, or of one chunk of it, to the tail and to effect. The batches depend only on the
// arguments and h, so competing sequencers store the same segments.
func (h *head) appendEvents(round *cursor, served *catalog.Zone, apexKey kv.Key, events []journal.Event, effect *roundEffect) error {
	isDelegated := slices.Contains(round.Delegated, served.ID)
	var abridger journal.Abridger
	var batches []batch
	var decoder zone.Decoder
	// digests holds each unit's change of zone.SumHashes.
	digests := map[journal.UnitID]uint64{}
	addChange := func(event *journal.Event, digest uint64, growth int64) {
		if !effect.hasPlainChanges {
			digests[event.GetUnitID()] += digest
		}
		// A change outside a transaction is a unit of its own, which settles the matter unless it may change the serial.
		effect.hasPlainChanges = effect.hasPlainChanges || digest != 0 && event.Transaction == (kv.RequestID{}) && event.Key != apexKey
		isNote := digest == 0 && growth == 0 && event.Author == 0 && !served.IsSecondary()
		effect.hasNotes, effect.hasOtherEvents = effect.hasNotes || isNote, effect.hasOtherEvents || !isNote
		h.OpenDigest, h.Growth = h.OpenDigest+digest, h.Growth+growth
		h.PeakGrowth = max(h.PeakGrowth, h.Growth)
	}
	var sealingUnits []journal.UnitID
	for index := range events {
		event := &events[index]
		if event.Kind != journal.Change {
			continue
		}
		if isDelegated && (event.IsAbridged() || event.Key != apexKey) {
			abstract, err := abridger.GetAbstract(event, served.Layout.Apex)
			if err != nil {
				return fmt.Errorf("%w: change of key %s: %w", errMalformed, event.Key, err)
			}
			effect.addToParts(event, int(abstract.EncodedSize))
			addChange(event, abstract.Digest, int64(abstract.NewSize)-int64(abstract.OldSize))
			continue
		}
		decoder.Reset()
		decoded, err := decodeChange(&decoder, event, served)
		if err != nil {
			return err
		}
		if found := decoded.findSeal(); found != nil && h.AheadSealCount > 0 {
			h.AheadSealCount--
			continue
		} else if found != nil {
			effect.closing = cmp.Or(effect.closing, found)
			effect.closing.To, effect.closing.IsPartial = found.To, h.precedesFirstSeal(served, round)
			sealingUnits = append(sealingUnits, event.GetUnitID())
		}
		if last := len(batches) - 1; last < 0 || len(batches[last].Changes)+len(event.Old)+len(event.New) > maxBatchSize {
			batches = append(batches, batch{Number: h.BatchCount, Time: round.Time})
			h.BatchCount++
		}
		batches[len(batches)-1].Changes = event.AppendChange(batches[len(batches)-1].Changes)
		addChange(event, zone.SumHashes(decoded.added)-zone.SumHashes(decoded.removed), int64(len(event.New)-len(event.Old)))
		h.SignatureDigest = cmp.Or(zone.SumSOASignatures(decoded.added), h.SignatureDigest)
	}
	// A unit that changes the serial is visible before the next one that does.
	for _, id := range sealingUnits {
		delete(digests, id)
	}
	for _, digest := range digests {
		effect.hasPlainChanges = effect.hasPlainChanges || digest != 0
	}
	h.Tail = append(h.Tail, batches...)
	return nil
}

// finishRound follows the last appendEvents of round. visibleSerial, unless nil, is one that the apex showed after all events were visible.
func (h *head) finishRound(round *cursor, effect roundEffect, visibleSerial *uint32) {
	h.appendParts(round, effect.parts)
	// Notes need no serial, but they are a part of the next delta, which a trim must not cut.
	isIdleTooLong := effect.hasNotes && !effect.hasOtherEvents && effect.closing == nil && (len(h.Tail) == 0 || measureBatches(h.Tail) > maxIdleTailSize)
	if h.Round = round.Round; effect.hasPlainChanges || isIdleTooLong {
		h.HasPlainChanges, h.SerialAfterChanges = true, visibleSerial
	}
	closing := effect.closing
	if closing != nil {
		// The batches of the chunks may all be in segments.
		if len(h.Tail) == 0 {
			h.Tail = []batch{{Number: h.BatchCount, Time: round.Time}}
			h.BatchCount++
		}
		h.HasPlainChanges = h.HasPlainChanges && (h.SerialAfterChanges == nil || !zone.IsSerialNewer(closing.To, *h.SerialAfterChanges))
		h.addSeal(closing)
		h.OpenDigest, h.SealedRound = 0, round.Round
		h.IsSerialAmbiguous, h.IsInterrupted = h.HasPlainChanges, false
	}
	// A split changes no record, and needs no serial. Two updates that cancel out need one, because a lookup may lie between them.
	if closing != nil || h.OpenDigest == 0 && !h.HasPlainChanges {
		h.SealedCount = h.BatchCount
	}
}

// sealAhead seals the history with the sequencer's own change of the serial, before the journal shows it. The
// serial then names only content that was visible before it. It returns false if an earlier change of the SOA record or
// its signatures may still be in the journal.
func (h *head) sealAhead(round *cursor, served *catalog.Zone, event *journal.Event, now time.Time) bool {
	decoded, err := decodeChange(new(zone.Decoder), event, served)
	closing := decoded.findSeal()
	if err != nil || closing == nil || h.Serial == nil || *h.Serial != closing.From ||
		h.SignatureDigest != zone.SumSOASignatures(decoded.removed) {
		return false
	}
	h.Tail = append(h.Tail, batch{Number: h.BatchCount, Time: now.UnixMicro(), Changes: event.AppendChange(nil)})
	h.BatchCount++
	h.addSeal(closing)
	h.SignatureDigest, h.OpenDigest = zone.SumSOASignatures(decoded.added), 0
	h.SealedCount, h.SealedRound = h.BatchCount, round.Round
	h.AheadSealCount, h.IsSerialAmbiguous, h.HasPlainChanges = h.AheadSealCount+1, false, false
	return true
}

// removeSealedEvents returns events without those that sealAhead has added to the history.
func (h *head) removeSealedEvents(served *catalog.Zone, events []journal.Event) []journal.Event {
	remainingCount := h.AheadSealCount
	return slices.DeleteFunc(events, func(event journal.Event) bool {
		if remainingCount == 0 {
			return false
		}
		if decoded, _ := decodeChange(new(zone.Decoder), &event, served); decoded.findSeal() == nil {
			return false
		}
		remainingCount--
		return true
	})
}

// interrupt records that the history lacks the changes of round. The zone then needs a new serial and a full transfer.
// That serial must be newer than visibleSerial, the argument of finishRound, because the journal may still hold one that is sealed already.
func (h *head) interrupt(round *cursor, visibleSerial *uint32) {
	h.HasPlainChanges, h.SerialAfterChanges = true, visibleSerial
	h.Round, h.Serial, h.IsInterrupted, h.AheadSealCount = max(h.Round, round.Round), nil, true, 0
}

// sealGap is interrupt for a secondary zone, which the sequencer cannot give a new serial. Each of its transactions is a whole
// delta, so round ends at a serial, from which the history begins again. That serial is not newer than visibleSerial.
func (h *head) sealGap(round *cursor, visibleSerial uint32) {
	h.Tail = append(h.Tail, batch{Number: h.BatchCount, Time: round.Time, Seal: &seal{To: visibleSerial, IsPartial: true}})
	h.BatchCount++
	h.Round, h.SealedRound, h.SealedCount = round.Round, round.Round, h.BatchCount
	h.Serial, h.OpenDigest, h.IsInterrupted = nil, 0, false
}
