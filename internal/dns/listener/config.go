package listener

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"time"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// Defaults of Config.
const (
	// DefaultMaxUDPSize fits the minimum IPv6 MTU, so responses are never fragmented.
	DefaultMaxUDPSize = 1232
	// DefaultResponsesPerSecond is far above the rate at which a caching resolver repeats a query.
	DefaultResponsesPerSecond = 1000
	// DefaultResponseBytesPerSecond is about as many signed referrals.
	DefaultResponseBytesPerSecond     = 500_000
	DefaultMaxTCPConnections          = 4096
	DefaultMaxTCPConnectionsPerClient = 64
	DefaultTCPIdleTimeout             = 10 * time.Second
	DefaultMaxConcurrentUpdates       = 4096
	DefaultMaxConcurrentTransfers     = 16
)

const (
	// maxConfiguredUDPSize is the largest value of Config.MaxUDPSize and the largest UDP request.
	maxConfiguredUDPSize = 4096
	// maxNSIDLength keeps the OPT record small enough for a response of 512 bytes.
	maxNSIDLength = 64
	// maxDefaultUDPWorkers limits the default, because more workers mean smaller batches.
	maxDefaultUDPWorkers = 8
)

// Config holds the settings of a Server. The zero value of a field selects its default.
type Config struct {
	// Addresses are served over both UDP and TCP. Port 0 selects a free port.
	Addresses []netip.AddrPort
	// TLSAddresses serve DNS over TLS (RFC 7858 and 9103), with the certificate of GetCertificate.
	TLSAddresses   []netip.AddrPort
	GetCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// UDPWorkers is the number of sockets and event loops per address.
	// The default is half of GOMAXPROCS, rounded up, and at most 8.
	UDPWorkers int
	// XDPInterfaces lists the interfaces whose queries bypass the IP stack. It needs Backend.KernelFilter.
	XDPInterfaces []string
	// ServerCount is the approximate number of servers in the cluster. It affects only batching.
	ServerCount int
	// IsInCell says that the process is a server of a cell. It affects only batching.
	IsInCell bool
	// MaxUDPSize is the largest UDP response in bytes, from 512 to 4096.
	MaxUDPSize int
	// NSID is the server identifier of RFC 5001, at most 64 bytes. Empty omits the option.
	NSID string
	// CookieSecrets replaces the cluster's own secret. The first makes cookies, and all validate them.
	CookieSecrets [][16]byte
	// Proxies lists the load balancers whose requests begin with a header of the PROXY protocol.
	Proxies []netip.Prefix
	// RateLimit configures response rate limiting.
	RateLimit RateLimit
	// MaxLookupsPerSecond limits the lookups that this front end passes on to the cluster.
	MaxLookupsPerSecond int
	// ExemptFromQuotas lists the clients whose queries have admission.Query.IsExempt.
	ExemptFromQuotas []netip.Prefix
	// MaxTCPConnections limits open connections. At the limit the longest idle one is closed.
	MaxTCPConnections int
	// MaxTCPConnectionsPerClient is that limit for one IPv4 address or IPv6 /64.
	MaxTCPConnectionsPerClient int
	// TCPIdleTimeout limits the wait for a whole request, and for a client to accept a write.
	TCPIdleTimeout time.Duration
	// MaxConcurrentUpdates limits RFC 2136 messages in progress. Others get SERVFAIL.
	MaxConcurrentUpdates int
	// MaxConcurrentTransfers limits the outgoing full transfers, and as many incremental ones. Others wait.
	MaxConcurrentTransfers int
}

// RateLimit limits the UDP responses to one IPv4 /24 or IPv6 /56, so that the server is of no use for
// reflection attacks. TCP and valid server cookies are exempt.
//
// A limited response is sent empty with TC set. That amplifies nothing, real clients retry over TCP,
// and no lost response lengthens the window for cache poisoning.
type RateLimit struct {
	// Disabled turns response rate limiting off.
	Disabled bool
	// ResponsesPerSecond limits identical responses.
	ResponsesPerSecond int
	// BytesPerSecond limits all responses to a network that has not proved its address. Those with TC have that
	// limit once more, and are dropped above it.
	BytesPerSecond int
	// Exempt lists clients with no rate limit and no per-client connection limit.
	Exempt []netip.Prefix
}

// ListLoopbackPrefixes returns the value of RateLimit.Exempt for a development cluster.
func ListLoopbackPrefixes() []netip.Prefix {
	return []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
}

// Validate reports the first setting that is out of range.
func (c Config) Validate() error {
	c = c.withDefaults()
	switch {
	case len(c.Addresses) == 0:
		return errors.New("no DNS listen address")
	case c.MaxUDPSize < dnswire.MinUDPSize || c.MaxUDPSize > maxConfiguredUDPSize:
		return fmt.Errorf("maximum UDP size %d is outside %d to %d", c.MaxUDPSize, dnswire.MinUDPSize, maxConfiguredUDPSize)
	case len(c.NSID) > maxNSIDLength:
		return fmt.Errorf("NSID has %d bytes, the limit is %d", len(c.NSID), maxNSIDLength)
	case min(c.UDPWorkers, c.MaxLookupsPerSecond, c.RateLimit.BytesPerSecond, c.MaxTCPConnections, c.MaxTCPConnectionsPerClient,
		int(c.TCPIdleTimeout), c.MaxConcurrentUpdates, c.MaxConcurrentTransfers, c.RateLimit.ResponsesPerSecond) < 0:
		return fmt.Errorf("a DNS limit is negative in %+v", c)
	}
	return nil
}

func (c Config) withDefaults() Config {
	c.UDPWorkers = cmp.Or(c.UDPWorkers, min((runtime.GOMAXPROCS(0)+1)/2, maxDefaultUDPWorkers))
	c.RateLimit.BytesPerSecond = cmp.Or(c.RateLimit.BytesPerSecond, DefaultResponseBytesPerSecond)
	c.MaxUDPSize = cmp.Or(c.MaxUDPSize, DefaultMaxUDPSize)
	c.RateLimit.ResponsesPerSecond = cmp.Or(c.RateLimit.ResponsesPerSecond, DefaultResponsesPerSecond)
	c.MaxTCPConnections = cmp.Or(c.MaxTCPConnections, DefaultMaxTCPConnections)
	c.MaxTCPConnectionsPerClient = cmp.Or(c.MaxTCPConnectionsPerClient, DefaultMaxTCPConnectionsPerClient)
	c.TCPIdleTimeout = cmp.Or(c.TCPIdleTimeout, DefaultTCPIdleTimeout)
	c.MaxConcurrentUpdates = cmp.Or(c.MaxConcurrentUpdates, DefaultMaxConcurrentUpdates)
	c.MaxConcurrentTransfers = cmp.Or(c.MaxConcurrentTransfers, DefaultMaxConcurrentTransfers)
	return c
}

func containsAddress(prefixes []netip.Prefix, address netip.Addr) bool {
	for _, prefix := range prefixes {
		if prefix.Contains(address.WithZone("")) {
			return true
		}
	}
	return false
}
