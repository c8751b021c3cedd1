package attack

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/bench/flood"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// attacker applies one kind of attack to one set of targets at a time.
type attacker interface {
	apply(ctx context.Context, targets []kv.ServerID) error
	// release undoes apply, even one that failed, and returns when the targets are not attacked.
	release(ctx context.Context, targets []kv.ServerID) error
}

// forEachTarget calls action for all targets at once.
func forEachTarget(targets []kv.ServerID, action func(kv.ServerID) error) error {
	var group errgroup.Group
	for _, id := range targets {
		group.Go(func() error { return action(id) })
	}
	return group.Wait()
}

type noAttack struct{}

func (noAttack) apply(context.Context, []kv.ServerID) error   { return nil }
func (noAttack) release(context.Context, []kv.ServerID) error { return nil }

type pauseAttack struct{ fleet *fleet }

func (a pauseAttack) signal(targets []kv.ServerID, signal syscall.Signal) error {
	return forEachTarget(targets, func(id kv.ServerID) error {
		pid, err := a.fleet.getPID(id)
		if err != nil {
			return err
		}
		return syscall.Kill(pid, signal)
	})
}

func (a pauseAttack) apply(_ context.Context, targets []kv.ServerID) error {
	return a.signal(targets, syscall.SIGSTOP)
}

func (a pauseAttack) release(_ context.Context, targets []kv.ServerID) error {
	return a.signal(targets, syscall.SIGCONT)
}

type killAttack struct{ fleet *fleet }

func (a killAttack) apply(_ context.Context, targets []kv.ServerID) error {
	return forEachTarget(targets, func(id kv.ServerID) error {
		a.fleet.cluster.Kill(config.RoleServer, id)
		return nil
	})
}

// release waits for the cluster's health: a killed server is attacked until it serves again.
func (a killAttack) release(ctx context.Context, targets []kv.ServerID) error {
	if err := forEachTarget(targets, func(id kv.ServerID) error {
		_, err := a.fleet.cluster.Restart(config.RoleServer, id)
		return err
	}); err != nil {
		return err
	}
	return bench.WaitUntilHealthy(ctx, a.fleet.session)
}

type emptyAttack struct {
	fleet *fleet
	// longestRecovery is the longest time from the restart until the cluster was healthy.
	longestRecovery time.Duration
}

// apply returns once the cluster is healthy again.
func (a *emptyAttack) apply(ctx context.Context, targets []kv.ServerID) error {
	killer := killAttack{a.fleet}
	err := killer.apply(ctx, targets)
	for _, id := range targets {
		// A cell's server has no data directory, and RemoveAll ignores an empty path.
		err = errors.Join(err, os.RemoveAll(a.fleet.getServer(id).DataDir))
	}
	start := time.Now()
	err = errors.Join(err, killer.release(ctx, targets))
	a.longestRecovery = max(a.longestRecovery, time.Since(start))
	return err
}

func (*emptyAttack) release(context.Context, []kv.ServerID) error { return nil }

// floodAttack runs `stripedns bench flood` as a child, which keeps it off the load's cores.
type floodAttack struct {
	fleet        *fleet
	kind         flood.Kind
	rate         float64
	ramp         time.Duration
	networkCount int
	// floods has one element for each port, summed over all rounds.
	floods []report.Flood

	command *exec.Cmd
	output  bytes.Buffer
}

func (a *floodAttack) apply(_ context.Context, targets []kv.ServerID) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	a.command = exec.Command(executable, "bench", "flood", "--json", "--cluster", a.fleet.cluster.Path, "--zone", a.fleet.zonePath,
		"--node", joinNumbers(targets), "--kind", string(a.kind), "--rate", strconv.FormatFloat(a.rate, 'f', -1, 64),
		"--ramp", a.ramp.String(), "--networks", fmt.Sprint(a.networkCount), "--duration", flood.MaxDuration.String())
	pinCommand(a.command, a.fleet.cores.flood)
	a.output.Reset()
	a.command.Stdout, a.command.Stderr = &a.output, os.Stderr
	return a.command.Start()
}

func (a *floodAttack) release(context.Context, []kv.ServerID) error {
	if a.command == nil || a.command.Process == nil {
		return nil
	}
	_ = a.command.Process.Signal(syscall.SIGTERM) // Wait reports a flood that has failed.
	if err := a.command.Wait(); err != nil {
		return fmt.Errorf("flood process: %w", err)
	}
	var floods []report.Flood
	if err := json.Unmarshal(a.output.Bytes(), &floods); err != nil {
		return fmt.Errorf("output of the flood process: %w", err)
	}
	for _, added := range floods {
		i := slices.IndexFunc(a.floods, func(known report.Flood) bool { return known.Address == added.Address })
		if i < 0 {
			a.floods = append(a.floods, added)
			continue
		}
		a.floods[i].Seconds += added.Seconds
		a.floods[i].SentCount += added.SentCount
		a.floods[i].DropCount += added.DropCount
		a.floods[i].ResponseCount += added.ResponseCount
	}
	return nil
}
