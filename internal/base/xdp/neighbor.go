package xdp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// routeCheckInterval is how often the route back to one client of a neighbor is checked, and routeLifetime how long a success lasts.
	routeCheckInterval = time.Second
	routeLifetime      = 4 * routeCheckInterval
	// maxNeighborCount bounds the memory that forged link addresses can take.
	maxNeighborCount = 1024
)

// Neighbor is a router or client on the link of a Socket.
//
// A response goes back to the neighbor that delivered its request, but only while the kernel would route some of that neighbor's clients
// through it. That excludes a load balancer that expects direct return, and a link that is only for incoming traffic.
type Neighbor struct {
	socket *Socket
	key    pathKey
	// checkAt is the next time at which a datagram starts a check, in Socket.now's units.
	checkAt time.Duration
	route   atomic.Pointer[route]
}

// route holds what the kernel would put before the IP header.
type route struct {
	linkHeader []byte
	mtu        int
	expiresAt  time.Duration
}

// pathKey identifies a Neighbor. The local address separates the VLANs of one router if the network card has removed their tags.
type pathKey struct {
	sender neighborKey
	local  netip.Addr
}

func (s *Socket) findNeighbor(sender neighborKey, datagram *Datagram) *Neighbor {
	neighbor, key := s.lastNeighbor, pathKey{sender, datagram.Local.Addr()}
	if neighbor == nil || neighbor.key != key {
		if neighbor = s.neighbors[key]; neighbor == nil {
			if len(s.neighbors) == maxNeighborCount {
				clear(s.neighbors)
			}
			neighbor = &Neighbor{socket: s, key: key}
			s.neighbors[key] = neighbor
		}
		s.lastNeighbor = neighbor
	}
	if s.now >= neighbor.checkAt && s.isCheckingRoute.CompareAndSwap(false, true) {
		neighbor.checkAt = s.now + routeCheckInterval
		go neighbor.checkRoute(datagram.Local.Addr(), datagram.Remote.Addr(), s.now+routeLifetime)
	}
	return neighbor
}

// checkRoute leaves the neighbor without a route after any error. The kernel then sends the responses, and so resolves the link address.
func (n *Neighbor) checkRoute(local, remote netip.Addr, expiresAt time.Duration) {
	defer n.socket.isCheckingRoute.Store(false)
	routes, err := netlink.RouteGetWithOptions(remote.AsSlice(), &netlink.RouteGetOptions{SrcAddr: local.AsSlice()})
	if err != nil || len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST || routes[0].Encap != nil {
		return
	}
	nextHop := net.IP(remote.AsSlice())
	if via, hasVia := routes[0].Via.(*netlink.Via); hasVia {
		nextHop = via.Addr
	} else if routes[0].Gw != nil {
		nextHop = routes[0].Gw
	}
	link, err := netlink.LinkByIndex(routes[0].LinkIndex)
	if err != nil {
		return
	}
	address := net.HardwareAddr(binary.BigEndian.AppendUint64(nil, uint64(n.key.sender))[:macSize])
	entries, _ := netlink.NeighList(routes[0].LinkIndex, netlink.FAMILY_ALL)
	isNextHop := slices.ContainsFunc(entries, func(entry netlink.Neigh) bool {
		return entry.IP.Equal(nextHop) && slices.Equal(entry.HardwareAddr, address)
	})
	if header := buildLinkHeader(n.socket.interfaceIndex, link, address); isNextHop && header != nil {
		n.route.Store(&route{linkHeader: header, mtu: link.Attrs().MTU, expiresAt: expiresAt})
	}
}

// buildLinkHeader returns nil unless link is the socket's interface or a VLAN on it. The VLAN comes from the route
// and not from the request, because a network card may remove the tag before the program runs.
func buildLinkHeader(interfaceIndex int, link netlink.Link, destination net.HardwareAddr) []byte {
	header := slices.Concat(destination, link.Attrs().HardwareAddr)
	if vlan, isVLAN := link.(*netlink.Vlan); isVLAN && vlan.ParentIndex == interfaceIndex {
		return binary.BigEndian.AppendUint32(header, uint32(vlan.VlanProtocol)<<16|uint32(vlan.VlanId))
	}
	if link.Attrs().Index != interfaceIndex {
		return nil
	}
	return header
}

// Send queues a datagram for the next Socket.Flush. It returns false if the caller must send it through the kernel instead.
// Like the methods of the Socket, it is not safe for concurrent use.
func (n *Neighbor) Send(data []byte, local, remote netip.AddrPort) bool {
	route := n.route.Load()
	if route == nil || route.expiresAt < n.socket.now || ipv6Size+udpSize+len(data) > min(route.mtu, frameSize-len(route.linkHeader)-etherTypeSize) {
		return false
	}
	return n.socket.send(route.linkHeader, data, local, remote)
}
