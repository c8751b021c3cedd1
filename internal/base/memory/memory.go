// Package memory measures by how much this process can grow before the kernel ends or throttles a process.
package memory

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// minUnlimitedBytes is below the value by which cgroup version 1 shows the absence of a limit.
const minUnlimitedBytes = 1 << 62

// MeasureAvailable returns the bytes that are left on the machine and in every cgroup that contains this process. The memory of
// other processes counts, and the page cache does not. A limit that cannot be read is ignored.
func MeasureAvailable() int64 { return measureAvailable(procfs.DefaultMountPoint) }

func measureAvailable(procDirectory string) int64 {
	available := int64(math.MaxInt64)
	proc, err := procfs.NewFS(procDirectory)
	if err != nil {
		return available
	}
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		available = int64(*memory.MemAvailableBytes)
	}
	self, err := proc.Self()
	if err != nil {
		return available
	}
	cgroups, _ := self.Cgroups()
	mounts, _ := self.MountInfo()
	for _, cgroup := range cgroups {
		for _, mount := range mounts {
			_, hasController := mount.SuperOptions["memory"]
			switch {
			case mount.FSType == "cgroup2" && cgroup.HierarchyID == 0:
				available = min(available, measureVersion2(listAncestors(mount, cgroup.Path)))
			case mount.FSType == "cgroup" && hasController && slices.Contains(cgroup.Controllers, "memory"):
				available = min(available, measureVersion1(listAncestors(mount, cgroup.Path)))
			}
		}
	}
	return available
}

// listAncestors returns the directory of a cgroup and those of its ancestors, as far as mount shows them.
func listAncestors(mount *procfs.MountInfo, cgroupPath string) (directories []string) {
	path, err := filepath.Rel(mount.Root, cgroupPath)
	if err != nil || !filepath.IsLocal(path) {
		return nil
	}
	for ; path != "."; path = filepath.Dir(path) {
		directories = append(directories, filepath.Join(mount.MountPoint, path))
	}
	return append(directories, mount.MountPoint)
}

// measureVersion2 follows Documentation/admin-guide/cgroup-v2.rst of Linux. The file lists hold neither shared memory nor tmpfs.
func measureVersion2(directories []string) int64 {
	available := int64(math.MaxInt64)
	for _, directory := range directories {
		// Above memory.high the kernel ends no process, but throttles each allocation for up to seconds.
		for _, name := range []string{"memory.max", "memory.high"} {
			if limit, hasLimit := readNumber(directory, name); hasLimit {
				usage, _ := readNumber(directory, "memory.current")
				counters := readCounters(directory)
				available = min(available, limit-usage+counters["active_file"]+counters["inactive_file"]+counters["slab_reclaimable"])
			}
		}
	}
	return available
}

// measureVersion1 follows Documentation/admin-guide/cgroup-v1/memory.rst, whose limit includes those of the ancestors.
func measureVersion1(directories []string) int64 {
	available := int64(math.MaxInt64)
	for _, directory := range directories {
		counters := readCounters(directory)
		limit, hasLimit := counters["hierarchical_memory_limit"]
		if !hasLimit || limit >= minUnlimitedBytes {
			break
		}
		available = min(available, limit-counters["total_rss"]-counters["total_shmem"])
	}
	return available
}

func readNumber(directory, name string) (number int64, isValid bool) {
	text, _ := os.ReadFile(filepath.Join(directory, name)) // An error leaves no number.
	number, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return number, err == nil
}

func readCounters(directory string) map[string]int64 {
	text, _ := os.ReadFile(filepath.Join(directory, "memory.stat")) // An error leaves no counter.
	counters := map[string]int64{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if number, err := strconv.ParseInt(value, 10, 64); err == nil {
			counters[name] = number
		}
	}
	return counters
}
