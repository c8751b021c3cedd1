package fault_test

import (
	"testing"
	"time"
)

// With 5 servers, each is a member of the metadata group too.
func TestTwoDisksLostAsSoonAsHealthy(t *testing.T) {
	t.Parallel()
	for _, loss := range append([]diskLoss{undeclaredOlderMachine}, locallyDetectedLosses...) {
		t.Run(string(loss), func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) {
				images := s.copyMachines()
				s.waitForUpdates()
				s.waitUntilReduced()
				for range s.scaleRounds(4) {
					s.loseDisks(loss, images, s.chooseDomains(2)...)
					s.WaitUntilHealthy()
					if loss == undeclaredOlderMachine {
						// Detection needs a peer that has recorded a later state.
						s.waitForUpdates()
					}
				}
			})
		})
	}
}

func TestUpdatesWithTwoDownSurviveTwoOtherDisks(t *testing.T) {
	runForEachSize(t, func(s *scenario) {
		images := s.copyMachines()
		for round := range s.scaleRounds(3) {
			order := s.random.Perm(domainCount)
			s.killOrPause(s.Domains(order[:2]...)...)
			s.waitForUpdates()
			s.waitForUpdates()
			if round%2 == 1 {
				s.kill(s.Domains(order[4])...)
			}
			// The first two return only afterwards, so the updates remain on one disk.
			s.loseDisks(locallyDetectedLosses[round%len(locallyDetectedLosses)], images, s.Domains(order[2:4]...)...)
			s.sleepUpTo(time.Second)
			s.restoreAll()
			s.readAll()
			s.WaitUntilHealthy()
		}
	})
}

func TestRandomDiskLosses(t *testing.T) {
	runForEachSize(t, func(s *scenario) {
		for range s.scaleRounds(3) {
			s.injectRandomFaults(18, s.copyMachines())
			s.WaitUntilHealthy()
		}
	})
}
