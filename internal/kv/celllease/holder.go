package celllease

import (
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
)

// longAgo lies before every time of a clock, also after the addition of any timer.
const longAgo time.Duration = math.MinInt64 / 2

// firstRenewalDivisor shortens the first interval after a change of the plan, which the witnesses may not have yet.
const firstRenewalDivisor = 8

type lease struct {
	generation kv.Generation
	expiry     time.Duration
}

type grantKey struct {
	generation kv.Generation
	set        uint64
	witness    kv.ServerID
}

// holder renews the leases of a cell's server. One request covers all its generations and shards.
type holder struct {
	*Node
	// leases has an element for each generation of the server in the plan. The slice is immutable.
	leases atomic.Pointer[[]lease]
	// grants holds the time at which the newest granted request was sent.
	grants map[grantKey]time.Duration
	// newestSet is the number of the plan's newest witness set.
	newestSet         uint64
	renewAt, interval time.Duration
}

// GetExpiry returns the time until which the server may answer reads of generation. The caller reads the clock after the record.
// Any goroutine may call it.
func (n *Node) GetExpiry(generation kv.Generation) time.Duration {
	for _, held := range *n.holder.leases.Load() {
		if held.generation == generation {
			return held.expiry
		}
	}
	return longAgo
}

func (h *holder) followPlan() {
	var leases []lease
	for _, group := range h.plan.Groups {
		if _, isMember := group.FindSlot(h.options.Server); isMember {
			leases = append(leases, lease{group.Epoch, h.GetExpiry(group.Epoch)})
		}
	}
	if newestSet := h.plan.GetNewestSet().Number; newestSet != h.newestSet || !slices.Equal(leases, *h.leases.Load()) {
		h.leases.Store(&leases)
		h.newestSet, h.renewAt, h.interval = newestSet, longAgo, h.tuning.RenewalInterval/firstRenewalDivisor
	}
	maps.DeleteFunc(h.grants, func(key grantKey, _ time.Duration) bool {
		return key.set <= h.plan.RetiredSet || h.plan.findGroup(key.generation) == nil
	})
}

// renewLeases returns the time of the next renewal. The revoker takes the requests as a sign of life, so they go on without a lease too.
func (h *holder) renewLeases() (next time.Duration) {
	leases := *h.leases.Load()
	if len(leases) == 0 {
		return never
	}
	if h.now >= h.renewAt {
		renewal := &request{Nonce: h.nonce, SentAt: h.now}
		for _, held := range leases {
			renewal.Generations = append(renewal.Generations, held.generation)
		}
		// The metadata group also shows a newer catalog to a member that knows no witness set.
		servers := append(h.plan.listWitnesses(h.plan.RetiredSet), h.plan.Metadata[:]...)
		slices.Sort(servers)
		h.send(renewal, slices.Compact(servers)...)
		// All servers get a new plan together, and must not stay in phase.
		jitter := time.Duration(h.options.Random.Int64N(int64(h.interval/8) + 1))
		h.renewAt, h.interval = h.now+h.interval-jitter, timeutil.DoubleDelay(h.interval, 0, h.tuning.RenewalInterval)
	}
	return h.renewAt
}

func (h *holder) handleGrant(from kv.ServerID, granted *grant) {
	if granted.Nonce != h.nonce {
		return
	}
	leases := slices.Clone(*h.leases.Load())
	for index := range leases {
		held := &leases[index]
		for _, set := range h.plan.WitnessSets {
			if slices.Contains(granted.Generations, held.generation) && set.Number > granted.RetiredSet && set.Number <= granted.NewestSet {
				h.extendLease(held, h.addGrant(grantKey{held.generation, set.Number, from}, granted.SentAt, &set))
			}
		}
	}
	if !slices.Equal(leases, *h.leases.Load()) {
		h.leases.Store(&leases)
	}
}

// addGrant returns the latest time since which a majority of set has granted a request.
func (h *holder) addGrant(key grantKey, sentAt time.Duration, set *WitnessSet) time.Duration {
	getGrant := func(witness kv.ServerID) time.Duration {
		if grantedAt, isGranted := h.grants[grantKey{key.generation, key.set, witness}]; isGranted {
			return grantedAt
		}
		return longAgo
	}
	if h.grants == nil {
		h.grants = map[grantKey]time.Duration{}
	}
	h.grants[key] = max(getGrant(key.witness), sentAt)
	return getRanked(set.ListServers(), set.getMajority(), getGrant)
}

func (h *holder) extendLease(held *lease, grantedAt time.Duration) {
	expiry := grantedAt + h.tuning.LeaseDuration
	if grantedAt == longAgo || expiry <= held.expiry {
		return
	}
	if held.expiry != longAgo && held.expiry <= h.now && expiry > h.now {
		h.Counters.Lapses.Add(1)
		h.options.Logger.Warn("renewed a lease after its expiry", "generation", held.generation, "gap", h.now-held.expiry)
	}
	held.expiry = expiry
}
