package fault_test

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/stripedns/stripedns/test/harness"
)

func (s *scenario) logFault(action string, processes ...*harness.Process) {
	if len(processes) == 0 {
		return
	}
	s.faultCount++
	s.logEvent(action, processes...)
}

func (s *scenario) logEvent(action string, processes ...*harness.Process) {
	var numbers []int
	for _, process := range processes {
		numbers = append(numbers, slices.Index(s.Processes(), process)+1)
	}
	s.events = append(s.events, fmt.Sprintf("%s %v: %s %v", time.Now().UTC().Format("15:04:05.000"), s.recorder.GetElapsed().Round(time.Millisecond), action, numbers))
}

func listRunning(processes []*harness.Process) []*harness.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(process *harness.Process) bool { return process.PID == 0 })
}

func (s *scenario) kill(processes ...*harness.Process) {
	processes = listRunning(s.extendToCells(processes))
	s.logFault("kill", processes...)
	harness.KillAll(processes...)
	for _, process := range processes {
		delete(s.paused, process)
	}
}

func (s *scenario) pause(processes ...*harness.Process) {
	processes = listRunning(s.extendToCells(processes))
	s.logFault("pause", processes...)
	for _, process := range processes {
		process.Pause()
		s.paused[process] = true
	}
}

// restore resumes the paused processes and starts the killed ones. Afterwards each cell lacks at most two failure domains.
func (s *scenario) restore(processes ...*harness.Process) {
	processes = slices.Concat(processes, slices.DeleteFunc(s.listCellQuorums(), s.isLive))
	s.logEvent("restore", processes...)
	for _, process := range processes {
		if process.PID == 0 {
			process.Restart()
		} else if s.paused[process] {
			process.Resume()
			delete(s.paused, process)
		}
	}
}

func (s *scenario) restoreAll() { s.restore(s.Processes()...) }

// outage is a way to take processes out of service that keeps their disks.
type outage func(*scenario, ...*harness.Process)

var outages = map[string]outage{"kill": (*scenario).kill, "pause": (*scenario).pause}

func (s *scenario) killOrPause(processes ...*harness.Process) {
	[]outage{(*scenario).kill, (*scenario).pause}[s.random.IntN(2)](s, processes...)
}

// machineImage is a copy of a server's data_dir and state_dir at one instant.
type machineImage struct{ dataPath, statePath string }

// copyMachines returns an image of each server. All must be live.
func (s *scenario) copyMachines() map[*harness.Process]machineImage {
	images := map[*harness.Process]machineImage{}
	for _, node := range s.Nodes {
		node.Pause()
		images[node] = machineImage{dataPath: node.CopyDataDir(), statePath: s.t.TempDir()}
		harness.ReplaceDirectory(s.t, images[node].statePath, node.LoadConfig().StateDir)
		node.Resume()
	}
	return images
}

// diskLoss is a way in which a server loses stored data.
type diskLoss string

const (
	emptiedDisk diskLoss = "emptied_disk"
	removedDisk diskLoss = "removed_disk"
	olderDisk   diskLoss = "older_disk"
	// olderMachine restores the marker too, and restarts with --stale.
	olderMachine diskLoss = "older_machine"
	// undeclaredOlderMachine omits --stale, so the peers must be reachable.
	undeclaredOlderMachine diskLoss = "undeclared_older_machine"
)

var locallyDetectedLosses = []diskLoss{emptiedDisk, removedDisk, olderDisk, olderMachine}

// loseDisks kills nodes, applies loss and restarts them.
func (s *scenario) loseDisks(loss diskLoss, images map[*harness.Process]machineImage, nodes ...*harness.Process) {
	s.kill(nodes...)
	s.logFault(string(loss), nodes...)
	for _, node := range nodes {
		switch loss {
		case emptiedDisk:
			node.EmptyDataDir()
		case removedDisk:
			if err := os.RemoveAll(node.DataDir); err != nil {
				s.t.Fatal(err)
			}
		case olderDisk:
			node.RestoreDataDir(images[node].dataPath)
		case olderMachine, undeclaredOlderMachine:
			node.RestoreDataDir(images[node].dataPath)
			harness.ReplaceDirectory(s.t, node.LoadConfig().StateDir, images[node].statePath)
		}
	}
	for _, node := range nodes {
		if loss != olderMachine {
			node.Restart()
			continue
		}
		// A kill before the server has acted on --stale would make this an undeclared restore.
		node.Restart("--stale")
		s.waitForMetric(node, "stripedns_disk_stale_total", func(value float64) bool { return value > 0 })
	}
}

// injectRandomFaults kills, pauses and restarts any number of processes. If images is not nil, it
// also loses disks in two failure domains. It ends with every process live.
func (s *scenario) injectRandomFaults(stepCount int, images map[*harness.Process]machineImage) {
	processes, unreliableNodes := s.Processes(), s.chooseDomains(2)
	for range stepCount {
		switch choice := s.random.IntN(10); {
		case choice < 3:
			s.killOrPause(processes[s.random.IntN(len(processes))])
		case choice < 4:
			s.killOrPause(s.chooseDomains(1 + s.random.IntN(3))...)
		case choice < 6 && images != nil:
			loss := locallyDetectedLosses[s.random.IntN(len(locallyDetectedLosses))]
			s.loseDisks(loss, images, unreliableNodes[s.random.IntN(len(unreliableNodes))])
		case choice < 8:
			s.restore(s.chooseDomains(2)...)
		default:
			s.restoreAll()
		}
		s.sleepUpTo(700 * time.Millisecond)
	}
	s.restoreAll()
}
