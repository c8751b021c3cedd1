package harness

import (
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness/binaries"
)

// namespaceVariable tells a test that it runs in the network namespace of RunInNamespace.
const namespaceVariable = "STRIPEDNS_TEST_NAMESPACE"

// RunInNamespace runs the calling test again in a new network namespace, and there calls body.
func RunInNamespace(t *testing.T, isParallel bool, body func()) {
	if os.Geteuid() != 0 {
		testutil.SkipOutsideCI(t, "a network namespace needs root")
	}
	RequireProgram(t, "ip")
	if os.Getenv(namespaceVariable) != "" {
		interfaces, err := net.Interfaces()
		if err != nil || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
			t.Fatalf("%s is set, but the network namespace is not new (error: %v)", namespaceVariable, err)
		}
		RunProgram(t, "", "ip", "link", "set", "lo", "up", "mtu", "1500")
		body()
		return
	}
	if isParallel {
		t.Parallel()
	}
	command := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), namespaceVariable+"=1", binaries.OwnCoresVariable+"=1", binaries.PathVariable+"="+Binary(t))
	// Linux divides CPU time among sessions first. In that of `go test`, the clients and the emulated network would starve beside the servers.
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Setsid: true, Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	if t.Logf("%s", output); err != nil {
		t.Fatal(err)
	}
}

// RunProgram returns the output of a program, and fails the test if the program fails.
func RunProgram(t testing.TB, stdin, name string, arguments ...string) string {
	t.Helper()
	command := exec.Command(RequireProgram(t, name), arguments...)
	command.Stdin = strings.NewReader(stdin)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s %v: %v: %s", name, arguments, err, output)
	}
	return string(output)
}
