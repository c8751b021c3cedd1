// Package harness runs clusters of real stripedns processes for tests.
//
// A test package calls Main from its TestMain, and Start from each test:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
//	func TestKill(t *testing.T) {
//		cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
//		cluster.Nodes[0].Kill()
//		response := cluster.Nodes[1].Query("www.example.", dns.TypeA)
//	}
//
// Methods that return no error fail the test, so only the test's own goroutine may call them.
package harness

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness/binaries"
)

// buildDirectory holds the binary. Main creates and removes it.
var buildDirectory string

// Main runs the tests of a package and removes the binary afterwards.
func Main(m *testing.M) { MainWithCores(m, min(coresPerPackage, runtime.NumCPU()), 1) }

// MainWithCores is Main for a package that takes coreCount cores, of which each parallel test keeps coresPerTest busy.
func MainWithCores(m *testing.M, coreCount, coresPerTest int) {
	shares, err := waitForCores(coreCount)
	if err != nil {
		panic(err)
	}
	// m.Run parses the command line, so a -parallel flag replaces this value.
	if err := flag.Set("test.parallel", strconv.Itoa(max(coreCount/coresPerTest, 1))); err != nil {
		panic(err)
	}
	if buildDirectory, err = os.MkdirTemp("", "stripedns-test-"); err != nil {
		panic(err)
	}
	exitCode := m.Run()
	_ = os.RemoveAll(buildDirectory)
	for _, share := range shares {
		_ = share.Close()
	}
	os.Exit(exitCode)
}

var findModuleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(output))), err
})

// ModuleRoot returns the directory that holds go.mod.
func ModuleRoot(t testing.TB) string {
	t.Helper()
	root, err := findModuleRoot()
	if err != nil {
		t.Fatalf("find go.mod: %v", err)
	}
	return root
}

var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaries.PathVariable); path != "" {
		return filepath.Abs(path)
	}
	root, err := findModuleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(buildDirectory, "stripedns")
	syncDelay, err := time.ParseDuration(cmp.Or(os.Getenv(binaries.SyncDelayVariable), "0"))
	if err != nil {
		return "", fmt.Errorf("%s: %w", binaries.SyncDelayVariable, err)
	}
	command, err := binaries.PrepareBuild(root, path, syncDelay)
	if err != nil {
		return "", err
	}
	return path, cmp.Or(runBuild(root, command), registerSources(root))
})

func runBuild(moduleRoot string, command []string) error {
	build := exec.Command(command[0], command[1:]...)
	build.Dir = moduleRoot
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("%w\n%s", err, output)
	}
	return nil
}

// registerSources lists the source directories, which makes `go test` discard cached results when
// a source file of the binary changes.
func registerSources(root string) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		return nil
	})
}

// Binary returns the path of the stripedns binary, which is built on first use.
func Binary(t testing.TB) string {
	t.Helper()
	if buildDirectory == "" {
		t.Fatal("TestMain must call harness.Main")
	}
	path, err := buildBinary()
	if err != nil {
		t.Fatalf("build stripedns: %v", err)
	}
	return path
}

// RequireProgram returns the path of an external program. If it is not installed, the test is
// skipped, or fails when the environment has CI=true.
func RequireProgram(t testing.TB, name string) string {
	t.Helper()
	for _, candidate := range []string{name, filepath.Join("/usr/sbin", name)} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	testutil.SkipOutsideCI(t, name+" is not installed")
	return ""
}
