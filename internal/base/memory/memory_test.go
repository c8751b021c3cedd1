package memory

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const machineBytes = 1 << 30

// measureFiles returns the available memory of a process in cgroupLine, with files below one mount of the cgroup mountRoot.
func measureFiles(t *testing.T, cgroupLine, mountRoot, fileSystem string, files map[string]string) int64 {
	directory := t.TempDir()
	files["../meminfo"] = fmt.Sprintf("MemAvailable: %d kB\n", machineBytes>>10)
	files["../7/cgroup"] = cgroupLine + "\n"
	files["../7/mountinfo"] = fmt.Sprintf("30 20 0:25 %s %s/cgroup rw - %s\n", mountRoot, directory, fileSystem)
	for name, text := range files {
		path := filepath.Join(directory, "cgroup", name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	require.NoError(t, os.Symlink("7", filepath.Join(directory, "self")))
	return measureAvailable(directory)
}

func TestOtherProcessesUseUpALimitOfVersion2(t *testing.T) {
	const fileSystem = "cgroup2 cgroup2 rw"
	files := map[string]string{
		"slice/memory.max": "1000\n", "slice/memory.current": "990\n",
		"slice/memory.stat":        "anon 800\nshmem 60\nfile 180\nactive_file 100\ninactive_file 20\nslab_reclaimable 3\n",
		"slice/limited/memory.max": "500\n", "slice/limited/memory.current": "100\n",
		"slice/full/memory.max": "500\n", "slice/full/memory.current": "495\n",
		"unlimited/memory.max": "max\n", "unlimited/memory.current": "100\n",
	}
	for path, expected := range map[string]int64{"/slice": 133, "/slice/limited": 133, "/slice/full": 5, "/unlimited": machineBytes, "/": machineBytes} {
		require.Equal(t, expected, measureFiles(t, "0::"+path, "/", fileSystem, files), path)
	}
	require.EqualValues(t, 133, measureFiles(t, "0::/container/slice", "/container", fileSystem, files), "a mount of a subtree")
	require.EqualValues(t, machineBytes, measureFiles(t, "0::/slice", "/container", fileSystem, files), "a mount of another subtree")
}

func TestThrottlingLimitOfVersion2Counts(t *testing.T) {
	files := map[string]string{
		"slice/memory.max": "max\n", "slice/memory.high": "1000\n", "slice/memory.current": "900\n",
		"slice/throttled/memory.max": "500\n", "slice/throttled/memory.high": "400\n", "slice/throttled/memory.current": "390\n",
		"slice/limited/memory.max": "500\n", "slice/limited/memory.high": "600\n", "slice/limited/memory.current": "480\n",
	}
	for path, expected := range map[string]int64{"/slice": 100, "/slice/service": 100, "/slice/throttled": 10, "/slice/limited": 20} {
		require.Equal(t, expected, measureFiles(t, "0::"+path, "/", "cgroup2 cgroup2 rw", files), path)
	}
}

func TestOtherProcessesUseUpALimitOfVersion1(t *testing.T) {
	files := map[string]string{
		"memory.stat":               "hierarchical_memory_limit 9223372036854771712\ntotal_rss 5000\n",
		"slice/memory.stat":         "hierarchical_memory_limit 1000\ntotal_cache 190\ntotal_rss 800\ntotal_shmem 60\n",
		"slice/service/memory.stat": "hierarchical_memory_limit 1000\ntotal_rss 100\n",
	}
	for path, expected := range map[string]int64{"/slice/service": 140, "/": machineBytes} {
		require.Equal(t, expected, measureFiles(t, "4:memory:"+path, "/", "cgroup cgroup rw,memory", files), path)
	}
}

func TestThisMachineHasAMeasurement(t *testing.T) {
	require.Positive(t, MeasureAvailable())
	require.Less(t, MeasureAvailable(), int64(minUnlimitedBytes))
}
