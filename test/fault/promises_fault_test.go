//go:build promises

package fault_test

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/fault/machine"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	// revocationTimeout is three times the usual pause of updates.
	revocationTimeout = 12 * time.Second
	// evacuationTimeout is the longest time that promise 6 gives for a replacement.
	evacuationTimeout = 15 * time.Second
	// witnessTimeout is the silence after which a group of witnesses is replaced.
	witnessTimeout = 30 * time.Second
	attackDuration = 5 * time.Second
	// floodRate is per server. It is far below that of test/fault/flooded-latency, because all servers share their cores.
	floodRate = 5000
)

func (r *promiseRun) chooseCell() []*harness.Process { return r.Cells[r.random.IntN(len(r.Cells))] }

func (r *promiseRun) listOthers(processes []*harness.Process) []*harness.Process {
	return slices.DeleteFunc(slices.Clone(r.frontEnds), func(process *harness.Process) bool { return slices.Contains(processes, process) })
}

func (r *promiseRun) partition(first, second []*harness.Process) {
	r.report.Faults["partition"]++
	r.dropPackets(first, second, 100)
	r.dropPackets(second, first, 100)
}

func (r *promiseRun) partitionOneWay(senders, receivers []*harness.Process, percent int) {
	r.report.Faults["one-way partition or loss"]++
	r.dropPackets(senders, receivers, percent)
}

// waitForRevokedCell waits until updates go on without a cell that they cannot reach. Too few witnesses can prevent that.
func (r *promiseRun) waitForRevokedCell() {
	start := r.recorder.GetElapsed()
	for ; r.recorder.GetElapsed() < start+revocationTimeout; time.Sleep(100 * time.Millisecond) {
		if slices.ContainsFunc(r.listOperationsSince(start), func(operation history.Operation) bool {
			return !operation.IsRead() && operation.Outcome == history.Succeeded
		}) {
			r.report.Events[revocation]++
			r.logEvent("updates go on without the cell")
			time.Sleep(1500 * time.Millisecond)
			return
		}
	}
}

func cutOffCell(r *promiseRun) {
	cell := r.chooseCell()
	r.partition(cell, r.listOthers(cell))
	r.waitForRevokedCell()
}

// cutOffCellFromCore leaves the cell its neighbors and their witnesses.
func cutOffCellFromCore(r *promiseRun) {
	r.partition(r.chooseCell(), r.Nodes)
	r.waitForRevokedCell()
}

func cutOffCellOneWay(r *promiseRun) {
	cell := r.chooseCell()
	sides, first := [][]*harness.Process{cell, r.listOthers(cell)}, r.random.IntN(2)
	r.partitionOneWay(sides[first], sides[1-first], 100)
	r.waitForRevokedCell()
}

func resumeCellWhileCutOff(r *promiseRun) {
	cell := r.chooseCell()
	r.pauseOnly(cell...)
	r.partition(cell, r.listOthers(cell))
	r.waitForRevokedCell()
	r.startProcesses(cell...)
	time.Sleep(3 * time.Second)
}

// suspendCell stops the monotonic clocks of a cell, as a suspension of its machines does. Its other clocks catch up at the end.
func suspendCell(r *promiseRun) {
	cell, before := r.chooseCell(), map[*harness.Process]machine.ClockError{}
	r.pauseOnly(cell...)
	r.recordFault("suspension", cell...)
	r.changeClocks(cell, func(process *harness.Process, clockError *machine.ClockError) {
		before[process], clockError.DriftPerMille = *clockError, frozenPerMille
	})
	r.partition(cell, r.listOthers(cell))
	r.waitForRevokedCell()
	r.changeClocks(cell, func(process *harness.Process, clockError *machine.ClockError) {
		gap := before[process].Drift - clockError.Drift
		clockError.DriftPerMille, clockError.WallStep, clockError.BootStep = before[process].DriftPerMille, clockError.WallStep+gap, clockError.BootStep+gap
	})
	r.startProcesses(cell...)
	time.Sleep(3 * time.Second)
}

// restartCoreDuringRevocation makes the revoker and the witnesses of the core forget their state, while a cell may still hold its lease.
func restartCoreDuringRevocation(r *promiseRun) {
	cell := r.chooseCell()
	r.partition(cell, r.Nodes[:3+r.random.IntN(3)])
	time.Sleep(time.Second)
	r.sleepUpTo(2 * time.Second)
	r.cutPower(r.Nodes...)
	r.partition(cell, r.Nodes)
	r.startProcesses(r.Nodes...)
	r.waitForRevokedCell()
}

// cutOffWitnesses cuts off a cell until its witnesses are replaced. It then returns with the old set, as another cell is cut off.
func cutOffWitnesses(r *promiseRun) {
	order := r.random.Perm(len(r.Cells))
	first, second := r.Cells[order[0]], r.Cells[order[1]]
	r.partition(first, r.listOthers(first))
	time.Sleep(witnessTimeout)
	r.sleepUpTo(8 * time.Second)
	r.reconnectAll()
	r.partition(second, r.listOthers(slices.Concat(first, second)))
	r.partition(first, r.Nodes)
	r.waitForRevokedCell()
}

// stopClocksOfCutOffCell is within the promises only for a cell without leases.
func stopClocksOfCutOffCell(r *promiseRun) {
	cell := r.chooseCell()
	r.recordFault("wrong clocks", cell...)
	r.changeClocks(cell, func(_ *harness.Process, clockError *machine.ClockError) { clockError.DriftPerMille = -900 })
	cutOffCell(r)
	r.changeClocks(cell, func(_ *harness.Process, clockError *machine.ClockError) { clockError.DriftPerMille = 0 })
}

func cutOffCore(r *promiseRun) {
	r.partition(slices.Concat(r.Nodes, r.Gateways), r.ListCellServers())
	time.Sleep(7 * time.Second)
}

// partitionDomains adds partitions and losses between failure domains of all sites, and then fails a server.
func partitionDomains(r *promiseRun) {
	for range 3 {
		order := r.random.Perm(domainCount)
		first := append(harness.SelectDomains(r.listServers(), order[:1+r.random.IntN(2)]...), r.Gateways[0])
		second := append(harness.SelectDomains(r.listServers(), order[2:3+r.random.IntN(3)]...), r.Gateways[1])
		if r.random.IntN(3) == 0 {
			r.partition(first, second)
		} else {
			r.partitionOneWay(first, second, []int{100, 30}[r.random.IntN(2)])
		}
		r.sleepUpTo(3 * time.Second)
	}
	r.failProcesses(r.Nodes[r.random.IntN(len(r.Nodes))])
	r.sleepUpTo(2 * time.Second)
}

func failRandomProcesses(r *promiseRun) {
	for range 16 {
		switch choice := r.random.IntN(10); {
		case choice < 5:
			r.failProcesses(r.frontEnds[r.random.IntN(len(r.frontEnds))])
		case choice < 7:
			r.failProcesses(r.chooseServers(1 + r.random.IntN(2))...)
		default:
			r.startProcesses(r.frontEnds...)
		}
		r.sleepUpTo(time.Second)
	}
}

// holdOutage records a period in which the core has no quorum.
func (r *promiseRun) holdOutage(duration time.Duration) {
	start := r.recorder.GetElapsed()
	time.Sleep(duration)
	r.outages = append(r.outages, period{start: start, end: r.recorder.GetElapsed()})
}

func failThreeDomains(r *promiseRun) {
	r.failProcesses(r.chooseDomains(3)...)
	r.holdOutage(6 * time.Second)
}

func cutPowerOfAll(r *promiseRun) { r.cutPower(r.frontEnds...) }

func cutPowerOfCore(r *promiseRun) {
	r.cutPower(r.Nodes...)
	r.holdOutage(3 * time.Second)
}

func cutPowerOfCell(r *promiseRun) {
	r.cutPower(r.chooseCell()...)
	r.sleepUpTo(3 * time.Second)
}

func cutPowerDuringRecovery(r *promiseRun) {
	for range 4 {
		r.cutPower(r.Nodes...)
		r.startProcesses(r.Nodes...)
		r.sleepUpTo(1500 * time.Millisecond)
	}
}

// cutPowerOfLastQuorum leaves the last updates on the disks of three domains only.
func cutPowerOfLastQuorum(r *promiseRun) {
	r.cutPower(r.chooseServers(2)...)
	time.Sleep(4 * time.Second)
	r.cutPower(r.Nodes...)
}

// interruptCommand runs a command, and calls interrupt at its end or within limit, whichever is first. It restores the processes for the command.
func (r *promiseRun) interruptCommand(limit time.Duration, interrupt func(), arguments ...string) {
	var result harness.Result
	done := make(chan struct{})
	go func() { result = r.Execute(arguments...); close(done) }()
	select {
	case <-done:
	case <-time.After(time.Duration(r.random.Int64N(int64(limit)))):
	}
	interrupt()
	r.startProcesses(r.frontEnds...)
	<-done
	r.logEvent(fmt.Sprintf("%v has the exit code %d", arguments[:2], result.ExitCode))
}

// cutPowerDuringImport replaces staticZone by the same records, so each of them must remain whatever the outcome is.
func cutPowerDuringImport(r *promiseRun) {
	path := harness.WriteFile(r.t, "static.zone", formatStaticZone())
	for range 3 {
		r.interruptCommand(2*time.Second, func() { r.cutPower(r.Nodes...) }, "zone", "import", "--replace", "--force", path)
		r.recoverCluster()
	}
	harness.WaitUntil(r.t, "the imported zone is exported", func() error {
		records, err := r.exportZone(staticZone)
		if expected := staticNameCount + 2; err == nil && len(records) != expected {
			r.report.addViolation(commandPromise, fmt.Errorf("the export of %s has %d records, expected %d", staticZone, len(records), expected))
		}
		return err
	})
}

func cutPowerDuringDrain(r *promiseRun) {
	servers := r.listServers()
	for _, drained := range []*harness.Process{r.Nodes[r.random.IntN(len(r.Nodes))], servers[r.random.IntN(len(servers))]} {
		command := []string{"node", "drain", fmt.Sprint(drained.ID)}
		r.recordFault("drain", drained)
		r.interruptCommand(2*time.Second, func() { r.cutPower(r.Nodes...) }, append(command, "--timeout", "10s")...)
		r.runUntilSuccess(append(command, "--cancel")...)
		r.sleepUpTo(time.Second)
		r.cutPower(r.Nodes...)
		r.recoverCluster()
	}
}

func rebuildZoneDuringFaults(r *promiseRun) {
	for range 2 {
		r.recordFault("zone rebuild")
		r.interruptCommand(6*time.Second, func() { r.failProcesses(r.chooseServers(2 + 3*r.random.IntN(2))...) }, "zone", "rebuild", loadZone, "--timeout", "20s")
	}
}

// loseTwoDisks leaves the last updates on one disk.
func loseTwoDisks(r *promiseRun) {
	order := r.random.Perm(domainCount)
	r.killOnly(r.Domains(order[:2]...)...)
	r.waitForUpdates()
	lost := r.Domains(order[2:4]...)
	r.cutPower(lost...)
	r.recordFault("lost disk", lost...)
	for _, node := range lost {
		node.EmptyDataDir()
	}
}

func replaceCellDuringFaults(r *promiseRun) {
	index, failed := r.random.IntN(len(r.Cells)), r.chooseDomains(1)
	r.setAllowedClocks()
	r.failProcesses(failed...)
	r.replaceCell(index)
	r.sleepUpTo(2 * time.Second)
	r.failProcesses(append(r.chooseDomains(1), r.Cells[index][r.random.IntN(domainCount)])...)
	r.sleepUpTo(3 * time.Second)
}

// failHalfOfEachDomain requires an answer for every name afterwards. Without moves, a group of the core would lose its quorum.
func failHalfOfEachDomain(r *promiseRun) {
	for _, domain := range r.random.Perm(domainCount) {
		index := r.random.IntN(2)
		victim := r.Domains(domain)[index]
		r.failProcesses(victim, harness.SelectDomains(r.Cells[0], domain)[index])
		for start := time.Now(); time.Since(start) < evacuationTimeout; time.Sleep(500 * time.Millisecond) {
			status, err := r.TryReadStatus()
			if err == nil && status.PendingMoveCount == 0 && len(status.UnhealthyShards) == 0 &&
				slices.ContainsFunc(status.Servers, func(server clusterstatus.ServerStatus) bool { return server.ID == victim.ID && server.ShardCount == 0 }) {
				break
			}
		}
	}
	ctx, cancel := context.WithTimeout(r.t.Context(), evacuationTimeout)
	defer cancel()
	live := slices.DeleteFunc(r.listLive(), func(process *harness.Process) bool { return slices.Contains(r.ListCellServers(), process) })
	startCount := len(r.recorder.ListOperations())
	for _, frontEnds := range [][]*harness.Process{live, r.listLive()} {
		r.report.addViolation(spreadingPromise, r.recorder.ReadAll(ctx, listAddresses(frontEnds)))
	}
	r.report.OperationCounts[spreadingPromise] += len(r.recorder.ListOperations()) - startCount
}

// measureAttack records the period of an attack on two failure domains of every site. It begins before the attack does.
func (r *promiseRun) measureAttack(attack func(targets []*harness.Process) (excluded []*harness.Process)) {
	start := r.probes.GetElapsed()
	excluded := attack(r.chooseServers(2))
	time.Sleep(attackDuration)
	r.attacks = append(r.attacks, period{start, r.probes.GetElapsed(), listAddresses(excluded)})
}

func measureKill(r *promiseRun) {
	r.measureAttack(func(targets []*harness.Process) []*harness.Process { r.killOnly(targets...); return targets })
}

func measurePause(r *promiseRun) {
	r.measureAttack(func(targets []*harness.Process) []*harness.Process { r.pauseOnly(targets...); return targets })
}

func measureCutOff(r *promiseRun) {
	r.measureAttack(func(targets []*harness.Process) []*harness.Process {
		r.partition(targets, r.listOthers(targets))
		return targets
	})
}

func measureFlood(r *promiseRun) {
	var stop func()
	r.measureAttack(func(targets []*harness.Process) []*harness.Process {
		r.recordFault(fmt.Sprintf("flood of %d queries a second", floodRate), targets...)
		stop = r.sendQueries(targets, floodRate, r.recorder.ChooseAbsentName)
		return nil
	})
	stop()
}
