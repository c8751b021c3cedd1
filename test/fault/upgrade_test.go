package fault_test

import (
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// restartFrom kills processes, and starts them from binary.
func (s *scenario) restartFrom(binary string, processes ...*harness.Process) {
	s.kill(processes...)
	for _, process := range processes {
		process.Command[0] = binary
	}
	s.restoreAll()
}

// replaceBinaries starts one process after another from this build, between random faults.
func (s *scenario) replaceBinaries() {
	processes := s.Processes()
	for _, index := range s.random.Perm(len(processes)) {
		s.injectRandomFaults(s.scaleRounds(1), nil)
		s.restartFrom(harness.Binary(s.t), processes[index])
		s.waitForUpdates()
	}
}

// Old and new processes fail together, and the format rises while transactions are unfinished.
func TestUpgradeDuringFaults(t *testing.T) {
	runScenario(t, scenarioOptions{binary: harness.BuildRelease(t, kv.Format3), updateRate: 400}, func(s *scenario) {
		s.replaceBinaries()
		s.kill(s.Processes()...)
		s.restoreAll()
		s.runUntilSuccess("cluster", "upgrade")
		s.followSerials(nil, func(*history.Serials) {
			s.waitForUpdates()
			s.injectRandomFaults(s.scaleRounds(6), s.copyMachines())
		})
	})
}

// The previous release must read the locks, waiters, logs and journals that this build leaves at its format.
func TestContendedUpdatesDuringRollbackAndUpgrade(t *testing.T) {
	skipUnlessLongRun(t)
	release := harness.BuildRelease(t, kv.Format3)
	runScenario(t, scenarioOptions{binary: release, prepare: changeEverything}, func(s *scenario) {
		s.followSerials(nil, func(serials *history.Serials) {
			isUpgraded := false
			s.contendDuring(contendedUpdateRate, 1, func(contention *history.Contention) {
				if !isUpgraded {
					for _, binary := range []string{harness.Binary(s.t), release, harness.Binary(s.t)} {
						minority, majority := s.splitProcesses()
						s.restartFrom(binary, minority...)
						s.waitForContendedUpdates(contention)
						s.restartFrom(binary, majority...)
						s.waitForSerials(serials)
					}
					s.runUntilSuccess("cluster", "upgrade")
					isUpgraded = true
				}
				s.injectRandomFaults(3, nil)
			})
		})
	})
}
