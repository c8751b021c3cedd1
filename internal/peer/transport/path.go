package transport

import (
	"net/netip"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
)

// The MTU of a path can be below that of the local route, and ICMP, which would report that, is often filtered. A socket
// therefore exceeds MinPayloadLimit only while the server echoes probes of the larger size (RFC 8899).
const (
	// ethernetPayloadLimit is the payload size at an MTU of 1,500.
	ethernetPayloadLimit = 1500 - ipOverhead - datagramOverhead
	// Probes accompany requests, at most once per probeInterval. An unanswered probe of a confirmed size is
	// repeated after probeRetryInterval, and the size is abandoned after maxProbeAttempts.
	probeInterval      = 5 * time.Second
	probeRetryInterval = time.Second
	maxProbeAttempts   = 3
)

// probePayload is the padding of probes. It is never modified.
var probePayload [MaxPayloadLimit]byte

// probedSize is one payload size that a path may carry.
type probedSize struct {
	size int
	// attemptsLeft is 0 unless size is confirmed. Each round of probes lowers it, and each echo resets it.
	attemptsLeft int
}

// path is what a socket knows about the way to one server and back.
type path struct {
	// baseLimit needs no confirmation.
	baseLimit int
	// sizes ascend from above baseLimit.
	sizes    []probedSize
	probedAt time.Time
}

func newPath(address netip.Addr, routeMTU int) *path {
	routeLimit := min(max(routeMTU-ipOverhead-datagramOverhead, MinPayloadLimit), MaxPayloadLimit)
	if address.IsLoopback() || routeLimit == MinPayloadLimit {
		return &path{baseLimit: routeLimit}
	}
	p := &path{baseLimit: MinPayloadLimit}
	if routeLimit > ethernetPayloadLimit {
		p.sizes = append(p.sizes, probedSize{size: ethernetPayloadLimit})
	}
	p.sizes = append(p.sizes, probedSize{size: routeLimit})
	return p
}

func (p *path) getPayloadLimit() int {
	limit := p.baseLimit
	for _, probed := range p.sizes {
		if probed.attemptsLeft > 0 {
			limit = probed.size
		}
	}
	return limit
}

// takeProbes returns the payload sizes of the probes that are due at now.
func (p *path) takeProbes(now time.Time) (sizes []int) {
	interval := probeInterval
	for _, probed := range p.sizes {
		if probed.attemptsLeft > 0 && probed.attemptsLeft <= maxProbeAttempts {
			interval = probeRetryInterval
		}
	}
	if now.Sub(p.probedAt) < interval {
		return nil
	}
	p.probedAt = now
	for i := range p.sizes {
		probed := &p.sizes[i]
		probed.attemptsLeft = max(probed.attemptsLeft-1, 0)
		sizes = append(sizes, probed.size)
	}
	return sizes
}

func (p *path) confirmSize(size int) {
	for i := range p.sizes {
		if p.sizes[i].size == size {
			p.sizes[i].attemptsLeft = maxProbeAttempts + 1
		}
	}
}

// pathTable holds the paths of one socket. It is safe for concurrent use, because one goroutine may send while another reads.
type pathTable struct {
	mutex sync.Mutex
	paths map[netip.AddrPort]*path
}

func (t *pathTable) getPathLocked(address netip.AddrPort) *path {
	p := t.paths[address]
	if p == nil {
		mtu, err := udp.GetRouteMTU(address)
		if err != nil {
			return &path{baseLimit: MinPayloadLimit}
		}
		p = newPath(address.Addr(), mtu)
		t.paths[address] = p
	}
	return p
}

func (t *pathTable) getPayloadLimit(address netip.AddrPort) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getPathLocked(address).getPayloadLimit()
}

// takeProbes returns the payload limit of address, and the payload sizes of the probes that are due.
func (t *pathTable) takeProbes(address netip.AddrPort) (payloadLimit int, probeSizes []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.getPathLocked(address)
	if len(p.sizes) > 0 {
		probeSizes = p.takeProbes(time.Now())
	}
	return p.getPayloadLimit(), probeSizes
}

// confirmSize records the echo of a probe with size bytes of payload.
func (t *pathTable) confirmSize(address netip.AddrPort, size int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.paths[address]; p != nil {
		p.confirmSize(size)
	}
}
