package attack

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

const (
	sitePairCount = kv.GroupSize * (kv.GroupSize - 1) / 2
	// clientPortCount covers the DNS and HTTP ports, with which the ports of a process start.
	clientPortCount = 2

	// A server's packets carry its failure domain plus 1 as their DSCP, unless they are for a client.
	siteRulesetFormat = `
table ip sites {
	chain output {
		type filter hook output priority 1;
		meta mark %[1]d accept
		meta l4proto != { tcp, udp } accept
		th sport { %[2]s } accept
		%[3]s
	}
}
table netdev sites {
	chain ingress {
		type filter hook ingress device lo priority 1;
		meta mark != %[1]d ip dscp 1-5 fwd to %[4]s
	}
}
`
)

// siteMap finds the delay of a packet between two servers.
type siteMap struct {
	delays [kv.GroupSize][kv.GroupSize]time.Duration
	// domains maps a port to the failure domain of its server. An ephemeral port is added with its first packet.
	domains map[transportPort]int
}

type transportPort struct {
	protocol byte
	port     uint16
}

func (o *Options) validateSites() error {
	switch {
	case len(o.SiteRoundTrips) == 0:
		return nil
	case len(o.SiteRoundTrips) != sitePairCount:
		return fmt.Errorf("--sites has %d round trips, expected %d", len(o.SiteRoundTrips), sitePairCount)
	case o.Kind == Delay || o.MoveInterval != 0 || o.Cluster.GatewayCount != 0:
		return errors.New("--sites excludes --attack delay, --move and --gateways")
	}
	var errs []error
	for _, roundTrip := range o.SiteRoundTrips {
		errs = append(errs, checkRange("sites", roundTrip, 0, 10*time.Second))
	}
	return errors.Join(errs...)
}

// startDelays returns the relay that the attack or the sites need, or nil.
func startDelays(options *Options) (*Relay, error) {
	if options.Kind == Delay {
		return StartRelay(func([]byte) time.Duration { return options.Delay })
	}
	if len(options.SiteRoundTrips) == 0 {
		return nil, nil
	}
	sites, ruleset := planSites(options.SiteRoundTrips, options.Cluster.NodeCount)
	relay, err := StartRelay(sites.getDelay)
	if err != nil {
		return nil, err
	}
	if err := runProgram(ruleset, "nft", "--file", "-"); err != nil {
		relay.Stop()
		return nil, err
	}
	return relay, nil
}

func planSites(roundTrips []time.Duration, serverCount int) (sites *siteMap, ruleset string) {
	sites = &siteMap{domains: map[transportPort]int{}}
	for from := range kv.GroupSize {
		for to := from + 1; to < kv.GroupSize; to++ {
			sites.delays[from][to], sites.delays[to][from], roundTrips = roundTrips[0]/2, roundTrips[0]/2, roundTrips[1:]
		}
	}
	var clientPorts []int
	var rules []string
	for index := range serverCount {
		id, firstPort := kv.ServerID(index+1), devcluster.DefaultBasePort+index*devcluster.PortsPerProcess
		rules = append(rules, fmt.Sprintf("meta skgid %d ip dscp set %d accept", baseGroupID+int(id), getDomain(id)+1))
		for port := firstPort; port < firstPort+devcluster.PortsPerProcess; port++ {
			if port < firstPort+clientPortCount {
				clientPorts = append(clientPorts, port)
				continue
			}
			for _, protocol := range []byte{unix.IPPROTO_TCP, unix.IPPROTO_UDP} {
				sites.domains[transportPort{protocol, uint16(port)}] = getDomain(id)
			}
		}
	}
	return sites, fmt.Sprintf(siteRulesetFormat, RelayedMark, joinNumbers(clientPorts), strings.Join(rules, "\n"), RelayDevice)
}

// getDelay takes a TCP or UDP packet that the ruleset has forwarded. One for a process other than a server has no delay.
func (s *siteMap) getDelay(packet []byte) time.Duration {
	from, protocol, ports := int(packet[1]>>2)-1, packet[9], packet[4*(packet[0]&0x0f):]
	s.domains[transportPort{protocol, binary.BigEndian.Uint16(ports)}] = from
	to, isServer := s.domains[transportPort{protocol, binary.BigEndian.Uint16(ports[2:])}]
	if !isServer {
		return 0
	}
	return s.delays[from][to]
}
