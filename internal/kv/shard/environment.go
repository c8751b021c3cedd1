package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/failuredetector"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

// environment is what every part of a Host may use: the settings, the clock, the counters and the network.
type environment struct {
	arbiter  arbiterState
	Counters Counters

	options Options
	tuning  *Tuning
	// now is the time of the current call.
	now time.Duration
	// hedgeAt is the earliest time at which a fetch or a write is due for a hedge, as of the last flush.
	hedgeAt time.Duration
	// hasOtherInput makes the next flush visit every replica, and not only those with hasInput.
	hasOtherInput bool
	// lag is the average lateness of the ticks. A server that lacks CPU receives its leaders' messages late, and
	// would only make things worse with elections.
	lag time.Duration
	// backgroundAt is when the pause after the last background work ends.
	backgroundAt time.Duration
	// slowGroup is the group of a leader that has resigned during this flush, or zero.
	slowGroup    [kv.GroupSize]kv.ServerID
	noise        leadership.Noise
	demotion     *leadership.Demotion
	cellPaths    *leadership.CellPaths
	watchedCells watchedCells
	// countLeaders is Host.countLedShards.
	countLeaders func(kv.Group) [kv.GroupSize]int
	// importEnd is the time until which the loads that this server has accepted may delay its peers.
	importEnd time.Duration
	// hasWarmedCache says that a leader has fetched values for its cache during this tick.
	hasWarmedCache   bool
	standbySelectors map[[kv.GroupSize]kv.ServerID]*standbySelector
	outbox           outbox
	cellSender       *cellfeed.Sender
	roundTrips       roundTripMeter
	failures         *failuredetector.Detector
	pageLink         pageLink
}

// send queues m for the next flush. It must not depend on a write that is not durable yet.
func (e *environment) send(to kv.ServerID, m message) { e.outbox.add(to, &m, true, e.now) }

// newNonce returns a random number that is not 0.
func (e *environment) newNonce() uint64 { return e.options.Random.Uint64()>>2 | 1<<62 }
