package listener

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/time/rate"

	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/base/udp"
)

const (
	// sendQueueCheckInterval is the number of responses between two checks of a socket's send queue.
	sendQueueCheckInterval = 64
	// The neighbor table is read once 1/sendQueueDivisor of a send buffer is occupied, at most once per neighborRefreshInterval.
	sendQueueDivisor        = 16
	neighborRefreshInterval = 250 * time.Millisecond
	// unresolvedResponseInterval is the mean time between two responses to unresolved addresses. It lets about 60 of them wait in the kernel.
	unresolvedResponseInterval = 50 * time.Millisecond
	// neighborGuardTimeout ends the limit. A flood that lasts longer fills a send queue again, which renews it.
	neighborGuardTimeout = time.Minute
	// routeListPauseFactor is the pause after a listing of the routes, as a multiple of its duration. A full BGP table takes seconds.
	routeListPauseFactor = 30
)

// neighborGuard limits the responses to on-link addresses that do not answer ARP or neighbor discovery. The kernel holds
// each for 3 s and charges it to the send buffer, so a small flood from such addresses would displace the responses to
// all other clients. The guard is inactive until a send queue grows. It is safe for concurrent use.
type neighborGuard struct {
	logger    *slog.Logger
	startedAt time.Time
	// startTask runs the refresh of table or routed outside the read loop.
	startTask func(task func())
	// table is nil while the guard is inactive.
	table atomic.Pointer[neighborTable]
	// routed holds the routes with a gateway that are more specific than a subnet of a recent table. It is nil before the first listing.
	routed atomic.Pointer[[]netip.Prefix]
	// nextRefreshAt, nextRouteListAt and lastCongestionAt are durations since startedAt.
	nextRefreshAt, nextRouteListAt, lastCongestionAt atomic.Int64
	isRefreshing, isListingRoutes                    atomic.Bool
	budget                                           ratelimit.SharedBucket
	dropCount                                        atomic.Uint64
	errorLog                                         rate.Sometimes
}

// neighborTable is an immutable extract of the kernel's neighbor table.
type neighborTable struct {
	// subnets are the on-link routes in which the resolution of an address is pending or has failed.
	subnets []netip.Prefix
	// resolved holds the neighbors that have a link-layer address, and this machine's addresses.
	resolved map[netip.Addr]bool
}

func newNeighborGuard(logger *slog.Logger) *neighborGuard {
	return &neighborGuard{
		logger: logger, startedAt: time.Now(), startTask: func(task func()) { go task() }, errorLog: rate.Sometimes{Interval: time.Hour},
	}
}

// admitResponse reports whether a response may be sent to destination.
func (g *neighborGuard) admitResponse(destination netip.Addr) bool {
	table := g.table.Load()
	if table == nil {
		return true
	}
	if destination = destination.WithZone(""); !table.isInSubnet(destination) || table.resolved[destination] {
		return true
	}
	if routed := g.routed.Load(); routed != nil && containsAddress(*routed, destination) {
		return true
	}
	now := time.Since(g.startedAt)
	if g.budget.TryTake(unresolvedResponseInterval, time.Second, now) {
		return true
	}
	g.dropCount.Add(1)
	return false
}

// checkSendQueue starts a refresh of the table if the guard is active, or if the send queue of conn has grown.
func (g *neighborGuard) checkSendQueue(conn *udp.Conn) {
	now := time.Since(g.startedAt)
	if int64(now) < g.nextRefreshAt.Load() {
		return
	}
	stats := conn.GetStats()
	isCongested := stats.SendQueuedBytes > stats.SendCapacityBytes/sendQueueDivisor
	if isCongested {
		g.lastCongestionAt.Store(int64(now))
	}
	switch {
	case !isCongested && g.table.Load() == nil:
	case now-time.Duration(g.lastCongestionAt.Load()) > neighborGuardTimeout:
		g.table.Store(nil)
	case g.isRefreshing.CompareAndSwap(false, true):
		g.nextRefreshAt.Store(int64(now + neighborRefreshInterval))
		g.startTask(g.refreshTable)
	}
}

func (g *neighborGuard) refreshTable() {
	defer g.isRefreshing.Store(false)
	table, err := readNeighborTable()
	if err != nil {
		g.errorLog.Do(func() { g.logger.Warn("cannot limit the responses to unresolved neighbors", "error", err) })
		return
	}
	g.table.Store(table)
	if table != nil && int64(time.Since(g.startedAt)) >= g.nextRouteListAt.Load() && g.isListingRoutes.CompareAndSwap(false, true) {
		g.startTask(func() { g.refreshRoutes(table) })
	}
}

// refreshRoutes is a task of its own, because the limit must not wait for it.
func (g *neighborGuard) refreshRoutes(table *neighborTable) {
	defer g.isListingRoutes.Store(false)
	startedAt := time.Now()
	var routed []netip.Prefix
	err := netlink.RouteListFilteredIter(netlink.FAMILY_ALL, &netlink.Route{}, 0, func(route netlink.Route) bool {
		if prefix, isNested := table.findNestedPrefix(&route); isNested {
			routed = append(routed, prefix)
		}
		return true
	})
	g.nextRouteListAt.Store(int64(time.Since(g.startedAt) + routeListPauseFactor*time.Since(startedAt)))
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		g.errorLog.Do(func() {
			g.logger.Warn("cannot exempt routed clients from the limit for unresolved neighbors", "error", err)
		})
		return
	}
	g.routed.Store(&routed)
}

func (t *neighborTable) isInSubnet(address netip.Addr) bool {
	return containsAddress(t.subnets, address)
}

// findNestedPrefix returns the prefix of route, and whether route has a gateway and is more specific than a subnet.
func (t *neighborTable) findNestedPrefix(route *netlink.Route) (prefix netip.Prefix, isNested bool) {
	if route.Dst == nil || !hasGateway(route) {
		return prefix, false
	}
	prefixLength, _ := route.Dst.Mask.Size()
	prefix = netip.PrefixFrom(convertIP(route.Dst.IP), prefixLength)
	return prefix, slices.ContainsFunc(t.subnets, func(subnet netip.Prefix) bool { return subnet.Bits() < prefixLength && subnet.Contains(prefix.Addr()) })
}

func hasGateway(route *netlink.Route) bool {
	return route.Gw != nil || route.Via != nil || len(route.MultiPath) > 0
}

// readNeighborTable returns nil if no neighbor is unresolved.
func readNeighborTable() (*neighborTable, error) {
	neighbors, err := netlink.NeighList(0, netlink.FAMILY_ALL)
	// An interrupted dump may lack entries, which the next refresh adds.
	if err != nil && len(neighbors) == 0 {
		return nil, fmt.Errorf("list the neighbors: %w", err)
	}
	table := &neighborTable{resolved: map[netip.Addr]bool{}}
	for i := range neighbors {
		switch address := convertIP(neighbors[i].IP); {
		case neighbors[i].State&(netlink.NUD_INCOMPLETE|netlink.NUD_FAILED) == 0:
			table.resolved[address] = true
		case address.IsValid() && !table.isInSubnet(address):
			if subnet, isOnLink := findOnLinkSubnet(address); isOnLink {
				table.subnets = append(table.subnets, subnet)
			}
		}
	}
	if len(table.subnets) == 0 {
		return nil, nil
	}
	localAddresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list the local addresses: %w", err)
	}
	for _, local := range localAddresses {
		if network, ok := local.(*net.IPNet); ok {
			table.resolved[convertIP(network.IP)] = true
		}
	}
	return table, nil
}

// findOnLinkSubnet returns the prefix of the route to address, unless that is a default route or has a gateway.
func findOnLinkSubnet(address netip.Addr) (subnet netip.Prefix, isOnLink bool) {
	routes, err := netlink.RouteGetWithOptions(address.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true})
	if err != nil || len(routes) == 0 {
		return subnet, false
	}
	route := &routes[0]
	if route.Dst == nil || hasGateway(route) {
		return subnet, false
	}
	prefixLength, _ := route.Dst.Mask.Size()
	return netip.PrefixFrom(address, prefixLength).Masked(), prefixLength > 0
}

func convertIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip)
	return address.Unmap()
}
