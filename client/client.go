// Package client looks up and updates names in a stripedns cluster over standard DNS.
//
// A front end that is flooded or down cannot answer, so a lookup is hedged: if one front end is
// late or fails, the next is asked as well, and the first answer wins. Front ends that were late
// are avoided until they answer a probe. Every front end returns the latest acknowledged data,
// so it does not matter which one answers.
//
// An update is sent once, over TCP, and is never resent: see ErrUnknownOutcome.
package client

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/tsig"
)

// Defaults of Config.
const (
	DefaultLookupTimeout = 2 * time.Second
	DefaultUpdateTimeout = 10 * time.Second
)

// ErrClosed is returned by calls on a closed Client.
var ErrClosed = errors.New("client is closed")

// Version orders the states of one name, and never decreases. The zero Version means none.
type Version = dnswire.Version

// Key is a TSIG key, as in the "tsig" field of cluster.json.
type Key struct {
	Name string `json:"name"`
	// Algorithm defaults to hmac-sha256.
	Algorithm string `json:"algorithm"`
	// Secret is in base64.
	Secret string `json:"secret"`
}

// Config holds the settings of a Client. Only Servers is required.
type Config struct {
	// Servers lists the DNS addresses of servers or gateways, as "host:port".
	// Host names are resolved once, by New.
	Servers []string
	// Key signs updates. Lookups need none.
	Key Key
	// LookupTimeout limits one Lookup, with all its hedges.
	LookupTimeout time.Duration
	// UpdateTimeout limits one Update.
	UpdateTimeout time.Duration
	// HedgeDelay is how long a lookup waits for one front end before it asks the next.
	// The default follows the measured round-trip time and is at least 3 ms.
	HedgeDelay time.Duration
}

// Stats holds the counters of a Client.
type Stats struct {
	LookupCount uint64
	// HedgeCount counts queries sent because an earlier one was late or failed.
	HedgeCount uint64
	// ProbeCount counts queries sent to learn whether an avoided front end has recovered.
	ProbeCount uint64
	// TCPRetryCount counts lookups repeated over TCP after a truncated response.
	TCPRetryCount uint64
}

// Client is safe for concurrent use. Create one per process and cluster, and Close it.
type Client struct {
	config    Config
	endpoints []*endpoint
	// roundTrip measures lookups, and updateDuration the updates that got a definite result.
	roundTrip, updateDuration roundTripEstimator
	isClosed                  atomic.Bool

	lookupCount, hedgeCount, probeCount, tcpRetryCount atomic.Uint64
}

// New validates config and returns a client. It opens sockets only when they are first used.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("client: Config.Servers is empty")
	}
	if min(config.LookupTimeout, config.UpdateTimeout, config.HedgeDelay) < 0 {
		return nil, errors.New("client: LookupTimeout, UpdateTimeout and HedgeDelay must not be negative")
	}
	config.LookupTimeout = cmp.Or(config.LookupTimeout, DefaultLookupTimeout)
	config.UpdateTimeout = cmp.Or(config.UpdateTimeout, DefaultUpdateTimeout)
	if config.Key != (Key{}) {
		if err := config.Key.normalize(); err != nil {
			return nil, fmt.Errorf("client: %w", err)
		}
	}
	client := &Client{config: config}
	for _, server := range config.Servers {
		resolved, err := net.ResolveUDPAddr("udp", server)
		if err != nil {
			return nil, fmt.Errorf("client: server %q: %w", server, err)
		}
		address := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), resolved.AddrPort().Port())
		if !address.IsValid() || address.Port() == 0 {
			return nil, fmt.Errorf("client: server %q needs a host and a port", server)
		}
		client.endpoints = append(client.endpoints, newEndpoint(address))
	}
	return client, nil
}

func (k *Key) normalize() error {
	if _, ok := dns.IsDomainName(k.Name); !ok {
		return fmt.Errorf("TSIG key name %q is not a domain name", k.Name)
	}
	k.Name, k.Algorithm = dns.CanonicalName(k.Name), dns.CanonicalName(cmp.Or(k.Algorithm, dns.HmacSHA256))
	if !(tsig.Key{Algorithm: k.Algorithm}).IsSupported() {
		return fmt.Errorf("TSIG algorithm %q is not supported", k.Algorithm)
	}
	if secret, err := base64.StdEncoding.DecodeString(k.Secret); err != nil || len(secret) == 0 {
		return fmt.Errorf("secret of TSIG key %q is empty or not base64", k.Name)
	}
	return nil
}

// Stats returns the current counters.
func (c *Client) Stats() Stats {
	return Stats{c.lookupCount.Load(), c.hedgeCount.Load(), c.probeCount.Load(), c.tcpRetryCount.Load()}
}

// Close closes the sockets. Calls in progress fail.
func (c *Client) Close() error {
	c.isClosed.Store(true)
	for _, endpoint := range c.endpoints {
		endpoint.udp.close()
		endpoint.tcp.close()
	}
	return nil
}

// RcodeError is a response code that says that a request was not carried out.
type RcodeError struct {
	// Rcode is a constant such as dns.RcodeNXRrset, or a TSIG error such as dns.RcodeBadSig.
	Rcode int
	// Reason is the text of the response's Extended DNS Error, if it has one.
	Reason string
}

func newRcodeError(response *dns.Msg) *RcodeError {
	failure := &RcodeError{Rcode: response.Rcode}
	if extendedError, ok := findOption(response, dns.EDNS0EDE).(*dns.EDNS0_EDE); ok {
		failure.Reason = extendedError.ExtraText
	}
	return failure
}

// Error returns the name of the response code and the reason.
func (e *RcodeError) Error() string {
	name := cmp.Or(dns.RcodeToString[e.Rcode], fmt.Sprintf("RCODE %d", e.Rcode))
	if e.Reason == "" {
		return name
	}
	return name + ": " + e.Reason
}

func findOption(message *dns.Msg, code uint16) dns.EDNS0 {
	if opt := message.IsEdns0(); opt != nil {
		for _, option := range opt.Option {
			if option.Option() == code {
				return option
			}
		}
	}
	return nil
}
