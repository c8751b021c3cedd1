package attack

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// directoryVariable passes the working directory to the process in the namespaces.
const directoryVariable = "STRIPEDNS_ATTACK_DIRECTORY"

// IsIsolated reports whether this process was started by Isolate.
func IsIsolated() bool { return os.Getpid() == 1 && os.Getenv(directoryVariable) != "" }

// Isolate runs this process's command line again in new namespaces, with a temporary directory.
// When that process ends, the kernel ends its children and removes its rules and mounts.
func Isolate(ctx context.Context) error {
	if os.Geteuid() != 0 {
		return errors.New("attacks need root, to create namespaces, packet rules and control groups")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "stripedns-attack-")
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Env = append(os.Environ(), directoryVariable+"="+directory)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWNET | unix.CLONE_NEWNS | unix.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL,
		// A terminal's SIGINT then reaches only this process, and the child gets one signal, not two.
		Setpgid: true,
	}
	// Pdeathsig fires when the starting thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err = command.Run(); err != nil {
		err = fmt.Errorf("isolated run: %w", err)
	}
	return errors.Join(err, os.RemoveAll(directory))
}

// prepareNamespaces refuses to change anything unless the namespaces are new.
func prepareNamespaces(mtu int) error {
	interfaces, err := net.Interfaces()
	if err != nil {
		return err
	}
	if !IsIsolated() || slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&net.FlagUp != 0 }) {
		return errors.New("this process is not in the namespaces of Isolate")
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return fmt.Errorf("make mounts private: %w", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /proc: %w", err)
	}
	return runProgram("", "ip", "link", "set", "lo", "up", "mtu", strconv.Itoa(mtu))
}

// runProgram runs a program with input as its standard input. An error includes its output.
func runProgram(input, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output)
	}
	return nil
}

// joinNumbers returns a comma-separated list.
func joinNumbers[T ~int | ~uint32](numbers []T) string {
	texts := make([]string, len(numbers))
	for i, number := range numbers {
		texts[i] = strconv.Itoa(int(number))
	}
	return strings.Join(texts, ",")
}
