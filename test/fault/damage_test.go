package fault_test

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// damageFile overwrites a part of, truncates or removes one random file of the killed server's database.
func (s *scenario) damageFile(node *harness.Process) {
	var paths []string
	require.NoError(s.t, filepath.WalkDir(filepath.Join(node.DataDir, "pebble"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
			if filepath.Ext(path) == ".log" {
				// Damage to the write-ahead log resembles its end after a crash, so it is the hardest to detect.
				paths = append(paths, path, path, path)
			}
		}
		return nil
	}))
	path := paths[s.random.IntN(len(paths))]
	content, err := os.ReadFile(path)
	require.NoError(s.t, err)
	offset, action := s.random.IntN(len(content)), []string{"overwrite", "truncate", "remove"}[s.random.IntN(3)]
	s.logFault(fmt.Sprintf("%s %s at %d of %d bytes", action, filepath.Base(path), offset, len(content)), node)
	switch action {
	case "overwrite":
		copy(content[offset:], "corrupt")
		require.NoError(s.t, os.WriteFile(path, content, 0o600))
	case "truncate":
		require.NoError(s.t, os.Truncate(path, int64(offset)))
	default:
		require.NoError(s.t, os.Remove(path))
	}
}

// Two of the three domains that have the last updates return with damaged files, and meet the two that missed those updates first.
func TestDamagedFilesBesideLaggingMembers(t *testing.T) {
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		// The same two domains are damaged in each round, because damage that no read has met yet stays undetected.
		order := s.random.Perm(domainCount)
		lagging, damaged := s.Domains(order[:2]...), s.Domains(order[2:4]...)
		for range s.scaleRounds(3) {
			s.kill(lagging...)
			s.waitForUpdates()
			s.kill(s.Domains(order[2:]...)...)
			for _, node := range damaged {
				s.damageFile(node)
			}
			if s.random.IntN(2) == 0 {
				s.reboot(damaged...)
			}
			s.restore(slices.Concat(lagging, damaged)...)
			s.sleepUpTo(3 * electionSpan / 2)
			s.restoreAll()
			s.WaitUntilHealthy()
			s.waitForUpdates()
		}
	})
}

// The confirmed quorum has only one of the three domains that acknowledged the last updates.
func TestConfirmedRebootsBesideLaggingMembers(t *testing.T) {
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		for range s.scaleRounds(1) {
			order := s.random.Perm(domainCount)
			s.kill(s.Domains(order[:2]...)...)
			s.waitForUpdates()
			s.kill(s.Domains(order[2:]...)...)
			rebooted := s.Domains(order[:3]...)
			s.reboot(rebooted...)
			s.expectNoService(s.Gateways)
			for _, node := range rebooted {
				s.runUntilSuccess("node", "confirm", fmt.Sprint(node.ID))
			}
			s.waitForUpdates()
			s.readAll()
			s.restoreAll()
			s.WaitUntilHealthy()
		}
	})
}

// Three disks are lost, of which one returns as an older copy. Each name must then get its last value or SERVFAIL, also
// if the two remaining disks have missed updates.
func TestShardRecoveryGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	for name, isLagging := range map[string]bool{"current_survivors": false, "lagging_survivors": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{}, func(s *scenario) { s.recoverShards(isLagging) })
		})
	}
}

func (s *scenario) recoverShards(isLagging bool) {
	for range s.scaleRounds(1) {
		s.waitUntilReduced()
		images, order, archive := s.copyMachines(), s.random.Perm(domainCount), filepath.Join(s.t.TempDir(), "backup")
		s.waitForUpdates()
		if isLagging {
			s.kill(s.Domains(order[3:]...)...)
			s.waitForUpdates()
		}
		s.stopLoad()
		s.readAll()
		s.runUntilSuccess("backup", archive)
		s.kill(s.Domains(order[:3]...)...)
		s.loseDisks(emptiedDisk, images, s.Domains(order[:2]...)...)
		s.loseDisks(olderDisk, images, s.Domains(order[2])...)
		s.restoreAll()
		command := []string{"shard", "recover", "--accept-data-loss", "--max-clock-lead=0s"}
		if len(s.Cells) > 0 {
			s.kill(s.ListCellServers()...)
			command = append(command, "--cells-stopped")
		}
		s.runUntilSuccess(command...)
		s.restoreAll()
		harness.WaitUntil(s.t, "every shard serves", s.checkShardsServe)
		require.NotEmpty(s.t, s.recorder.ReadEachOnce(listAddresses(s.Processes())), "no name was lost")
		s.runUntilSuccess("restore", "--replace", "--without-credentials", archive)
		s.resumeLoad()
	}
}

func (s *scenario) checkShardsServe() error {
	status, err := s.TryReadStatus()
	if err == nil && len(status.UnhealthyShards) > 0 {
		return fmt.Errorf("%d unhealthy shards", len(status.UnhealthyShards))
	}
	return err
}
