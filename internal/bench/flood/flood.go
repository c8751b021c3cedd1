// Package flood saturates the ports of servers that are listed in a cluster file. It takes no
// other address, and every flood has a bounded rate and duration. Queries to a server on loopback
// come from simulated loopback addresses, and all others from the machine's own address.
package flood

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// Kind is the traffic of a flood.
type Kind string

// The kinds of flood.
const (
	// Reference is Subdomains and Junk at once, each at the full rate.
	Reference Kind = "reference"
	// Subdomains sends queries for random nonexistent names to the DNS port.
	Subdomains Kind = "subdomains"
	// Below sends queries for random labels below existing names.
	Below Kind = "below"
	// Existing sends queries for existing names, which a server cannot tell from ordinary ones.
	Existing Kind = "existing"
	// Pipelined sends the queries of Subdomains over 64 TCP connections, or one for each network, as fast as they are read.
	Pipelined Kind = "pipelined"
	// OneName sends queries for the most popular name to the DNS port.
	OneName Kind = "one-name"
	// Forged sends queries for existing names from addresses outside the resolvers' networks.
	Forged Kind = "forged"
	// Mixed is half Subdomains and half Forged.
	Mixed Kind = "mixed"
	// Group sends queries for the names of one group.
	Group Kind = "group"
	// Invalid sends malformed queries and updates, and requests with other opcodes, to the DNS port.
	Invalid Kind = "invalid"
	// Junk sends random datagrams to the peer port.
	Junk Kind = "junk"
	// Connections opens TCP connections to the DNS and peer ports and leaves them idle.
	Connections Kind = "tcp"
)

// Kinds lists every Kind.
var Kinds = []Kind{Reference, Subdomains, Below, Existing, Pipelined, OneName, Forged, Mixed, Group, Invalid, Junk, Connections}

// HasQueries reports whether the flood sends DNS queries.
func (k Kind) HasQueries() bool { return k != Junk && k != Connections }

const (
	// MaxDuration bounds Options.Duration.
	MaxDuration = time.Hour
	// MaxRate bounds Options.Rate.
	MaxRate = 1e8

	maxThreadCount = 256
	// MaxNetworkCount bounds Options.NetworkCount.
	MaxNetworkCount = 2048
)

// Options describes a flood.
type Options struct {
	Cluster *config.Cluster
	// Targets are the IDs of servers in Cluster.
	Targets []kv.ServerID
	Kind    Kind
	Zone    *registry.Zone
	// Rate is the number of datagrams or connections per second for each port. The flood is slower
	// if its threads cannot send that many.
	Rate     float64
	Duration time.Duration
	// Ramp is the time in which a flood of datagrams rises exponentially from a thousandth of Rate.
	Ramp time.Duration
	// NetworkCount, if positive, replaces the resolvers of the ordinary load by that many others, each in its own network.
	NetworkCount int
	// SharesNetworks makes those the most popular resolvers of the ordinary load.
	SharesNetworks bool
	// Suffix, if set, is the wire-format name below which a Subdomains flood has its random labels.
	Suffix []byte
	// IsInGroup selects the lower-case wire-format names of a Group flood.
	IsInGroup func(name []byte) bool
	// ThreadCount is the number of threads that send datagrams. 0 selects one per core.
	ThreadCount int
}

// port is one destination of a flood.
type port struct {
	address netip.AddrPort
	kind    Kind
	// The counts become those of report.Flood.
	sentCount, dropCount, responseCount atomic.Uint64
}

func (o *Options) validate() error {
	switch {
	case !slices.Contains(Kinds, o.Kind):
		return fmt.Errorf("flood kind is %q, expected one of %v", o.Kind, Kinds)
	case len(o.Targets) == 0:
		return errors.New("flood has no target")
	case !(o.Rate > 0 && o.Rate <= MaxRate):
		return fmt.Errorf("flood rate is %v, expected more than 0 and at most %.0f", o.Rate, MaxRate)
	case o.Duration <= 0 || o.Duration > MaxDuration:
		return fmt.Errorf("flood duration is %v, expected more than 0 and at most %v", o.Duration, MaxDuration)
	case o.Ramp < 0 || o.Ramp > o.Duration:
		return fmt.Errorf("flood ramp is %v, expected 0 to the duration %v", o.Ramp, o.Duration)
	case o.NetworkCount < 0 || o.NetworkCount > MaxNetworkCount:
		return fmt.Errorf("flood network count is %d, expected 0 to %d", o.NetworkCount, MaxNetworkCount)
	case o.Suffix != nil && (o.Kind != Subdomains || len(o.Suffix) > maxSuffixSize):
		return fmt.Errorf("a flood's suffix needs the kind %s, and at most %d bytes", Subdomains, maxSuffixSize)
	case o.ThreadCount < 0 || o.ThreadCount > maxThreadCount:
		return fmt.Errorf("flood thread count is %d, expected 0 to %d", o.ThreadCount, maxThreadCount)
	}
	return nil
}

func (o *Options) listPorts() (ports []*port, err error) {
	for _, id := range o.Targets {
		node := o.Cluster.FindNode(config.RoleServer, id)
		if node == nil {
			return nil, fmt.Errorf("server %d is not in the cluster file", id)
		}
		dnsAddress, dnsErr := load.ResolveAddress(node.DNS)
		peerAddress, peerErr := load.ResolveAddress(node.Peer)
		if err := errors.Join(dnsErr, peerErr); err != nil {
			return nil, err
		}
		if (o.Kind == Forged || o.Kind == Mixed || o.NetworkCount > 0) && !load.CanSimulateClients(dnsAddress) {
			return nil, fmt.Errorf("a %s flood simulates source addresses, so it needs a server in 127.0.0.0/8, not %s", o.Kind, dnsAddress)
		}
		switch o.Kind {
		case Reference:
			ports = append(ports, &port{address: dnsAddress, kind: Subdomains}, &port{address: peerAddress, kind: Junk})
		case Connections:
			ports = append(ports, &port{address: dnsAddress, kind: o.Kind}, &port{address: peerAddress, kind: o.Kind})
		case Junk:
			ports = append(ports, &port{address: peerAddress, kind: o.Kind})
		default:
			ports = append(ports, &port{address: dnsAddress, kind: o.Kind})
		}
	}
	return ports, nil
}

// Run floods until Duration has passed or ctx ends, and returns one result per port. The drops of
// datagrams are known only for a port on a loopback address.
func Run(ctx context.Context, options Options) ([]report.Flood, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	ports, err := options.listPorts()
	if err != nil {
		return nil, err
	}
	pool, err := buildNamePool(&options)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, options.Duration)
	defer cancel()
	for _, p := range ports {
		if p.kind.HasQueries() && !options.SharesNetworks {
			err = errors.Join(err, proveNetworks(ctx, p, options.NetworkCount, pool[0][0]))
		}
	}
	if err != nil {
		return nil, err
	}
	start, dropsBefore := time.Now(), readSocketDrops()
	group, ctx := errgroup.WithContext(ctx)
	switch options.Kind {
	case Pipelined:
		for _, p := range slices.Repeat(ports, max(pipelineCount, options.NetworkCount)) {
			group.Go(func() error { return pipelineQueries(ctx, p, newDatagramSource(&options, pool)) })
		}
	case Connections:
		for _, p := range ports {
			group.Go(func() error { return openConnections(ctx, p, options.Rate, len(ports)) })
		}
	default:
		threadCount := cmp.Or(options.ThreadCount, runtime.GOMAXPROCS(0))
		for range threadCount {
			group.Go(func() error {
				return sendDatagrams(ctx, ports, newDatagramSource(&options, pool), options.Rate/float64(threadCount), options.Ramp)
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	seconds, dropsAfter := time.Since(start).Seconds(), readSocketDrops()
	var results []report.Flood
	for _, p := range ports {
		if number := p.address.Port(); p.kind != Connections && p.address.Addr().IsLoopback() && dropsAfter[number] > dropsBefore[number] {
			p.dropCount.Store(dropsAfter[number] - dropsBefore[number])
		}
		results = append(results, report.Flood{
			Address: p.address.String(), Kind: string(p.kind), Seconds: seconds, HasQueries: p.kind.HasQueries(),
			SentCount: p.sentCount.Load(), DropCount: p.dropCount.Load(), ResponseCount: p.responseCount.Load(),
		})
	}
	return results, nil
}

// readSocketDrops returns the kernel's drop count for each UDP port of this network namespace.
func readSocketDrops() map[uint16]uint64 {
	// The kernel writes the tables in pages, and repeats or omits a socket if another opens or closes in between.
	const readCount = 3
	drops := map[uint16]uint64{}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return drops
	}
	seenInodes := map[uint64]bool{}
	for range readCount {
		// A table is missing if the kernel lacks that protocol.
		ipv4, _ := proc.NetUDP()
		ipv6, _ := proc.NetUDP6()
		for _, socket := range slices.Concat(ipv4, ipv6) {
			if socket.Drops != nil && !seenInodes[socket.Inode] {
				seenInodes[socket.Inode] = true
				drops[uint16(socket.LocalPort)] += *socket.Drops
			}
		}
	}
	return drops
}
