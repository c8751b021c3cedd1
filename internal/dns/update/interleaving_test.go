package update

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// scheduler interleaves processes at random, before each read, write and sleep.
type scheduler struct {
	random *rand.Rand
	// stepDuration is how far each step advances the clock.
	stepDuration time.Duration
	steps        []func() (struct{}, bool)
}

// start runs body as a coroutine. One of faultPeriod writes of its front end fails, unless that is 0.
func (s *scheduler) start(f *fixture, faultPeriod int, body func(*frontEnd)) {
	step, stop := iter.Pull(func(yield func(struct{}) bool) {
		front := f.startFrontEnd()
		pause := func() {
			// Rare long pauses let whole transactions pass between two steps.
			for count := 1 + 60*(s.random.IntN(30)/29); count > 0 && yield(struct{}{}); count-- {
				f.advanceClock(s.stepDuration)
			}
		}
		front.view.ReadHook = func(kv.Key) error { pause(); return nil }
		front.view.SleepHook = func(duration time.Duration) { f.advanceClock(duration); pause() }
		front.view.WriteHook = func(kv.Write) kvtest.Fault {
			if pause(); faultPeriod > 0 && s.random.IntN(faultPeriod) == 0 {
				return kvtest.Fault(1 + s.random.IntN(3))
			}
			return kvtest.NoFault
		}
		body(front)
	})
	f.Cleanup(stop)
	s.steps = append(s.steps, step)
}

func (s *scheduler) run(t *testing.T) {
	for stepCount := 0; len(s.steps) > 0; stepCount++ {
		if stepCount > 1_000_000 {
			t.Fatal("the processes do not finish: livelock")
		}
		index := s.random.IntN(len(s.steps))
		if _, isRunning := s.steps[index](); !isRunning {
			s.steps[index] = s.steps[len(s.steps)-1]
			s.steps = s.steps[:len(s.steps)-1]
		}
	}
}

// counterHistory checks three counters that every transaction increments together.
type counterHistory struct {
	*fixture
	// floor is the highest value that any completed operation has shown.
	floor                      int
	successCount, unknownCount int
	lastVersions               map[string]kv.Index
	valuesByVersion            map[string]int
}

var counterLabels = []string{"a", "b", "c"}

func (h *counterHistory) readCounter(front *frontEnd, label string) int {
	floor, lastVersion := h.floor, h.lastVersions[label]
	text, version := h.readText(front.view, label)
	value, _ := strconv.Atoi(text)
	versionName := fmt.Sprint(label, version)
	if other, isKnown := h.valuesByVersion[versionName]; value < floor || version < lastVersion || isKnown && other != value {
		h.Errorf(
			"%s = %d at version %d, after value %d and version %d; that version showed %d",
			label,
			value,
			version,
			floor,
			lastVersion,
			other,
		)
	}
	h.floor, h.lastVersions[label], h.valuesByVersion[versionName] = max(h.floor, value), max(h.lastVersions[label], version), value
	return value
}

func (h *counterHistory) increment(front *frontEnd, random *rand.Rand) {
	order := random.Perm(len(counterLabels))
	value := h.readCounter(front, counterLabels[order[0]])
	commands := []string{fmt.Sprintf(`yxrrset %s TXT "%d"`, counterLabels[random.IntN(len(order))], value)}
	for _, index := range order {
		commands = append(commands, setText(strconv.Itoa(value+1), counterLabels[index])...)
	}
	result, cleanup := h.execute(front, commands...)
	switch result.RCode {
	case dns.RcodeSuccess:
		h.successCount++
		h.floor = max(h.floor, value+1)
	case dns.RcodeServerFailure:
		h.unknownCount++
	default:
		if h.readCounter(front, "a") <= value {
			h.Errorf("increment of %d was refused (%s), but no other succeeded", value, result.Reason)
		}
	}
	if cleanup != nil {
		_ = cleanup(h.Context())
	}
}

func (h *counterHistory) export(front *frontEnd) {
	floor := h.floor
	texts, err := h.exportTexts(front)
	if value, _ := strconv.Atoi(texts["a"]); err == nil && (value < floor || texts["a"] != texts["b"] || texts["a"] != texts["c"]) {
		h.Errorf("export = %v, expected three equal values of at least %d", texts, floor)
	}
}

func TestRandomInterleavings(t *testing.T) {
	for seed := range uint64(450) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := &counterHistory{
				fixture:         newFixture(t),
				lastVersions:    map[string]kv.Index{},
				valuesByVersion: map[string]int{},
			}
			s := &scheduler{random: rand.New(rand.NewPCG(seed, 0)), stepDuration: 10 * time.Microsecond}
			if seed%5 == 0 {
				s.stepDuration = transaction.AbandonTimeout / 20
			}
			faultPeriod := int(seed%2) * 25
			repeat := func(count int, operation func(*frontEnd)) {
				s.start(h.fixture, faultPeriod, func(front *frontEnd) {
					for range count {
						operation(front)
					}
				})
			}
			for range 4 {
				repeat(8, func(front *frontEnd) { h.increment(front, s.random) })
			}
			repeat(100, func(front *frontEnd) { h.readCounter(front, counterLabels[s.random.IntN(3)]) })
			repeat(10, func(front *frontEnd) { h.execute(front, fmt.Sprintf("add x.b 60 A 192.0.2.%d", s.random.IntN(250))) })
			repeat(4, h.export)
			s.run(t)
			final := h.readCounter(h.startFrontEnd(), "a")
			h.requireText(strconv.Itoa(final), counterLabels...)
			if final < h.successCount || final > h.successCount+h.unknownCount {
				t.Errorf("final value %d after %d successes and %d unknown outcomes", final, h.successCount, h.unknownCount)
			}
			if faultPeriod > 0 {
				h.sweep()
				require.Zero(t, h.countGarbage(), "records after a sweep")
				h.requireText(strconv.Itoa(final), counterLabels...)
			}
			if faultPeriod == 0 && (h.successCount == 0 || h.unknownCount > 0 || h.countGarbage() > 0) {
				t.Errorf(
					"without faults: %d successes, %d unknown outcomes, %d leftover records",
					h.successCount,
					h.unknownCount,
					h.countGarbage(),
				)
			}
		})
	}
}
