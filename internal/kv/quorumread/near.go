package quorumread

import "github.com/stripedns/stripedns/internal/kv"

// FindNearDomain returns the first failure domain, from start on, that is at this process's site and still answers. It uses
// the shortest round trip ever measured, so an overload does not change the result.
func (q *Reader) FindNearDomain(now MonotonicTime, start kv.Slot) (domain kv.Slot, isFound bool) {
	var near kv.SlotSet
	for slot := range kv.AllSlots.All {
		h := &q.domains[slot]
		if h.answeredSentAt != 0 && h.shortestRoundTrip < siteDistance && h.getSilence(now) < minSilenceLimit {
			near |= kv.MakeSlotSet(slot)
		}
	}
	if near == 0 {
		return 0, false
	}
	return near.FindNext(start), true
}
