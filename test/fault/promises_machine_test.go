//go:build promises

package fault_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pebbledisk"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
	"github.com/stripedns/stripedns/test/fault/machine"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	// maxDriftPerMille is just within the 2% that the leases allow.
	maxDriftPerMille = 19
	// maxWallError keeps the clocks within the minute in which three must agree for a new signature.
	maxWallError   = 25 * time.Second
	frozenPerMille = -1000
	year           = 365 * 24 * time.Hour
	// returnTimeout exceeds the delay after a cell's second revocation. After the third, the campaign replaces the cell.
	returnTimeout = 14 * time.Second
)

type testMachine struct {
	disk  *machine.Disk
	clock *machine.Clock
	// hasWrongDate says that the process may refuse to start, because its certificate seems invalid.
	hasWrongDate bool
}

// installMachine gives a stopped process its own disk and clocks.
func (r *promiseRun) installMachine(process *harness.Process) {
	directory, configDirectory := r.t.TempDir(), filepath.Dir(process.ConfigPath())
	disk, err := machine.MountDisk(filepath.Join(directory, "disk"), configDirectory)
	require.NoError(r.t, err)
	r.t.Cleanup(func() { require.NoError(r.t, disk.Remove()) })
	clock, err := machine.NewClock(filepath.Join(directory, "clock"))
	require.NoError(r.t, err)
	r.machines[process] = &testMachine{disk: disk, clock: clock}
	process.Log = r.getOutputPath("process%d.log", slices.Index(r.frontEnds, process)+1)
	process.Command = slices.Concat([]string{harness.RequireProgram(r.t, "env"), machine.ClockVariable + "=" + clock.Path}, process.Command)
}

func (r *promiseRun) changeClocks(processes []*harness.Process, change func(*harness.Process, *machine.ClockError)) {
	var clocks []*machine.Clock
	for _, process := range processes {
		clocks = append(clocks, r.machines[process].clock)
	}
	require.NoError(r.t, machine.ChangeClocks(clocks, func(index int, clockError *machine.ClockError) { change(processes[index], clockError) }))
}

// setAllowedClocks makes the clocks of the cells slow and the others fast, which is worst for the leases, and steps each time of day.
func (r *promiseRun) setAllowedClocks() {
	if !r.hasWrongClocks {
		return
	}
	r.changeClocks(r.frontEnds, func(process *harness.Process, clockError *machine.ClockError) {
		if clockError.DriftPerMille = maxDriftPerMille; slices.Contains(r.ListCellServers(), process) {
			clockError.DriftPerMille = -maxDriftPerMille
		}
		clockError.WallStep = time.Duration(r.random.Int64N(int64(2*maxWallError))) - maxWallError - clockError.Drift
	})
}

// setWrongClocks lets the clocks of two failure domains and one gateway stand still or run at up to ten times the rate.
// Half of them also step by up to a year.
func (r *promiseRun) setWrongClocks() {
	if !r.hasWrongClocks {
		return
	}
	r.setAllowedClocks()
	faulty := append(r.chooseServers(2), r.Gateways[1])
	r.recordFault("wrong clocks", faulty...)
	r.changeClocks(faulty, func(process *harness.Process, clockError *machine.ClockError) {
		rates := []int64{9000, 9000, 1000, frozenPerMille}
		if slices.Contains(r.ListCellServers(), process) {
			rates = []int64{frozenPerMille, frozenPerMille, -900, 9000}
		}
		clockError.DriftPerMille = rates[r.random.IntN(len(rates))]
		if r.random.IntN(2) == 0 {
			clockError.WallStep += []time.Duration{-year, -time.Hour, 10 * time.Minute, 24 * time.Hour, year}[r.random.IntN(5)]
			r.machines[process].hasWrongDate = true
		}
		r.logEvent(fmt.Sprintf("clock %+v", *clockError), process)
	})
	for _, process := range faulty {
		if response, err := (&http.Client{Timeout: time.Second}).Get("http://" + process.HTTP + "/readyz"); err == nil {
			_ = response.Body.Close()
			if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && time.Since(date).Abs() > 2*maxWallError {
				r.report.Events[wrongDate]++
			}
		}
	}
}

// chooseServers returns the servers of the core and of each cell in count random failure domains.
func (r *promiseRun) chooseServers(count int) []*harness.Process {
	return harness.SelectDomains(r.listServers(), r.random.Perm(domainCount)[:count]...)
}

func (r *promiseRun) stopProcesses(processes []*harness.Process) {
	for _, process := range listRunning(processes) {
		delete(r.paused, process)
		if !process.IsRunning() {
			require.True(r.t, r.machines[process].hasWrongDate, "the process of %s has exited", process.Log)
			process.PID = 0
		}
	}
	harness.KillAll(listRunning(processes)...)
}

// killOnly and pauseOnly do not extend the fault to the cells.
func (r *promiseRun) killOnly(processes ...*harness.Process) {
	r.recordFault("kill", processes...)
	r.stopProcesses(processes)
}

func (r *promiseRun) pauseOnly(processes ...*harness.Process) {
	r.recordFault("pause", processes...)
	for _, process := range processes {
		if process.IsRunning() {
			process.Pause()
			r.paused[process] = true
		}
	}
}

// cutPower kills processes, and discards their unsynced writes, their runtime markers and their uptimes.
func (r *promiseRun) cutPower(processes ...*harness.Process) {
	r.recordFault("power loss", processes...)
	r.stopProcesses(processes)
	for _, process := range processes {
		changedCount, err := r.machines[process].disk.CutPower()
		require.NoError(r.t, err)
		r.report.Events[lostWrites] += changedCount
		if settings := process.LoadConfig(); slices.Contains(r.Nodes, process) {
			require.NoError(r.t, pebbledisk.RemoveRuntimeMarker(settings.MarkerPath()))
		}
	}
	r.changeClocks(processes, func(_ *harness.Process, clockError *machine.ClockError) { clockError.ResetBootTime() })
}

func (r *promiseRun) failProcesses(processes ...*harness.Process) {
	[]func(...*harness.Process){r.killOnly, r.pauseOnly, r.cutPower}[r.random.IntN(3)](processes...)
}

// startProcesses resumes or starts those of processes that are out of service.
func (r *promiseRun) startProcesses(processes ...*harness.Process) {
	r.logEvent("restore", processes...)
	for _, process := range processes {
		switch {
		case !process.IsRunning():
			r.stopProcesses([]*harness.Process{process})
			process.Restart()
		case r.paused[process]:
			process.Resume()
			delete(r.paused, process)
		}
	}
}

func (r *promiseRun) reconnectAll() {
	r.logEvent("heal the network")
	harness.RunProgram(r.t, "", "nft", "flush", "chain", "ip", "fault", "input")
}

// recoverCluster ends every fault, and waits until the cluster is healthy and accepts updates.
func (r *promiseRun) recoverCluster() {
	r.setAllowedClocks()
	r.reconnectAll()
	r.startProcesses(r.frontEnds...)
	start := time.Now()
	harness.WaitUntil(r.t, "the cluster is healthy", func() error {
		err := r.CheckHealthy()
		if err == nil {
			return nil
		}
		time.Sleep(500 * time.Millisecond)
		for _, process := range r.frontEnds {
			if !process.IsRunning() {
				r.startProcesses(process)
			}
		}
		if revoked := r.listRevokedCells(); len(revoked) > 0 && time.Since(start) > returnTimeout {
			r.replaceCell(revoked[0])
		}
		return err
	})
	for _, installed := range r.machines {
		installed.hasWrongDate = false
	}
	r.waitForUpdates()
	r.logEvent("healthy")
}

// listRevokedCells returns indexes of Cells, or nothing if the core does not answer.
func (r *promiseRun) listRevokedCells() (indexes []int) {
	var cells []clusterstatus.CellStatus
	_ = json.Unmarshal([]byte(r.Execute("cell", "list", "--json").Stdout), &cells)
	for _, cell := range cells {
		if slices.ContainsFunc(cell.Groups, func(group clusterstatus.CellGroupStatus) bool { return group.IsRevoked }) {
			indexes = append(indexes, slices.Index(r.cellNames, cell.Name))
		}
	}
	return indexes
}

// replaceCell removes a cell, whose servers still get lookups for a time, and adds a new cell with the same addresses.
func (r *promiseRun) replaceCell(index int) {
	cell, name := r.Cells[index], fmt.Sprint("replacement", r.report.Events[cellReplacement])
	r.recordFault("cell remove and add", cell...)
	harness.WaitUntil(r.t, "the cell is removed", func() error {
		if result := r.Execute("cell", "remove", r.cellNames[index]); result.ExitCode != 0 && !strings.Contains(result.Stderr, "not found") {
			return fmt.Errorf("exit code %d: %s", result.ExitCode, result.Stderr)
		}
		return nil
	})
	time.Sleep(2 * time.Second)
	harness.KillAll(listRunning(cell)...)
	var nodes []config.Node
	for _, process := range cell {
		nodes = append(nodes, process.Node)
	}
	text := harness.FormatCell(name, nodes)
	if r.cluster.trustsCells {
		text = strings.Replace(text, "\n", "\ntrust_group = \"dev\"\n", 1)
	}
	rows := strings.Split(strings.TrimSpace(r.Run("cell", "add", harness.WriteFile(r.t, "cell.toml", text))), "\n")[1:]
	for position, process := range cell {
		configPath := filepath.Join(strings.Fields(rows[position])[0], "config.toml")
		loaded, err := config.Load(configPath)
		require.NoError(r.t, err)
		require.Equal(r.t, process.Peer, loaded.Peer.String())
		process.ID = kv.ServerID(loaded.ID)
		devcluster.DescribeProcess(&process.Node, harness.Binary(r.t), configPath, &loaded)
		r.installMachine(process)
		r.restartWithGroupID(process)
	}
	r.cellNames[index] = name
	r.report.Events[cellReplacement]++
}
