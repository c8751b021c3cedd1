package sim

import (
	"math/rand/v2"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// stormServerCount is the size of the clusters that get an evacuation storm.
const stormServerCount = 3 * kv.GroupSize

// drawConfig returns a small cluster, with limits so low that truncation, catch-up, scrub and the
// removal of learners happen within seconds.
func drawConfig(random *rand.Rand) world.Config {
	config := world.Config{
		ServerCount: kv.GroupSize + random.IntN(4), FrontEndCount: 2 + random.IntN(2), Tuning: drawTuning(random),
		SyncDelay:  event.Choose(random, 100*time.Microsecond, 2*time.Millisecond, 10*time.Millisecond),
		ClockDrift: event.Choose(random, 0, 0, 0.3),
		ClockSkew:  event.Choose(random, 0, 50*time.Millisecond, 3*time.Second),
	}
	if config.ServerCount == kv.GroupSize+3 && config.FrontEndCount == 2 {
		// With a spare in each failure domain, a whole group can move away.
		config.ServerCount = 2 * kv.GroupSize
	}
	// A new cluster, one that is upgraded during the faults, and one that stays at kv.MinFormat.
	config.UpgradeAt = event.Choose(random, 0, 0, time.Duration(1+random.IntN(12))*config.Tuning.ElectionTimeout, 24*time.Hour)
	if config.ServerCount == kv.GroupSize+2 && config.FrontEndCount == 2 && config.UpgradeAt == 0 {
		config.ServerCount = stormServerCount
	}
	config.Groups = make([]kv.Group, 1+event.Choose(random, 1, 1, 2))
	for index := range config.Groups {
		for slot := range kv.GroupSize {
			server := slot + 1
			if server+kv.GroupSize <= config.ServerCount {
				server += kv.GroupSize * random.IntN(2)
			}
			config.Groups[index].Servers[slot] = kv.ServerID(server)
		}
	}
	config.RelayingFrontEndCount = random.IntN(config.FrontEndCount + 1)
	config.SharesLeaders = config.ServerCount > kv.GroupSize+1
	config.Evacuates = config.ServerCount > kv.GroupSize && config.FrontEndCount == 2
	config.BackgroundPause = config.SyncDelay.Truncate(time.Millisecond)
	return config
}

func drawTuning(random *rand.Rand) shard.Tuning {
	timeout := event.Choose(random, 120*time.Millisecond, 300*time.Millisecond)
	drawTimeouts := func(counts ...time.Duration) time.Duration { return timeout * event.Choose(random, counts...) }
	return shard.Tuning{
		DisableValueCache: random.IntN(4) > 0, ParallelBacklog: 1 + random.IntN(8), ParallelEntrySize: event.Choose(random, 1, 100, 16<<10),
		ElectionTimeout: timeout, IdleHeartbeat: drawTimeouts(10, 50), ReductionGrace: drawTimeouts(0, 1),
		Retention: drawTimeouts(1, 4, 20), MinLogEntries: event.Choose(random, 1, 4, 64), MaxLogBytes: event.Choose(random, 256, 4<<10, 8<<20),
		LearnerTimeout: drawTimeouts(4, 10, 100), ScrubPause: event.Choose(random, world.DisabledScrubPause, timeout, 4*timeout),
		PageBytes: event.Choose(random, 1, 200, pagemerge.PageBytes),
	}
}

func drawConditions(random *rand.Rand, tuning shard.Tuning) world.Conditions {
	return world.Conditions{
		Delay:    event.Choose(random, 200*time.Microsecond, 2*time.Millisecond, 8*time.Millisecond),
		LossRate: event.Choose(random, 0, 0, 0.01, 0.1), DuplicationRate: event.Choose(random, 0, 0.01, 0.1),
		LongDelayRate: event.Choose(random, 0, 0.01, 0.1), LongDelay: tuning.ElectionTimeout * event.Choose[time.Duration](random, 1, 20),
	}
}
