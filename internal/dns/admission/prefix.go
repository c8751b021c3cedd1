package admission

import (
	"math"

	"github.com/dchest/siphash"
)

// prefixTable tells random labels below existing names from common ones, such as "www". A prefix is common if a slot still has it
// from an earlier query. A repeated one keeps its slot for the next 255 others that hash to it.
type prefixTable struct {
	slots [HotSlotCount]struct{ tag, lifetime uint16 }
	// rareBalance is the queries with a rare prefix, less all others.
	rareBalance balance
}

// isRandom counts a query, and reports whether its prefix is rare while most queries have such a prefix.
func (t *prefixTable) isRandom(prefix []byte, seed uint64) bool {
	if len(prefix) == 0 || t.insert(siphash.Hash(seed, 0, prefix)) {
		t.rareBalance.add(-1)
		return false
	}
	t.rareBalance.add(1)
	return t.rareBalance.isHigh()
}

// insert uses two slots, because two common prefixes may share one.
func (t *prefixTable) insert(hash uint64) (isCommon bool) {
	for _, index := range [2]uint64{hash, hash >> 16} {
		switch slot, tag := &t.slots[index%HotSlotCount], uint16(hash>>48); {
		case slot.tag == tag:
			slot.lifetime, isCommon = math.MaxUint8, true
		case slot.lifetime == 0:
			slot.tag = tag
		default:
			slot.lifetime--
		}
	}
	return isCommon
}
