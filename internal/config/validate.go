package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"time"
)

const (
	maxThreads = 1024
	// maxWriteBufferMiB is below the 4 GiB at which Pebble refuses to open.
	maxWriteBufferMiB = 2048
	// minElectionTimeout leaves room for several heartbeats and one disk sync.
	minElectionTimeout = 50 * time.Millisecond
	minTCPIdleTimeout  = 100 * time.Millisecond
)

// Validate returns the first problem of a configuration whose paths are resolved.
func (c *Config) Validate() error {
	return cmp.Or(c.validateRole(), c.validateAddresses(), c.validatePaths(), c.validateNumbers(), c.Dnstap.validate())
}

func (c *Config) validateRole() error {
	switch {
	case c.Role != RoleServer && c.Role != RoleGateway:
		return fmt.Errorf("role is %q, expected %q or %q", c.Role, RoleServer, RoleGateway)
	case c.ID == 0:
		return errors.New("id is required and starts at 1")
	case c.Role == RoleServer && !c.Peer.IsValid():
		return errors.New("peer is required for a server")
	case c.Cell != "" && c.Role != RoleServer:
		return errors.New("a gateway belongs to no cell: remove cell")
	case c.Cell != "" && (c.DataDir != "" || c.SigningSecret != ""):
		return fmt.Errorf("a server of cell %q takes neither data_dir nor signing_secret", c.Cell)
	case c.IsCoreServer() && c.DataDir == "":
		return errors.New("data_dir is required for a server")
	case c.Role == RoleGateway && (c.Peer.IsValid() || c.DataDir != ""):
		return errors.New("a gateway takes neither peer nor data_dir")
	case c.Role == RoleGateway && c.SigningSecret != "":
		return errors.New("a gateway has no peer port, so it cannot be a signer: remove signing_secret")
	case c.Role == RoleServer && c.Name+c.Site != "":
		return errors.New("a server takes neither name nor site: set them with `stripedns node label`")
	case c.Log.Format != LogText && c.Log.Format != LogJSON:
		return fmt.Errorf("log.format is %q, expected %q or %q", c.Log.Format, LogText, LogJSON)
	}
	return catalog.Label{Name: c.Name, Site: c.Site}.Validate()
}

func (c *Config) validateAddresses() error {
	if len(c.DNS) == 0 {
		return errors.New(`dns is required, such as dns = ["192.0.2.1:53"]`)
	}
	if !c.HTTP.IsValid() {
		return errors.New(`http is required, such as http = "192.0.2.1:8053"`)
	}
	if c.TLS.AllowPlaintext && !c.HTTP.Addr().IsLoopback() {
		return fmt.Errorf("tls.allow_plaintext needs a loopback http address, not %s: API tokens would cross the network unencrypted", c.HTTP)
	}
	for index, source := range c.TransferSources {
		isSameFamily := func(other netip.Addr) bool { return other.BitLen() == source.BitLen() }
		if !source.IsValid() || source.Is4In6() || slices.ContainsFunc(c.TransferSources[:index], isSameFamily) {
			return fmt.Errorf("transfer_sources is %v, expected at most one IPv4 and one IPv6 address", c.TransferSources)
		}
	}
	listeners := c.ListenAddresses()
	for _, address := range slices.Concat(listeners, c.Seeds) {
		if !address.IsValid() || address.Port() == 0 {
			return fmt.Errorf("address %q needs an IP address and a port from 1 to 65535", address)
		}
	}
	for i, address := range listeners {
		for _, earlier := range listeners[:i] {
			if isSameListener(address, earlier) {
				return fmt.Errorf("listen addresses %s and %s overlap", earlier, address)
			}
		}
	}
	return nil
}

// ListenAddresses returns the DNS, HTTP and peer addresses.
func (c *Config) ListenAddresses() []netip.AddrPort {
	addresses := append(slices.Concat(c.DNS, c.DNSOverTLS), c.HTTP)
	if c.Peer.IsValid() {
		addresses = append(addresses, c.Peer)
	}
	return addresses
}

func isSameListener(a, b netip.AddrPort) bool {
	return a.Port() == b.Port() && a.Addr().Is4() == b.Addr().Is4() &&
		(a.Addr() == b.Addr() || a.Addr().IsUnspecified() || b.Addr().IsUnspecified())
}

func (c *Config) validatePaths() error {
	if (c.TLS.Certificate == "") != (c.TLS.Key == "") {
		return errors.New("tls.certificate and tls.key must be set together")
	}
	for _, file := range []struct{ key, path string }{{"state_dir", c.StateDir}, {"credentials", c.Credentials}} {
		if file.path == "" {
			return fmt.Errorf("%s must not be empty", file.key)
		}
		if relative, err := filepath.Rel(c.DataDir, file.path); c.DataDir != "" && err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("%s %s lies inside data_dir %s: it must outlive an emptied or restored data_dir", file.key, file.path, c.DataDir)
		}
	}
	return nil
}

func (c *Config) validateNumbers() error {
	const maxCount = 1 << 30
	return cmp.Or(
		checkRange("drain_delay", c.DrainDelay.Duration, 0, 10*time.Minute),
		checkRange("threads", c.Threads, 0, maxThreads),
		checkRange("dns_workers", c.DNSWorkers, 0, maxThreads),
		checkRange("storage.write_buffer_mib", c.Storage.WriteBufferMiB, 1, maxWriteBufferMiB),
		checkRange("storage.election_timeout", c.Storage.ElectionTimeout.Duration, minElectionTimeout, time.Minute),
		checkRange("storage.scrub_pause", c.Storage.ScrubPause.Duration, time.Millisecond, 24*time.Hour),
		checkRange("storage.dead_server_timeout", c.Storage.DeadServerTimeout.Duration, 0, 365*24*time.Hour),
		checkRange("limits.responses_per_second", c.Limits.ResponsesPerSecond, 0, maxCount),
		checkRange("limits.max_udp_size", c.Limits.MaxUDPSize, 512, 4096),
		checkRange("limits.lookups_per_second", c.Limits.LookupsPerSecond, 0, maxCount),
		checkRange("limits.response_bytes_per_second", c.Limits.ResponseBytesPerSecond, 0, maxCount),
		checkRange("limits.tcp_connections", c.Limits.TCPConnections, 1, maxCount),
		checkRange("limits.tcp_connections_per_client", c.Limits.TCPConnectionsPerClient, 1, maxCount),
		checkRange("limits.tcp_idle_timeout", c.Limits.TCPIdleTimeout.Duration, minTCPIdleTimeout, time.Hour),
	)
}

func checkRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %v, expected %v to %v", key, value, minimum, maximum)
	}
	return nil
}
