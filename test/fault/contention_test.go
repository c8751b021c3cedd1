package fault_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// contendDuring runs injectFaults while every front end gets bursts of updates of a few shared names, some of them resent.
// The updates must succeed again after each of roundCount calls.
func (s *scenario) contendDuring(updateRate, roundCount int, injectFaults func(*history.Contention)) {
	contention := history.NewContention(s.recorder)
	stop := s.startBackground(1, func(ctx context.Context, _ int) { contention.Run(ctx, updateRate) })
	s.finalChecks = append(s.finalChecks, func() error {
		stop()
		s.t.Logf("%s: shared names: %+v", s.t.Name(), contention.CountEvents())
		err := contention.Check()
		if err != nil {
			path := fmt.Sprintf("%s/stripedns-contention-%d.jsonl", os.TempDir(), time.Now().UnixNano())
			err = errors.Join(fmt.Errorf("%w\nthe history is in %s", err, path), contention.Save(path))
		}
		return err
	})
	// The check needs these reads after a timeout too. Without them, it misses an update that applied after the last lookup.
	defer func() {
		stop()
		ctx, cancel := context.WithTimeout(context.Background(), rereadTimeout)
		defer cancel()
		if err := contention.ReadAll(ctx, listAddresses(s.listLive())); err != nil {
			s.t.Error(err)
		}
	}()
	s.waitForContendedUpdates(contention)
	for range s.scaleRounds(roundCount) {
		injectFaults(contention)
		s.WaitUntilHealthy()
		s.waitForContendedUpdates(contention)
	}
}

// waitForContendedUpdates waits for further results of each kind.
func (s *scenario) waitForContendedUpdates(contention *history.Contention) {
	s.t.Helper()
	const minIncrementCount = 5
	start := contention.CountEvents()
	harness.WaitUntil(s.t, "updates of the shared names are acknowledged, rejected and repeated", func() error {
		counts := contention.CountEvents()
		if min(counts.Acknowledged-start.Acknowledged, counts.Rejected-start.Rejected, counts.Repeated-start.Repeated) < progressUpdateCount ||
			counts.Increments-start.Increments < minIncrementCount {
			return fmt.Errorf("the counts went from %+v to %+v", start, counts)
		}
		return nil
	})
}

const contendedUpdateRate = 160

// contendDuringRandomFaults begins each round once some updates have shared a transaction. A restart resets that counter.
func (s *scenario) contendDuringRandomFaults(roundCount int) {
	const joinedMetric = "stripedns_update_joined_total"
	s.contendDuring(contendedUpdateRate, roundCount, func(*history.Contention) {
		harness.WaitUntil(s.t, "updates share a transaction", func() error {
			if s.sumMetric(s.Processes(), joinedMetric) == 0 {
				return errors.New(joinedMetric + " is 0")
			}
			return nil
		})
		s.injectRandomFaults(15, s.copyMachines())
	})
	s.t.Logf("%s: %v joined updates since the last start of each process", s.t.Name(), s.sumMetric(s.Processes(), joinedMetric))
}

func TestContendedUpdatesDuringFaults(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) { s.contendDuringRandomFaults(2) })
}

func TestContendedUpdatesDuringPacketLoss(t *testing.T) {
	runWithPacketLoss(t, scenarioOptions{nodeCount: 10}, func(s *scenario) {
		s.contendDuringRandomFaults(1)
	})
}

// The front end evaluates the updates of a signed zone, and each rebuild moves the receipts to a new generation.
func TestContendedUpdatesOfSignedZone(t *testing.T) {
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{prepare: signZone}, func(s *scenario) {
		s.contendDuring(contendedUpdateRate/4, 1, func(*history.Contention) {
			s.injectRandomFaults(10, nil)
			s.runUntilSuccess("zone", "rebuild", loadZone)
		})
	})
}

// The failed front ends leave locks and waiters of the shared names, some of which no record lists. They return only after the updates
// and the serials have continued.
func TestContendedUpdatesAndSerialsOutlastTheirFrontEnds(t *testing.T) {
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{prepare: changeEverything}, func(s *scenario) {
		s.followSerials(nil, func(serials *history.Serials) {
			s.contendDuring(contendedUpdateRate, 1, func(contention *history.Contention) {
				s.killOrPause(append(s.chooseDomains(2), s.Gateways...)...)
				s.waitForContendedUpdates(contention)
				s.waitForSerials(serials)
				s.restoreAll()
			})
		})
	})
}
