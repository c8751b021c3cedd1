package listener

import (
	"log/slog"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// enterSubnetNamespace moves the test's thread to a network namespace with the address local, in a subnet where no host
// answers ARP or neighbor discovery, and with a static entry for neighbor.
func enterSubnetNamespace(t *testing.T, local string, neighbor netip.Addr) {
	runtime.LockOSThread() // The thread ends with the test, and so does its namespace.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("create a network namespace: %v", err)
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name = "server0"
	require.NoError(t, netlink.LinkAdd(&netlink.Veth{LinkAttrs: attributes, PeerName: "client0"}))
	for _, name := range []string{"lo", "client0", attributes.Name} {
		require.NoError(t, netlink.LinkSetUp(testutil.RequireValue(netlink.LinkByName(name))))
	}
	link, address := testutil.RequireValue(netlink.LinkByName(attributes.Name)), testutil.RequireValue(netlink.ParseAddr(local))
	address.Flags = unix.IFA_F_NODAD
	if err := netlink.AddrAdd(link, address); err != nil {
		t.Skipf("add the address %s: %v", local, err)
	}
	require.NoError(t, netlink.NeighAdd(&netlink.Neigh{
		LinkIndex: link.Attrs().Index, State: netlink.NUD_PERMANENT, IP: neighbor.AsSlice(), HardwareAddr: []byte{2, 0, 0, 0, 0, 1},
	}))
}

func TestUnresolvedNeighborsDoNotFillTheSendBuffer(t *testing.T) {
	for name, subnet := range map[string]struct{ local, routed, nested string }{
		"IPv4": {"192.0.2.1/24", "198.51.100.1", "192.0.2.128/25"}, "IPv6": {"2001:db8::1/64", "2001:db8:1::1", "2001:db8::1:0/112"},
	} {
		t.Run(name, func(t *testing.T) {
			local := netip.MustParsePrefix(subnet.local).Addr()
			neighbor := local.Next()
			enterSubnetNamespace(t, subnet.local, neighbor)
			require.NoError(t, netlink.RouteAdd(&netlink.Route{Dst: testutil.RequireValue(netlink.ParseIPNet(subnet.nested)), Gw: neighbor.AsSlice()}))
			nestedClient := netip.MustParsePrefix(subnet.nested).Addr().Next()
			conn := testutil.RequireValue(udp.Listen(netip.AddrPortFrom(local, 0), udp.Options{SendBufferBytes: udpSendBufferBytes, FreeBind: true}))
			defer conn.Close()
			guard := newNeighborGuard(slog.New(slog.DiscardHandler))
			guard.startTask = func(task func()) { task() } // Only this thread is in the namespace.
			w := &worker{server: &Server{neighborGuard: guard}}
			w.udpListeners = []*udpListener{{worker: w, conn: conn, queue: responseQueue{writer: conn.NewWriter()}}}
			sendResponse := func(destination netip.Addr) {
				w.enqueue(&exchange{udp: w.udpListeners[0], remote: netip.AddrPortFrom(destination, 5300)}, make([]byte, 100))
				w.Flush()
			}
			for range 100 {
				unused := neighbor
				for range 100 {
					unused = unused.Next()
					sendResponse(unused)
				}
			}
			require.Zero(t, conn.GetStats().SendDropCount)
			for range 100 {
				for _, destination := range []netip.Addr{neighbor, local, nestedClient, netip.MustParseAddr(subnet.routed)} {
					require.True(t, guard.admitResponse(destination), "response to %s", destination)
				}
			}

			// The guard's own drops do not prolong it.
			idle := testutil.RequireValue(udp.Listen(netip.AddrPortFrom(local, 0), udp.Options{FreeBind: true}))
			defer idle.Close()
			guard.startedAt = guard.startedAt.Add(-2 * neighborGuardTimeout)
			for guard.admitResponse(neighbor.Next()) {
				require.NotNil(t, guard.table.Load())
			}
			guard.checkSendQueue(idle)
			require.Nil(t, guard.table.Load())
		})
	}
}

func TestNeighborLimitDoesNotWaitForTheListOfRoutes(t *testing.T) {
	neighbor := netip.MustParseAddr("192.0.2.2")
	enterSubnetNamespace(t, "192.0.2.1/24", neighbor)
	require.NoError(t, netlink.RouteAdd(&netlink.Route{Dst: testutil.RequireValue(netlink.ParseIPNet("192.0.2.128/25")), Gw: neighbor.AsSlice()}))
	require.NoError(t, netlink.NeighAdd(&netlink.Neigh{
		LinkIndex: testutil.RequireValue(netlink.LinkByName("server0")).Attrs().Index, State: netlink.NUD_FAILED, IP: neighbor.Next().AsSlice(),
	}))
	guard := newNeighborGuard(slog.New(slog.DiscardHandler))
	var tasks []func()
	guard.startTask = func(task func()) { tasks = append(tasks, task) }
	guard.refreshTable()
	guard.refreshTable()
	require.True(t, guard.table.Load().isInSubnet(neighbor.Next()))
	require.Len(t, tasks, 1, "listings of the routes")

	tasks[0]()
	require.Equal(t, []netip.Prefix{netip.MustParsePrefix("192.0.2.128/25")}, *guard.routed.Load())
	require.Positive(t, guard.nextRouteListAt.Load())
	guard.startedAt = time.Now().Add(time.Hour) // The pause has not ended, however slow this test is.
	guard.refreshTable()
	require.Len(t, tasks, 1, "listings of the routes within the pause")
}
