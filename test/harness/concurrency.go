package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/stripedns/stripedns/internal/ops/devcluster"
	"github.com/stripedns/stripedns/test/harness/binaries"
)

// `go test` runs as many packages as there are cores, and as many tests in each. Here one test is 6 to 30 processes and
// their load, so the demand would grow with the square of the core count: on 32 cores, over 500 threads were runnable.
// The cluster's timeouts follow the real clock, so each package that starts clusters gets a share of the cores instead.
const (
	coresPerPackage = 8
	// minPackageCount keeps the packages of a small machine running beside each other.
	minPackageCount = 2
)

// waitForCores returns once this package holds the shares of coreCount cores. Closing the files admits other packages.
// Only one package may ask for several shares, because it keeps those that it has while it waits.
func waitForCores(coreCount int) (shares []*os.File, err error) {
	if os.Getenv(binaries.OwnCoresVariable) != "" {
		return nil, nil // The scheduler or a parent test has reserved the cores.
	}
	directory := filepath.Join(os.TempDir(), fmt.Sprintf("stripedns-test-cores-%d", os.Getppid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for ; ; time.Sleep(10 * pollInterval) {
		for index := range max(runtime.NumCPU()/coresPerPackage, minPackageCount) {
			if lock, err := devcluster.LockFile(filepath.Join(directory, fmt.Sprint(index))); err == nil {
				shares = append(shares, lock)
			}
			if len(shares) >= max(coreCount/coresPerPackage, 1) {
				return shares, nil
			}
		}
	}
}
