package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/stripedns/stripedns/internal/base/tcp"
)

// portReleaseTimeout lets the processes of a run that was just killed release their ports.
const portReleaseTimeout = 2 * time.Second

// ErrLocked means that another process holds a file lock.
var ErrLocked = errors.New("locked by another process")

// LockFile creates the file at path and locks it until it is closed or this process ends.
func LockFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// CheckAddressFree returns an error if address cannot be bound for TCP or for UDP.
func CheckAddressFree(address netip.AddrPort) error {
	// A child that is forked during the check would hold the sockets until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := tcp.Listen("tcp", address)
	if err != nil {
		return err
	}
	defer listener.Close()
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return err
	}
	return socket.Close()
}

// waitUntilFree returns an error if one of the addresses stays in use.
func waitUntilFree(ctx context.Context, addresses []netip.AddrPort) error {
	deadline := time.Now().Add(portReleaseTimeout)
	for _, address := range addresses {
		for err := CheckAddressFree(address); err != nil; err = CheckAddressFree(address) {
			if time.Now().After(deadline) || ctx.Err() != nil {
				return cmp.Or(ctx.Err(), err)
			}
			time.Sleep(pollInterval)
		}
	}
	return nil
}
