// Package load sends lookups and updates to DNS servers, verifies every response and records its
// latency from the scheduled send time.
package load

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// Transport selects how requests reach the servers.
type Transport string

// The transports.
const (
	UDP Transport = "udp"
	// TCP pipelines requests on long-lived connections.
	TCP Transport = "tcp"
	// Client sends lookups through the public Go client, which hedges across the servers.
	Client Transport = "client"
	// API sends updates as PATCH requests over TLS.
	API Transport = "api"
)

// UpdatePattern selects the names that updates change.
type UpdatePattern string

// The update patterns.
const (
	// OneName changes one name per message: 10% follow the lookups' distribution, 90% are uniform.
	OneName UpdatePattern = "one-name"
	// TwoNames changes two such names in one atomic message.
	TwoNames UpdatePattern = "two-name"
	// HotName changes only the most popular name that this generator owns.
	HotName UpdatePattern = "hot-name"
	// RegistryMix creates and deletes delegations, adds and removes DS records, and otherwise acts as OneName.
	RegistryMix UpdatePattern = "registry"
)

const (
	maxWorkerCount = 256
	maxOutstanding = 1 << 15
	maxTimeout     = time.Minute
)

// Stream is a sequence of requests that is reported as one series.
type Stream struct {
	Name      string
	Transport Transport
	// Servers receive the requests in turn.
	Servers []netip.AddrPort
	// FromResolvers sends UDP requests from many simulated resolvers. The servers must be on 127.0.0.0/8.
	FromResolvers bool
	// RotatesResolvers makes them take turns. No two responses of a batch then have one destination, as with real
	// resolvers, which use a new source port for each query.
	RotatesResolvers bool
	// RetryCount is the number of times that an unanswered lookup over UDP is repeated. Its latency counts from the first attempt.
	RetryCount int
	// NonexistentPercent, if not nil, replaces that of the Config.
	NonexistentPercent *float64
	// Cluster gives the API transport the HTTP addresses of Servers, the token and the authority.
	Cluster *config.Cluster
	// Schedule gives the rate of an open loop. An empty schedule disables the stream.
	Schedule Schedule
	// Outstanding, if positive, makes the loop closed: that many requests are kept in flight, and
	// only the duration of Schedule counts.
	Outstanding int
	// WorkerCount is the number of sending threads. 0 selects one per 80,000 requests a second, or
	// per 512 outstanding, and at most one per core.
	WorkerCount int
}

// Config describes a run.
type Config struct {
	Zone *registry.Zone
	// ZipfExponent is the skew of the lookups: 0 for uniform, or at least 1.
	ZipfExponent float64
	// NonexistentPercent of the lookups ask for random names that do not exist.
	NonexistentPercent float64
	// IsDNSSECOK sets the DO flag. The zone must then be signed.
	IsDNSSECOK bool
	// AllowsUnsigned clears IsDNSSECOK if the zone has no DNSKEY record at the start.
	AllowsUnsigned bool
	Lookups        []Stream

	// Updates has the mean rate of the generators. The owners of popular names send more than the others.
	Updates       Stream
	UpdatePattern UpdatePattern
	// HasUniformUpdates chooses every updated name uniformly, whatever ZipfExponent is.
	HasUniformUpdates bool
	// SkipsReadBack draws every lookup by popularity alone. It is off because few others than the read-backs can be stale. Turn it on as a
	// control at distant cells, where a read-back outruns any real client (journal/distant-sites.md).
	SkipsReadBack bool
	TSIG          config.TSIG

	// Timeout is the latency above which a request counts as lost.
	Timeout time.Duration
	// SendInterval is the least time between two wake-ups of a sender, if that exceeds 150 µs. It adds up to that much to each latency.
	// A generator that shares a virtual machine with servers should set it, because each wake-up costs them CPU time (journal/neighbor-reads.md).
	SendInterval time.Duration
	// FinalCheckTimeout, if positive, ends the final check this long after the scheduled end of the load.
	FinalCheckTimeout time.Duration
	// Start is when the first request is scheduled, and identifies the run. Zero means now.
	Start time.Time
	// GeneratorIndex is this process's position among the GeneratorCount processes of the run.
	GeneratorIndex, GeneratorCount int
	// HistoryPath, if set, is the file that keeps the outcomes of this generator's updates from one run to the next.
	HistoryPath string
	// FindShard, if not nil, returns the shard of a lower-case wire-format name, for Series.Shards.
	FindShard func(name []byte) kv.ShardID
}

// NewConfig returns the default workload for zone, with no streams.
func NewConfig(zone *registry.Zone) Config {
	return Config{
		Zone: zone, ZipfExponent: 1, NonexistentPercent: 10, Timeout: 2 * time.Second, GeneratorCount: 1,
		Updates: Stream{Name: report.SeriesUpdates, Transport: UDP}, UpdatePattern: OneName,
	}
}

// GetDuration returns the duration of the longest stream.
func (c *Config) GetDuration() time.Duration {
	duration := c.Updates.Schedule.GetDuration()
	for _, stream := range c.Lookups {
		duration = max(duration, stream.Schedule.GetDuration())
	}
	return duration
}

// Validate returns an error that names the first invalid parameter.
func (c *Config) Validate() error {
	hasUpdates := len(c.Updates.Schedule) > 0
	switch {
	case c.ZipfExponent != 0 && !isInRange(c.ZipfExponent, 1, 10):
		return fmt.Errorf("zipf exponent is %v, expected 0 (uniform) or 1 to 10", c.ZipfExponent)
	case !isInRange(c.NonexistentPercent, 0, 100):
		return fmt.Errorf("nonexistent percentage is %v, expected 0 to 100", c.NonexistentPercent)
	case c.Timeout <= 0 || c.Timeout > maxTimeout:
		return fmt.Errorf("timeout is %v, expected more than 0 and at most %v", c.Timeout, maxTimeout)
	case c.SendInterval < 0 || c.SendInterval > expiryInterval:
		return fmt.Errorf("send interval is %v, expected 0 to %v", c.SendInterval, expiryInterval)
	case c.FinalCheckTimeout < 0 || c.FinalCheckTimeout > maxDuration:
		return fmt.Errorf("final check timeout is %v, expected 0 to %v", c.FinalCheckTimeout, maxDuration)
	case c.GeneratorIndex < 0 || c.GeneratorIndex >= c.GeneratorCount:
		return fmt.Errorf("generator index is %d, expected at least 0 and less than the generator count %d", c.GeneratorIndex, c.GeneratorCount)
	case c.GeneratorCount > 1 && c.Start.IsZero():
		return fmt.Errorf("generator count is %d, which needs a common start time", c.GeneratorCount)
	case c.GetDuration() == 0:
		return errors.New("there is no load: expected a positive duration and lookups or updates")
	case !slices.Contains([]UpdatePattern{OneName, TwoNames, HotName, RegistryMix}, c.UpdatePattern):
		return fmt.Errorf("update pattern is %q, expected %s, %s, %s or %s", c.UpdatePattern, OneName, TwoNames, HotName, RegistryMix)
	case c.HasUniformUpdates && c.UpdatePattern == HotName:
		return fmt.Errorf("update pattern is %s, which excludes uniform updates", HotName)
	case c.Updates.Schedule.GetPeakRate()*float64(c.GeneratorCount) > maxRate:
		return fmt.Errorf("update rate times generator count exceeds %.0f per second", maxRate)
	case hasUpdates && c.Updates.Transport == Client:
		return fmt.Errorf("update transport is %s, expected %s, %s or %s", Client, UDP, TCP, API)
	case slices.ContainsFunc(c.Lookups, func(stream Stream) bool { return stream.Transport == API }):
		return fmt.Errorf("lookup transport is %s, which carries only updates", API)
	case c.IsDNSSECOK && slices.ContainsFunc(c.Lookups, func(stream Stream) bool { return stream.Transport == Client }):
		return fmt.Errorf("lookup transport is %s, which cannot set the DO flag", Client)
	case c.UpdatePattern == HotName && c.Updates.Schedule.GetPeakRate()*c.Updates.Schedule.GetDuration().Seconds() > registry.MaxStampField:
		return fmt.Errorf("update rate times duration exceeds %d, the limit for one name", registry.MaxStampField)
	case hasUpdates && c.Zone.Spec().NameCount < 2*c.GeneratorCount:
		return fmt.Errorf("name count is %d, expected at least 2 for each generator that sends updates", c.Zone.Spec().NameCount)
	}
	if hasUpdates {
		if err := checkKey(c.TSIG); err != nil {
			return err
		}
	}
	for _, stream := range append([]Stream{c.Updates}, c.Lookups...) {
		if err := stream.validate(); err != nil {
			return fmt.Errorf("%s: %w", stream.Name, err)
		}
	}
	return nil
}

// isInRange is false for NaN.
func isInRange(value, minimum, maximum float64) bool { return value >= minimum && value <= maximum }

func (s *Stream) validate() error {
	switch {
	case len(s.Schedule) == 0:
		return nil
	case !slices.Contains([]Transport{UDP, TCP, Client, API}, s.Transport):
		return fmt.Errorf("transport is %q, expected %s, %s, %s or %s", s.Transport, UDP, TCP, Client, API)
	case len(s.Servers) == 0:
		return errors.New("no server address")
	case (s.FromResolvers || s.RotatesResolvers) && (s.Transport != UDP || slices.ContainsFunc(s.Servers, func(a netip.AddrPort) bool { return !CanSimulateClients(a) })):
		return fmt.Errorf("simulated resolvers need transport %s and servers in 127.0.0.0/8, not %s to %v", UDP, s.Transport, s.Servers)
	case s.Outstanding < 0 || s.Outstanding > maxOutstanding:
		return fmt.Errorf("outstanding count is %d, expected 0 to %d", s.Outstanding, maxOutstanding)
	case s.RetryCount < 0 || s.RetryCount > MaxRetryCount:
		return fmt.Errorf("retry count is %d, expected 0 to %d", s.RetryCount, MaxRetryCount)
	case s.WorkerCount < 0 || s.WorkerCount > maxWorkerCount:
		return fmt.Errorf("worker count is %d, expected 0 to %d", s.WorkerCount, maxWorkerCount)
	}
	return s.Schedule.validate()
}

// ResolveDNSAddresses returns the DNS addresses of the processes of a cluster file.
func ResolveDNSAddresses(nodes []config.Node) ([]netip.AddrPort, error) {
	addresses := make([]netip.AddrPort, len(nodes))
	for i, node := range nodes {
		var err error
		if addresses[i], err = ResolveAddress(node.DNS); err != nil {
			return nil, err
		}
	}
	return addresses, nil
}

// ResolveAddress resolves HOST:PORT.
func ResolveAddress(text string) (netip.AddrPort, error) {
	resolved, err := net.ResolveUDPAddr("udp", text)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("server address %q: %w", text, err)
	}
	address := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
	if !address.IsValid() || address.Port() == 0 {
		return netip.AddrPort{}, fmt.Errorf("server address %q has no host or no port", text)
	}
	return address, nil
}
