package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// cpuPeriodMicroseconds is the kernel's default for cpu.cfs_period_us.
	cpuPeriodMicroseconds = 100_000
	// diskImageSize is the size of each server's sparse file system image.
	diskImageSize = "16G"
)

// cgroupAttack moves each target into a new control group (version 1) below this process's own.
type cgroupAttack struct {
	fleet *fleet
	// parent is the directory of this process's group.
	parent string
	// limitFile receives the result of formatLimit.
	limitFile   string
	formatLimit func(id kv.ServerID) (string, error)
}

func newCPUAttack(f *fleet, percent int) (*cgroupAttack, error) {
	parent, err := findOwnCgroup("cpu")
	return &cgroupAttack{f, parent, "cpu.cfs_quota_us", func(kv.ServerID) (string, error) {
		return strconv.Itoa(cpuPeriodMicroseconds * percent / 100), nil
	}}, err
}

// newDiskAttack needs the file systems of mountOwnDisk.
func newDiskAttack(f *fleet, iops int) (*cgroupAttack, error) {
	parent, err := findOwnCgroup("blkio")
	return &cgroupAttack{f, parent, "blkio.throttle.write_iops_device", func(id kv.ServerID) (string, error) {
		var stat unix.Stat_t
		err := unix.Stat(f.getServer(id).DataDir, &stat)
		return fmt.Sprintf("%d:%d %d", unix.Major(stat.Dev), unix.Minor(stat.Dev), iops), err
	}}, err
}

// mountOwnDisk covers directory with a new file system that has the same content. On a shared one,
// journal commits would wait for the throttled writes and stall every other process too.
func mountOwnDisk(directory string) error {
	image := directory + ".img"
	if err := runProgram("", "mkfs.ext4", "-q", "-d", directory, "-J", "size=16", "-N", "4096",
		"-E", "lazy_itable_init,lazy_journal_init", image, diskImageSize); err != nil {
		return err
	}
	return runProgram("", "mount", "-o", "loop", image, directory)
}

func findOwnCgroup(controller string) (string, error) {
	self, err := procfs.Self()
	if err != nil {
		return "", err
	}
	groups, err := self.Cgroups()
	if err != nil {
		return "", err
	}
	for _, group := range groups {
		if slices.Contains(group.Controllers, controller) {
			return filepath.Join("/sys/fs/cgroup", controller, group.Path), nil
		}
	}
	return "", fmt.Errorf("this attack needs the %s controller of cgroup version 1, which is not mounted", controller)
}

func (a *cgroupAttack) getDirectory(id kv.ServerID) string {
	return filepath.Join(a.parent, fmt.Sprintf("%s-%d", filepath.Base(os.Getenv(directoryVariable)), id))
}

func (a *cgroupAttack) moveServer(id kv.ServerID, directory string) error {
	pid, err := a.fleet.getPID(id)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, "cgroup.procs"), []byte(strconv.Itoa(pid)), 0)
}

func (a *cgroupAttack) apply(_ context.Context, targets []kv.ServerID) error {
	return forEachTarget(targets, func(id kv.ServerID) error {
		limit, err := a.formatLimit(id)
		if err != nil {
			return err
		}
		directory := a.getDirectory(id)
		if err := os.Mkdir(directory, 0o755); err != nil {
			return err
		}
		return errors.Join(os.WriteFile(filepath.Join(directory, a.limitFile), []byte(limit), 0), a.moveServer(id, directory))
	})
}

func (a *cgroupAttack) release(_ context.Context, targets []kv.ServerID) error {
	return forEachTarget(targets, func(id kv.ServerID) error {
		return errors.Join(a.moveServer(id, a.parent), os.Remove(a.getDirectory(id)))
	})
}
