package xdp

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A veth device allocates a queue for each processor, and turns on one.
func TestOnlyActiveQueuesShareTheFrames(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test, and so does its namespace.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name = "server0"
	require.NoError(t, netlink.LinkAdd(&netlink.Veth{LinkAttrs: attributes, PeerName: "client0"}))
	sockets, err := Listen(attributes.Name)
	require.NoError(t, err)
	require.Len(t, sockets, 1)
	require.Equal(t, receiveFrameCount, len(sockets[0].receive.entries))
	require.NoError(t, sockets[0].Close())
}
